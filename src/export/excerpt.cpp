#include "export/excerpt.h"

#include <algorithm>

#include "export/good_values.h"
#include "reader/choice.h"
#include "text/channel_columns.h"

namespace freezeframe {
namespace {

// Past this, the rows that have been gathered go to disk.
constexpr std::size_t gathered_bytes_max = std::size_t{128} << 20;

// One sensor's files are made in memory.
constexpr std::size_t part_bytes_max = std::size_t{1} << 30;

using Parts = std::map<SensorId, Excerpt::Part>;

Result<Parts::iterator> part_for(SensorId id, const Dataset& dataset, Parts& parts) {
  const auto [entry, added] = parts.try_emplace(id, Excerpt::Part{dataset.find(id)});
  const Sensor* sensor = entry->second.sensor;
  formats::Recording& recording = entry->second.latest;
  if (sensor == nullptr)
    return fail(ErrorCode::unavailable, "the catalogue does not have sensor {}", raw(id));
  if (added) {
    recording.sensor = {sensor->name, sensor->schema->channels};
    formats::take_facts(recording.sensor, *sensor);
  }
  return entry;
}

void fill_in_stamps(formats::Recording& recording) {
  for (std::size_t row = recording.stamps.size(); row < recording.size(); ++row)
    recording.stamps.push_back(formats::stamp_for(recording.times[row], recording.flags[row]));
}

// Most sensors' stamps follow from their times, and so take no memory.
void add_row(formats::Recording& recording, const Records& page, std::size_t row) {
  if (!recording.stamps.empty() ||
      page.stamp[row] != formats::stamp_for(page.time[row], page.flags[row])) {
    fill_in_stamps(recording);
    recording.stamps.push_back(page.stamp[row]);
  }
  recording.times.push_back(page.time[row]);
  recording.flags.push_back(page.flags[row]);
  const ByteSpan values = page.values_of(row);
  recording.values.insert(recording.values.end(), values.begin(), values.end());
}

void note_bad_row(Excerpt::Part& part, std::uint32_t flags) {
  if (part.bad_rows++ == 0) part.starts_bad = part.size() == 0;
  part.has_partly_bad_rows |= is_partly_bad(flags);
}

Result<> add_page(const Records& page, const Dataset& dataset, Parts& parts) {
  auto near = parts.end();  // A page goes through the sensors again and again.
  for (std::size_t row = 0; row < page.size(); ++row) {
    if (near != parts.end() && near->first != page.sensor[row]) ++near;
    if (near == parts.end() || near->first != page.sensor[row])
      near = TRY(part_for(page.sensor[row], dataset, parts));
    if (page.values_of(row).size() != size_of(near->second.sensor->schema->layout))
      return reads::not_as_stored(near->first);
    if ((page.flags[row] & flag::bad_data) != 0) note_bad_row(near->second, page.flags[row]);
    add_row(near->second.latest, page, row);
  }
  return {};
}

Result<> spill_all(Parts& parts, const std::shared_ptr<SpillFile>& spill) {
  for (auto& [id, part] : parts) {
    if (part.latest.size() == 0) continue;
    part.spill = spill;
    part.spilled.push_back(TRY(spill->put(part.latest)));
    if (part.size() * (part.latest.row_size() + sizeof(SensorTime)) > part_bytes_max)
      return fail(ErrorCode::usage, "'{}' has more than 1 GiB of records: give a shorter span",
                  part.sensor->name);
  }
  return {};
}

// An amendment's trigger goes only with its rows, or it would change exports made before it.
Result<> drop_facts_of_absent_files(Excerpt::Part& part, const ReadOptions& options) {
  if (part.latest.sensor.recordings.empty()) return {};
  const formats::Recording recording = TRY(part.load());
  std::erase_if(part.latest.sensor.recordings, [&](const RecordingFacts& facts) {
    if (!facts.amended_at) return false;
    if (options.revision.value_or(end_of_time) < *facts.amended_at) return true;
    for (std::size_t row = 0; row < recording.size(); ++row) {
      if ((recording.flags[row] & flag::late) != 0 && recording.times[row] >= facts.first &&
          recording.times[row] <= facts.last)
        return false;
    }
    return true;
  });
  return {};
}

}  // namespace

std::size_t Excerpt::Part::size() const {
  std::size_t rows = latest.size();
  for (const SpillFile::Piece& piece : spilled) rows += piece.rows;
  return rows;
}

Result<formats::Recording> Excerpt::Part::load() const {
  formats::Recording whole{latest.sensor};
  const auto append = [&](const formats::Recording& rows) {
    if (!rows.stamps.empty()) fill_in_stamps(whole);
    const auto extend = [](auto& to, const auto& from) {
      to.insert(to.end(), from.begin(), from.end());
    };
    extend(whole.stamps, rows.stamps);
    extend(whole.times, rows.times);
    extend(whole.flags, rows.flags);
    extend(whole.values, rows.values);
  };
  for (const SpillFile::Piece& piece : spilled) append(TRY(spill->get(piece)));
  append(latest);
  if (!whole.stamps.empty()) fill_in_stamps(whole);
  return whole;
}

Result<Excerpt> read_excerpt(Reader& reader, Instant from, Instant to, ReadOptions options,
                             const EachPage& each, const AsBefore& as_before) {
  options.names_at = as_before.names_at;
  options.classes_at = to;
  const CatalogView catalog = TRY(reader.catalog_at(to, options));
  const Dataset& dataset = *catalog.dataset;
  Excerpt excerpt{from, to, catalog.dataset};
  Parts parts;
  std::size_t bytes = 0;
  std::shared_ptr<SpillFile> spill;
  TRY(reader.range(from, to, options, [&](const Records& page) -> Result<> {
    bytes += page.values.size() + page.size() * sizeof(SensorTime);
    if (bytes > gathered_bytes_max) {
      if (!spill) spill = TRY(SpillFile::create());
      TRY(spill_all(parts, spill));
      bytes = 0;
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
  GapEffort effort{.as_of_0_4 = as_before.gaps_as_of_0_4, .accepts_doubt = true};
  if (as_before.gaps_as_of_0_8) effort.late_log = GapEffort::LateLog::whole;
  if (as_before.retirements_are_gaps) {
    const auto with_no_past = std::make_shared<Dataset>(dataset);
    with_no_past->label_changes = {};
    effort.rates_of = with_no_past;
  }
  Gaps found = TRY(reader.gaps(from, to, options, effort));
  excerpt.gaps = std::move(found.gaps);
  excerpt.gaps_in_doubt = found.in_doubt;
  excerpt.gaps_count_late = found.counts_late;
  for (const Gap& gap : excerpt.gaps)
    TRY(part_for(gap.sensor, dataset, parts))->second.gaps.push_back(gap);
  for (auto& [id, part] : parts) {
    TRY(drop_facts_of_absent_files(part, options));
    part.good.starts_from_later_state = as_before.as_of_0_7;
    if (!as_before.as_of_0_7)
      TRY(find_good_values(reader, excerpt, options, as_before.earlier_states, part));
    excerpt.parts.push_back(std::move(part));
  }
  return excerpt;
}

}  // namespace freezeframe
