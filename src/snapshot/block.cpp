#include "snapshot/block.h"

#include "wire/records_encoding.h"

namespace freezeframe::storage {

std::size_t Block::slice_at(Instant at) const {
  const std::vector<Instant>& starts = contents_.slice_starts;
  return std::upper_bound(starts.begin() + 1, starts.end(), at) - starts.begin() - 1;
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

Result<bool> Block::scan(Instant after, Instant through, const Selection& selection,
                         const Take& take) {
  const std::vector<std::size_t> bands = contents_.bands_of(selection);
  if (bands.empty()) return true;
  // About one slice's worth of tiles at a time: for a single sensor, the whole block in one read.
  const std::size_t step = contents_.bands.size() / bands.size();
  const std::size_t end = slice_at(through) + 1;
  Records rows = empty_table();
  for (std::size_t slice = slice_at(after); slice < end; slice += step) {
    rows.clear();
    TRY(for_each_run(bands, {slice, std::min(slice + step, end), end}, selection,
                     [&](const auto& run) { return codec_.get_range(run, after, through, rows); }));
    if (!TRY(take(rows))) return false;
  }
  return true;
}

Result<> Block::late(Records& records, std::vector<Verdict>& reasons) {
  const std::size_t parts = contents_.part_sizes.size();
  LatePart part = TRY(deserialize<LatePart>(TRY(file_.read(parts - 1, parts)).front()));
  TRY(decode_records(part.records, records));
  reasons = std::move(part.reasons);
  if (reasons.size() != records.size()) return fail(ErrorCode::damaged, "its late log is uneven");
  return {};
}

}  // namespace freezeframe::storage
