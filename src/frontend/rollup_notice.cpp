#include "frontend/rollup_notice.h"

#include <algorithm>

#include "base/fail.h"
#include "frontend/gap_notice.h"
#include "runtime/clock.h"
#include "wire/quality.h"

namespace freezeframe {
namespace {

bool has_quality_words(const Dataset& dataset) {
  const Schema* last = nullptr;
  return std::any_of(dataset.sensors.begin(), dataset.sensors.end(), [&](const Sensor& sensor) {
    return std::exchange(last, sensor.schema.get()) != sensor.schema.get() &&
           std::ranges::any_of(qualities_of(*last), &Quality::has_value);
  });
}

Result<std::vector<std::string>> names_with_values_left_out(Reader& reader, Instant from,
                                                            Instant to,
                                                            const ReadOptions& options) {
  const auto dataset = reader.dataset();
  // Rollups answer for no derived channel, and such old ones for no late record.
  if (!dataset->rollup || !options.derive.empty() || options.with_late || options.revision ||
      (!dataset->archive && from > beginning_of_time &&
       wall_now() - from < dataset->least_retention))
    return {};
  if (!has_quality_words(*dataset)) return {};
  // HTTP gives the notice before the answer, so the notice needs a read of its own.
  std::vector<std::string> names;
  TRY(reader.summary(from, to, 1, options, [&](const Summary& summary) -> Result<> {
    if (summary.lacks_partly_bad) names.push_back(summary.dataset->find(summary.sensor)->name);
    return {};
  }));
  return names;
}

}  // namespace

std::string RollupNotice::text() const {
  if (!sensors) return "it was not checked for rollups of release 0.7.0: " + why_not.message;
  return sentence_naming(*sensors,
                         "may have good values that are counted as bad, since rollups of release "
                         "0.7.0 leave out the whole of a partly bad record");
}

RollupNotice find_rollup_notice(Reader& reader, Instant from, Instant to,
                                const ReadOptions& options) {
  Result<std::vector<std::string>> names = names_with_values_left_out(reader, from, to, options);
  return names ? RollupNotice{std::move(*names)} : RollupNotice{.why_not = names.error()};
}

}  // namespace freezeframe
