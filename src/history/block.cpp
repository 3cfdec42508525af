#include "history/block.h"

#include "history/late_part.h"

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
  for (const std::size_t first : firsts) {
    const auto tiles = TRY(file_.read(first, first + slices.last - slices.first, prefetch));
    for (const ByteSpan bytes : tiles) {
      for (codec::Reader tile(bytes); !tile.at_end();) {
        const SensorRun run = TRY(RunCodec::next(tile));
        if (selects(selection, run.sensor)) TRY(visit(run));
      }
    }
  }
  return {};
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

// Where its pieces end, all but the last. Its size gives the fewest records that it is likely to
// have.
std::vector<Instant> Block::cuts_of(std::size_t slice, const std::vector<std::size_t>& bands,
                                    std::size_t records_wanted) const {
  constexpr std::size_t pieces_max = 64;
  const std::vector<Instant>& starts = contents_.slice_starts;
  std::size_t bytes = 0;
  for (const std::size_t band : bands) bytes += contents_.part_sizes[band * starts.size() + slice];
  std::size_t record_size = 1;
  for (const Layout& layout : contents_.layouts)
    record_size = std::max(record_size, size_of(layout));
  const auto pieces =
      static_cast<std::int64_t>(std::min(bytes / record_size / records_wanted, pieces_max));
  const Instant end = slice + 1 < starts.size() ? starts[slice + 1] : contents_.to;
  std::vector<Instant> cuts;
  if (starts[slice] == beginning_of_time || end == end_of_time) return cuts;
  for (std::int64_t piece = 1; piece < pieces; ++piece) {
    cuts.push_back(starts[slice] + (end - starts[slice]) / pieces * piece);
  }
  return cuts;
}

Result<bool> Block::scan(Instant after, Instant through, const Selection& selection,
                         const Take& take, std::size_t records_wanted) {
  const std::vector<std::size_t> bands = contents_.bands_of(selection);
  if (bands.empty()) return true;
  // About one slice's worth of tiles at a time: for a single sensor, the whole block in one read.
  const std::size_t step = contents_.bands.size() / bands.size();
  const std::size_t end = slice_at(through) + 1;
  Records rows = empty_table();
  for (std::size_t slice = slice_at(after); slice < end; slice += step) {
    const Slices slices{slice, std::min(slice + step, end), end};
    std::vector<Instant> cuts = cuts_of(slice, bands, records_wanted);
    std::erase_if(cuts, [&](Instant cut) { return step > 1 || cut <= after || cut >= through; });
    cuts.push_back(through);
    Instant from = after;
    for (const Instant to : cuts) {
      rows.clear();
      TRY(for_each_run(bands, slices, selection,
                       [&](const auto& run) { return codec_.get_range(run, from, to, rows); }));
      if (!TRY(take(rows))) return false;
      from = to;
    }
  }
  return true;
}

Result<> Block::scan_runs(Instant after, Instant through, const Selection& selection,
                          const TakeRun& take) {
  RunColumns columns;
  return for_each_run(contents_.bands_of(selection), {slice_at(after), slice_at(through) + 1},
                      selection, [&](const SensorRun& run) -> Result<> {
                        TRY(codec_.get_columns(run, contents_.layouts, columns));
                        return take(columns);
                      });
}

Result<> Block::late(Records& records, std::vector<Verdict>& reasons) {
  return get_late_part(TRY(last_part()), records, reasons);
}

Result<ByteSpan> Block::last_part() {
  const std::size_t parts = contents_.part_sizes.size();
  return TRY(file_.read(parts - 1, parts)).front();
}

}  // namespace freezeframe::storage
