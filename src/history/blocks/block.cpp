#include "history/blocks/block.h"

#include "history/late/late_part.h"

namespace freezeframe::storage {

std::size_t Block::slice_at(Instant at) const {
  const std::vector<Instant>& starts = contents_.slice_starts;
  return std::upper_bound(starts.begin() + 1, starts.end(), at) - starts.begin() - 1;
}

Instant Block::end_of_slice_at(Instant at) const {
  const std::size_t next = slice_at(at) + 1;
  return next < contents_.slice_starts.size() ? contents_.slice_starts[next] - 1ns : contents_.to;
}

Records Block::empty_table() const {
  Records records;
  records.layouts = contents_.layouts;
  return records;
}

template <class Visit>
Result<> Block::for_each_run(const std::vector<std::size_t>& bands, Slices slices,
                             const Selection& selection, Visit visit) {
  std::vector<std::size_t> firsts;
  firsts.reserve(bands.size());
  for (const std::size_t band : bands) {
    firsts.push_back(band * contents_.slice_starts.size() + slices.first);
  }
  const std::function<void()> prefetch = [&] {
    if (!std::exchange(prefetched_, true)) file_.prefetch(firsts, slices.ahead - slices.first);
  };
  // Adjacent bands are read together, for as long as they stay in the cache.
  constexpr std::size_t bytes_at_once = 128 << 10;
  const std::size_t width = slices.last - slices.first;
  for (auto next = firsts.begin(); next != firsts.end();) {
    const std::size_t first = *next;
    std::size_t last = *next++ + width;
    while (next != firsts.end() && *next == last &&
           file_.offset_of(last) - file_.offset_of(first) < bytes_at_once)
      last = *next++ + width;
    const auto tiles = TRY(file_.read(first, last, prefetch));
    for (std::size_t place = 0; place < tiles.size(); ++place) {
      for (codec::Reader tile(tiles[place]); !tile.at_end();) {
        const SensorRun run = TRY(RunCodec::next(tile));
        if (!selects(selection, run.sensor)) continue;
        if constexpr (std::is_invocable_v<Visit, SensorRun, std::size_t>) {
          TRY(visit(run, slices.first + place % width));
        } else {
          TRY(visit(run));
        }
      }
    }
  }
  return {};
}

Result<> Block::scan_stored(const std::vector<std::size_t>& bands, Slices slices,
                            const Selection& selection, const TakeStored& take) {
  return for_each_run(bands, slices, selection, std::cref(take));
}

Result<Records> Block::picture(Instant at, const Selection& selection) {
  Records rows = empty_table();
  TRY(for_each_run(contents_.bands_of(selection), {slice_at(at)}, selection,
                   [&](const SensorRun& run) { return codec_.get_latest(run, at, rows); }));
  if (std::ranges::adjacent_find(rows.sensor) == rows.sensor.end()) return rows;
  // A busy sensor has several runs in one slice.
  Latest latest;
  latest.offer(rows, at);
  return latest.rows();
}

Result<DigestSum> Block::digest(Instant at) {
  const std::size_t slice = slice_at(at);
  DigestSum digest = contents_.slice_digests[slice];
  Records rows = empty_table();
  TRY(for_each_run(contents_.bands_of({}), {slice}, {}, [&](const SensorRun& run) -> Result<> {
    rows.clear();
    TRY(codec_.get_range(run, beginning_of_time, at, rows));
    digest += digest_of(rows, beginning_of_time, at);
    return {};
  }));
  return digest;
}

std::size_t Block::bytes_in(std::size_t slice, const std::vector<std::size_t>& bands) const {
  std::size_t bytes = 0;
  for (const std::size_t band : bands)
    bytes += contents_.part_sizes[band * contents_.slice_starts.size() + slice];
  return bytes;
}

Instant Block::end_of_piece(Instant after, const Selection& selection, std::size_t records_max,
                            std::size_t values_max) const {
  // Each decodes its slice from the start.
  constexpr std::size_t pieces_of_a_slice_max = 64;
  const std::vector<Instant>& starts = contents_.slice_starts;
  const std::vector<std::size_t> bands = contents_.bands_of(selection);
  const std::size_t first = slice_at(after);
  std::size_t record_size = 1;
  for (const Layout& layout : contents_.layouts)
    record_size = std::max(record_size, size_of(layout));
  // The digests count the records of every slice but the last.
  std::size_t sample_records = 1;
  std::size_t sample_bytes = record_size;
  if (const std::size_t next = std::min(first + 1, starts.size() - 1); next > 0) {
    sample_records =
        contents_.slice_digests[next].records - contents_.slice_digests[next - 1].records;
    sample_bytes = bytes_in(next - 1, contents_.bands_of({})) + 1;
  }
  const auto records_in = [=](std::size_t bytes) { return bytes * sample_records / sample_bytes; };

  std::size_t bytes = bytes_in(first, bands);
  // A slice may have records of the instant at which the next starts.
  const Instant end = first + 1 < starts.size() ? starts[first + 1] : contents_.to;
  const auto pieces = static_cast<std::int64_t>(std::min(
      std::max(records_in(bytes) / records_max, bytes / values_max) + 1, pieces_of_a_slice_max));
  if (pieces > 1 && starts[first] != beginning_of_time && end != end_of_time)
    return std::min(end, after + (end - starts[first]) / pieces + 1ns);
  for (std::size_t slice = first + 1; slice < starts.size(); ++slice) {
    bytes += bytes_in(slice, bands);
    if (records_in(bytes) > std::min(records_max, values_max / record_size)) return starts[slice];
  }
  return contents_.to;
}

Result<bool> Block::scan(Instant after, Instant through, const Selection& selection,
                         const Take& take) {
  const std::vector<std::size_t> bands = contents_.bands_of(selection);
  if (bands.empty()) return true;
  // About one slice's worth of tiles at a time: for a single sensor, the whole block in one read.
  const std::size_t step = contents_.bands.size() / bands.size();
  const std::size_t end = slice_at(through) + 1;
  Records rows = empty_table();
  for (std::size_t slice = slice_at(after); slice < end; slice += step) {
    const Slices slices{slice, std::min(slice + step, end), end};
    rows.clear();
    TRY(for_each_run(bands, slices, selection,
                     [&](const auto& run) { return codec_.get_range(run, after, through, rows); }));
    if (!TRY(take(rows))) return false;
  }
  return true;
}

Result<> Block::scan_runs(Instant after, Instant through, const Selection& selection,
                          const TakeRun& take, const ChannelPlan& plan, bool with_keys) {
  if (after >= through) return {};
  RunColumns columns;
  const auto visit = [&](const SensorRun& run) -> Result<> {
    TRY(codec_.get_columns(run, contents_.layouts, columns,
                           {through, run_for(plan, run.sensor).picks, with_keys}));
    return columns.count > columns.first_own() ? take(columns) : Result<>();
  };
  return for_each_run(contents_.bands_of(selection), {slice_at(after), slice_at(through) + 1},
                      selection, visit);
}

Result<> Block::late(Records& records, std::vector<Verdict>& reasons) {
  return get_late_part(TRY(last_part()), records, reasons);
}

Result<ByteSpan> Block::last_part() {
  const std::size_t parts = contents_.part_sizes.size();
  return TRY(file_.read(parts - 1, parts)).front();
}

}  // namespace freezeframe::storage
