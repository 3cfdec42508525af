#include "export/excerpt.h"

#include <algorithm>

#include "base/fail.h"

namespace freezeframe {
namespace {

// A COMTRADE record's header describes all its samples, so they are gathered before any is written.
constexpr std::size_t gathered_bytes_max = std::size_t{1} << 30;

Result<> read_pages(Reader& reader, const ReadOptions& options, Excerpt& excerpt) {
  std::size_t bytes = 0;
  return reader.range(excerpt.from, excerpt.to, options, [&](const Records& page) -> Result<> {
    bytes += page.values.size() + page.size() * sizeof(SensorTime);
    if (bytes > gathered_bytes_max) {
      return fail(ErrorCode::usage,
                  "that is more than 1 GiB of records: give a shorter span, or --sensors");
    }
    excerpt.records += page.size();
    excerpt.pages.push_back(page);
    return {};
  });
}

}  // namespace

formats::Recording Excerpt::recording_of(const Part& part) const {
  formats::Recording recording{{part.sensor->name, part.sensor->schema->channels}};
  formats::take_facts(recording.sensor, *part.sensor);
  recording.values.reserve(part.rows.size() * recording.row_size());
  for (const auto [page, row] : part.rows) {
    const Records& table = pages[page];
    recording.times.push_back(table.time[row]);
    recording.stamps.push_back(table.stamp[row]);
    recording.flags.push_back(table.flags[row]);
    const ByteSpan values = table.values_of(row);
    recording.values.insert(recording.values.end(), values.begin(), values.end());
  }
  return recording;
}

Result<Excerpt> read_excerpt(Reader& reader, Instant from, Instant to, const ReadOptions& options) {
  Excerpt excerpt{from, to};
  TRY(read_pages(reader, options, excerpt));
  if (excerpt.records == 0) return fail(ErrorCode::not_found, "there is no record in that span");
  excerpt.gaps = TRY(reader.gaps(from, to, options)).gaps;
  const CatalogView then = TRY(reader.catalog_at(to, options));
  excerpt.dataset = then.dataset;

  // A sensor that has never reported is in no picture, yet it is missed all the same.
  std::map<SensorId, Excerpt::Part> parts;
  for (const SensorId id : then.dataset->select(options.filter)) {
    const Sensor& sensor = *then.dataset->find(id);
    const bool listed = !options.sensors || std::ranges::count(*options.sensors, id) > 0;
    if (listed && !sensor.retired && !sensor.schema->channels.empty()) parts[id];
  }
  for (std::uint32_t page = 0; page < excerpt.pages.size(); ++page) {
    const Records& records = excerpt.pages[page];
    auto near = parts.end();  // A page goes through the sensors again and again.
    for (std::uint32_t row = 0; row < records.size(); ++row) {
      if (near != parts.end() && near->first != records.sensor[row]) ++near;
      if (near == parts.end() || near->first != records.sensor[row])
        near = parts.try_emplace(records.sensor[row]).first;
      near->second.rows.push_back({page, row});
    }
  }
  for (const Gap& gap : excerpt.gaps) parts[gap.sensor].gaps.push_back(gap);
  for (auto& [id, part] : parts) {
    part.sensor = then.dataset->find(id);
    const auto is_as_stored = [&part = part, &excerpt](Excerpt::Part::Row place) {
      return excerpt.pages[place.page].values_of(place.row).size() ==
             size_of(part.sensor->schema->layout);
    };
    if (part.sensor == nullptr || (!part.rows.empty() && !is_as_stored(part.rows.front()))) {
      return fail(ErrorCode::unavailable, "the catalogue does not have sensor {} as it is stored",
                  raw(id));
    }
    excerpt.parts.push_back(std::move(part));
  }
  return excerpt;
}

}  // namespace freezeframe
