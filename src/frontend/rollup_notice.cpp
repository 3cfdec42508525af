#include "frontend/rollup_notice.h"

#include <algorithm>
#include <map>

#include "base/fail.h"
#include "frontend/gap_notice.h"
#include "runtime/clock.h"
#include "wire/quality.h"

namespace freezeframe {
namespace {

// A sensor that has quality words, and one of those.
using Suspects = std::map<SensorId, std::string>;

Suspects with_quality_words(const Dataset& dataset) {
  Suspects found;
  const Schema* last = nullptr;
  const Channel* word = nullptr;
  for (const Sensor& sensor : dataset.sensors) {
    if (std::exchange(last, sensor.schema.get()) != sensor.schema.get()) {
      const std::vector<Quality> qualities = qualities_of(*last);
      const auto first = std::ranges::find_if(
          qualities, [](const Quality& quality) { return quality && quality->is_word; });
      word = first != qualities.end() ? &last->channels[first - qualities.begin()] : nullptr;
    }
    if (word != nullptr) found.emplace(sensor.id, word->name);
  }
  return found;
}

Result<std::vector<std::string>> names_with_values_left_out(Reader& reader, Instant from,
                                                            Instant to,
                                                            const ReadOptions& options) {
  const auto dataset = reader.dataset();
  // Rollups answer for no derived channel or late record.
  if (!dataset->rollup || !options.derive.empty() || options.with_late || options.revision ||
      (!dataset->archive && from > beginning_of_time &&
       wall_now() - from < dataset->least_retention))
    return {};
  const Suspects suspects = with_quality_words(*dataset);
  if (suspects.empty()) return {};
  const CatalogView view = TRY(reader.catalog_at(to, options));
  ReadOptions narrow{
      .sensors = std::vector<SensorId>(), .wait = options.wait, .replica = options.replica};
  for (const auto& [sensor, word] : suspects) {
    if (!std::ranges::binary_search(view.sensors, sensor)) continue;
    narrow.sensors->push_back(sensor);
    if (std::ranges::count(narrow.channels, word) == 0) narrow.channels.push_back(word);
  }
  if (narrow.sensors->empty()) return {};
  std::vector<std::string> names;
  TRY(reader.summary(from, to, 1, narrow, [&](const Summary& summary) -> Result<> {
    if (summary.lacks_partly_bad) names.push_back(view.dataset->find(summary.sensor)->name);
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
