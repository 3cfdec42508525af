#include "history/blocks/block_totals.h"

#include <map>

#include "history/blocks/prefetch.h"
#include "wire/float_rows.h"

namespace freezeframe::storage {
namespace {

// A read of a moment costs a whole strip, so one of large records ends at this size.
constexpr std::size_t strip_bytes_max = 64 << 10;

// A little over a full turn. A summary of angles beyond this reads their records.
constexpr double radians_max = 6.3;

Key key_of(const RunColumns& run, std::size_t row) {
  return {run.sensor, static_cast<std::uint32_t>(run.sessions[row]), run.seqs[row]};
}

Coverage coverage_of(const RunColumns& run) {
  const std::size_t first = run.first_own();
  Coverage coverage{{run.stamp(first), run.stamp(run.count - 1)}};
  const std::size_t end = run.stamps.is_line() ? std::min(first + 2, run.count) : run.count;
  for (std::size_t row = first + 1; row < end; ++row) {
    coverage.longest_step = std::max(coverage.longest_step, run.stamp(row) - run.stamp(row - 1));
  }
  return coverage;
}

void add_keys(SensorTotals& totals, const RunColumns& run) {
  const auto add = [&](std::size_t row) {
    totals.least_key = std::min(totals.least_key, key_of(run, row));
    totals.greatest_key = std::max(totals.greatest_key, key_of(run, row));
  };
  const std::size_t last = run.count - 1;
  const bool keys_rise = run.sessions.is_constant() &&
                         (run.seqs.is_line() ? run.seqs.step <= UINT64_MAX / run_records_max &&
                                                   run.seqs[last] >= run.seqs[0]
                                             : std::ranges::is_sorted(run.seqs.entries));
  add(run.first_own());
  for (std::size_t row = keys_rise ? last : run.first_own(); row <= last; ++row) add(row);
}

// Rows [first, last) have no bad data.
void add_values(SensorTotals& totals, const RunColumns& run, std::size_t first, std::size_t last) {
  const Layout& layout = totals.layout;
  const std::size_t record_size = size_of(layout);
  for (std::size_t i = 0; i < layout.size(); ++i) {
    const bool is_real =
        layout[i].type == ChannelType::float32 || layout[i].type == ChannelType::float64;
    if (is_real && totals.channels[i].count == 0) totals.channels[i].direction.emplace();
  }
  for (std::size_t i = 0, added = 0, at = 0; i < layout.size(); at += layout[i++].size) {
    const auto [type, size] = layout[i];
    const auto [start, stride, same_size] = run.channel(at, size, record_size);
    const std::uint8_t* values = start + first * stride;
    Aggregate& channel = totals.channels[i];
    if (i == added) {
      while (run.rows != nullptr && added < layout.size() &&
             layout[added].type == ChannelType::float32) {
        ++added;
      }
      add_float_rows({&channel, added - i}, values, stride, last - first);
      if (added == i) totals.channels[added++].add(type, values, stride, last - first);
    }
    if (channel.min < -radians_max || channel.max > radians_max) channel.direction.reset();
    if (channel.direction)
      channel.direction->add(AngleUnit::radians, type, values, stride, last - first);
  }
}

}  // namespace

SensorTotals no_totals(const Layout& layout, Key key) {
  return {0,  key.sensor, layout,    key, key, std::vector<Aggregate>(layout.size()),
          {}, 0,          Coverage()};
}

void SensorTally::add(const RunColumns& run, std::size_t slice, std::size_t size,
                      std::size_t strip_records) {
  if (run.count == run.first_own()) return;
  const bool changed = !strips_.empty() && strips_.back().totals.layout != *run.layout;
  one_layout_ &= !changed;
  const auto is_complete = [&](const OpenStrip& strip) {
    return slice > strip.last_slice &&
           (strip.records >= strip_records || strip.size >= strip_bytes_max);
  };
  if (strips_.empty() || changed || is_complete(strips_.back())) {
    strips_.push_back({no_totals(*run.layout, key_of(run, run.first_own())), slice});
  }
  OpenStrip& strip = strips_.back();
  strip.last_slice = slice;
  strip.records += run.count - run.first_own();
  strip.size += size;
  SensorTotals& totals = strip.totals;
  totals.coverage->extend(coverage_of(run));
  add_keys(totals, run);
  if (run.flags.is_constant() && (run.flags[0] & flag::bad_data) == 0)
    return add_values(totals, run, run.first_own(), run.count);
  *totals.bad += for_each_good_stretch(run, run.first_own(), run.count, [&](auto first, auto last) {
    add_values(totals, run, first, last);
  });
}

void SensorTally::prefetch_strip() const {
  if (!strips_.empty()) prefetch_bytes(&strips_.back(), sizeof(OpenStrip));
}

void SensorTally::prefetch_channels() const {
  if (strips_.empty()) return;
  const SensorTotals& totals = strips_.back().totals;
  prefetch_bytes(totals.layout.data(), std::span(totals.layout).size_bytes());
  prefetch_bytes(totals.channels.data(), std::span(totals.channels).size_bytes());
}

void SensorTally::finish(const BandTiles& band, std::vector<SensorTotals>& into) {
  for (OpenStrip& strip : strips_) {
    SensorTotals& totals = into.emplace_back(std::move(strip.totals));
    if (!one_layout_) continue;
    const ByteSpan last = band.tiles[strip.last_slice];
    const ByteSpan bytes(band.tiles[strip.first_slice].data(), last.data() + last.size());
    totals.strip = {band.offset + (bytes.data() - band.tiles.front().data()),
                    static_cast<std::uint32_t>(bytes.size()), checksum(bytes),
                    totals.coverage->stamps};
  }
  strips_.clear();
}

Result<std::vector<SensorTotals>> total_band(TreeFile& block, std::size_t band,
                                             std::size_t strip_records) {
  const FileContents& contents = block.contents();
  const std::size_t slices = contents.slice_starts.size();
  const std::size_t first = band * slices;
  const std::function<void()> prefetch = [&] { block.prefetch({0}, contents.part_sizes.size()); };
  const auto tiles = TRY(block.read(first, first + slices, prefetch));
  std::map<SensorId, SensorTally> tallies;
  RunCodec codec;
  RunColumns run;
  for (std::size_t slice = 0; slice < slices; ++slice) {
    for (codec::Reader tile(tiles[slice]); !tile.at_end();) {
      const std::size_t left = tile.left();
      TRY(codec.get_columns(TRY(RunCodec::next(tile)), contents.layouts, run));
      tallies[run.sensor].add(run, slice, left - tile.left(), strip_records);
    }
  }
  std::vector<SensorTotals> all;
  for (auto& [sensor, tally] : tallies) tally.finish({tiles, block.offset_of(first)}, all);
  return all;
}

void BlockTotals::add_band(const std::vector<SensorTotals>& totals) {
  codec::Writer(encoded_).put(totals);
  starts_.push_back(encoded_.size());
}

Result<std::vector<SensorTotals>> BlockTotals::band(std::size_t number) const {
  return deserialize<std::vector<SensorTotals>>(
      ByteSpan(encoded_).first(starts_[number + 1]).subspan(starts_[number]));
}

}  // namespace freezeframe::storage
