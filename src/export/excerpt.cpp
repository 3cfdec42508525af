#include "export/excerpt.h"

#include <algorithm>

#include "base/fail.h"

namespace freezeframe {
namespace {

// A COMTRADE record's header describes all its samples, so they are gathered before any is written.
constexpr std::size_t gathered_bytes_max = std::size_t{1} << 30;

using Parts = std::map<SensorId, Excerpt::Part>;

Result<Parts::iterator> part_for(SensorId id, const Dataset& dataset, Parts& parts) {
  const auto [entry, added] = parts.try_emplace(id, Excerpt::Part{dataset.find(id)});
  auto& [sensor, recording, gaps] = entry->second;
  if (sensor == nullptr)
    return fail(ErrorCode::unavailable, "the catalogue does not have sensor {}", raw(id));
  if (added) {
    recording.sensor = {sensor->name, sensor->schema->channels};
    formats::take_facts(recording.sensor, *sensor);
  }
  return entry;
}

// Most sensors' stamps follow from their times, and so take no memory.
void add_row(formats::Recording& recording, const Records& page, std::size_t row) {
  if (!recording.stamps.empty() ||
      page.stamp[row] != formats::stamp_for(page.time[row], page.flags[row])) {
    for (std::size_t earlier = recording.stamps.size(); earlier < recording.size(); ++earlier)
      recording.stamps.push_back(
          formats::stamp_for(recording.times[earlier], recording.flags[earlier]));
    recording.stamps.push_back(page.stamp[row]);
  }
  recording.times.push_back(page.time[row]);
  recording.flags.push_back(page.flags[row]);
  const ByteSpan values = page.values_of(row);
  recording.values.insert(recording.values.end(), values.begin(), values.end());
}

Result<> add_page(const Records& page, const Dataset& dataset, Parts& parts) {
  auto near = parts.end();  // A page goes through the sensors again and again.
  for (std::size_t row = 0; row < page.size(); ++row) {
    if (near != parts.end() && near->first != page.sensor[row]) ++near;
    if (near == parts.end() || near->first != page.sensor[row])
      near = TRY(part_for(page.sensor[row], dataset, parts));
    add_row(near->second.recording, page, row);
  }
  return {};
}

// An amendment's trigger goes only with its rows, or it would change exports made before it.
void drop_facts_of_absent_files(formats::Recording& recording, const ReadOptions& options) {
  std::erase_if(recording.sensor.recordings, [&](const RecordingFacts& facts) {
    if (!facts.amended_at) return false;
    if (options.revision.value_or(end_of_time) < *facts.amended_at) return true;
    for (std::size_t row = 0; row < recording.size(); ++row) {
      if ((recording.flags[row] & flag::late) != 0 && recording.times[row] >= facts.first &&
          recording.times[row] <= facts.last)
        return false;
    }
    return true;
  });
}

// Turns the selection into ids, since the reader would go by today's names.
Result<CatalogView> catalog_named_at(Reader& reader, Instant to, Instant names_at,
                                     ReadOptions& options) {
  const SensorFilter filter = std::exchange(options.filter, {});
  const auto past =
      std::make_shared<const Dataset>(TRY(reader.catalog_at(to, options)).dataset->as_of(names_at));
  options.sensors = past->select(filter);
  CatalogView catalog = TRY(reader.catalog_at(to, options));
  catalog.dataset = past;
  return catalog;
}

}  // namespace

Result<Excerpt> read_excerpt(Reader& reader, Instant from, Instant to, ReadOptions options,
                             const EachPage& each, const AsBefore& as_before) {
  const std::optional<Instant> names_at = as_before.names_at;
  const CatalogView catalog = TRY(names_at ? catalog_named_at(reader, to, *names_at, options)
                                           : reader.catalog_at(to, options));
  const Dataset& dataset = *catalog.dataset;
  Excerpt excerpt{from, to, catalog.dataset};
  Parts parts;
  std::size_t bytes = 0;
  TRY(reader.range(from, to, options, [&](const Records& page) -> Result<> {
    bytes += page.values.size() + page.size() * sizeof(SensorTime);
    if (bytes > gathered_bytes_max) {
      return fail(ErrorCode::usage,
                  "that is more than 1 GiB of records: give a shorter span, or --sensors");
    }
    excerpt.records += page.size();
    TRY(add_page(page, dataset, parts));
    return each ? each(catalog, page) : Result<>();
  }));
  if (excerpt.records == 0) return fail(ErrorCode::not_found, "there is no record in that span");

  // Those with no record in the span are missed. But a live dataset gains sensors, and only a
  // record or a gap shows that one was there by then.
  for (const SensorId id : dataset.archive
                               ? options.sensors.value_or(dataset.select(options.filter))
                               : catalog.sensors) {
    const Sensor* sensor = dataset.find(id);
    if (sensor != nullptr && !sensor->retired && !sensor->schema->channels.empty())
      TRY(part_for(id, dataset, parts));
  }
  const GapEffort effort{.rates_of = names_at ? catalog.dataset : nullptr,
                         .as_of_0_4 = as_before.gaps_as_of_0_4};
  excerpt.gaps = TRY(reader.gaps(from, to, options, effort)).gaps;
  for (const Gap& gap : excerpt.gaps)
    TRY(part_for(gap.sensor, dataset, parts))->second.gaps.push_back(gap);
  for (auto& [id, part] : parts) {
    if (part.recording.values.size() != part.size() * part.recording.row_size()) {
      return fail(ErrorCode::unavailable, "the catalogue does not have sensor {} as it is stored",
                  raw(id));
    }
    drop_facts_of_absent_files(part.recording, options);
    excerpt.parts.push_back(std::move(part));
  }
  return excerpt;
}

}  // namespace freezeframe
