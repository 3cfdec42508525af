#include "frontend/doubt_notice.h"

#include "base/fail.h"
#include "client/doubt_tag.h"
#include "client/read_options.h"
#include "frontend/gap_notice.h"
#include "frontend/sources.h"

namespace freezeframe {
namespace {

// A picture may show a record of any age, so only the record tells.
Result<std::vector<SensorId>> in_picture(Reader& reader, const Dataset& dataset, Instant at,
                                         const ReadOptions& options,
                                         std::vector<SensorId> suspects) {
  const Picture picture = TRY(reader.at(at, reads::narrowed_to(std::move(suspects), options)));
  std::vector<SensorId> found;
  for (std::size_t row = 0; row < picture.records->size(); ++row) {
    const Instant stamp = picture.records->stamp[row];
    if (doubts_all_of(dataset.find(picture.records->sensor[row])->tags, {stamp, stamp}))
      found.push_back(picture.records->sensor[row]);
  }
  return found;
}

Result<std::vector<std::string>> names_in_doubt(Reader& reader, std::span<const Instant> instants,
                                                const ReadOptions& options) {
  const auto dataset = reader.dataset();
  const bool is_picture = instants.size() == 1;
  const auto may_show = [&](const DoubtedSpan& span) {
    return span.from <= instants.back() && (is_picture || span.to > instants.front());
  };
  std::vector<SensorId> suspects;
  for (const Sensor& sensor : dataset->sensors) {
    if (!sensor.tags.empty() && std::ranges::any_of(doubted_spans(sensor.tags), may_show))
      suspects.push_back(sensor.id);
  }
  if (suspects.empty()) return {};
  const CatalogView view = TRY(reader.catalog_at(instants.back(), options));
  std::erase_if(suspects,
                [&](SensorId id) { return !std::ranges::binary_search(view.sensors, id); });
  if (is_picture && !suspects.empty())
    suspects = TRY(in_picture(reader, *dataset, instants.front(), options, std::move(suspects)));
  std::vector<std::string> names;
  names.reserve(suspects.size());
  for (const SensorId id : suspects) names.push_back(view.dataset->find(id)->name);
  return names;
}

}  // namespace

std::string DoubtNotice::text() const {
  if (!sensors)
    return "it was not checked for values in doubt, which `sensors` lists: " + why_not.message;
  return sentence_naming(*sensors,
                         "may have wrong values, in spans that `sensors` lists as in_doubt");
}

DoubtNotice find_doubt_notice(Reader& reader, std::span<const Instant> instants,
                              const ReadOptions& options) {
  Result<std::vector<std::string>> names =
      names_in_doubt(reader, instants, sources_of(reader, instants.back(), options));
  return names ? DoubtNotice{std::move(*names)} : DoubtNotice{.why_not = names.error()};
}

DoubtNotice find_doubts_in(const Records& records, std::span<const SensorId> sensors,
                           const Dataset& latest) {
  std::map<SensorId, std::vector<DoubtedSpan>> suspects;
  for (const SensorId id : sensors) {
    const Sensor* sensor = latest.find(id);
    if (sensor == nullptr || sensor->tags.empty()) continue;
    if (auto spans = doubted_spans(sensor->tags); !spans.empty()) suspects[id] = std::move(spans);
  }
  std::vector<std::string> names;
  for (std::size_t row = 0; row < records.size() && !suspects.empty(); ++row) {
    const auto suspect = suspects.find(records.sensor[row]);
    const auto has_it = [stamp = records.stamp[row]](const DoubtedSpan& span) {
      return span.from <= stamp && stamp <= span.to;
    };
    if (suspect == suspects.end() || std::ranges::none_of(suspect->second, has_it)) continue;
    names.push_back(latest.find(suspect->first)->name);
    suspects.erase(suspect);
  }
  std::ranges::sort(names);
  return {std::move(names)};
}

DoubtNotice find_late_doubts(const Dataset& dataset, Instant from, Instant to,
                             const ReadOptions& options) {
  const auto overlaps = [&](const DoubtedSpan& span) { return span.from <= to && span.to > from; };
  std::vector<std::string> names;
  for (const SensorId id : options.sensors ? *options.sensors : dataset.select(options.filter)) {
    const Sensor* sensor = dataset.find(id);
    if (sensor != nullptr && std::ranges::any_of(doubted_spans(sensor->tags), overlaps))
      names.push_back(sensor->name);
  }
  return {std::move(names)};
}

}  // namespace freezeframe
