#include "frontend/late_notice.h"

#include "base/fail.h"
#include "frontend/gap_notice.h"
#include "frontend/sources.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

Result<std::vector<std::string>> names_with_late(Reader& reader, std::span<const Instant> instants,
                                                 const ReadOptions& options) {
  if (options.is_with_late()) return {};
  const auto sensors = std::make_shared<Records>();
  sensors->sensor =
      TRY(instants.size() == 1 ? reader.late_sensors(instants[0], options)
                               : reader.late_sensors(instants[0], instants[1], options));
  if (sensors->empty()) return {};
  auto named = reader.dataset_of({instants.back(), sensors}, options);
  // The directory may have lost a sensor that had only late records by then.
  if (!named && named.error().code == ErrorCode::lost)
    named = reader.dataset_with(sensors->sensor.back());
  const auto dataset = TRY(std::move(named));
  std::vector<std::string> names;
  for (const SensorId id : sensors->sensor) names.push_back(dataset->find(id)->name);
  return names;
}

}  // namespace

std::string LateNotice::text(std::string_view option) const {
  if (!sensors) return "it was not checked for late records: " + why_not.message;
  return sentence_naming(*sensors, fmt::format("had late records, which {} shows", option));
}

LateNotice find_late_notice(Reader& reader, std::span<const Instant> instants,
                            const ReadOptions& options) {
  Result<std::vector<std::string>> names =
      names_with_late(reader, instants, sources_of(reader, instants.back(), options));
  return names ? LateNotice{std::move(*names)} : LateNotice{.why_not = names.error()};
}

// An entry is listed by its own time, which may be long before it was logged.
std::string lost_entries_notice(const Reader& reader, Instant from) {
  const std::shared_ptr<const Dataset> dataset = reader.dataset();
  Instant through = dataset->late_log_lost_through;
  for (const LostSpan& span : dataset->lost) through = std::max(through, span.through);
  if (!dataset->given_up.empty() && dataset->given_up.back().through > std::max(from, through)) {
    return fmt::format(
        "a forced recovery gave up a part of the late log, so entries up to {} may be missing",
        format_instant(dataset->given_up.back().through));
  }
  if (from >= through) return {};
  return fmt::format(
      "the dataset was restored without a part of its late log, so entries up to {} may be missing",
      format_instant(through));
}

}  // namespace freezeframe
