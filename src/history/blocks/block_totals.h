// Adding up a block's runs into the totals that its index will hold. The writer does that while it
// has each run unpacked, so a block is decoded again only after a restart or a copy.
#pragma once

#include "history/blocks/index.h"

namespace freezeframe::storage {

// Of no records yet, the first of which will have this key.
SensorTotals no_totals(const Layout& layout, Key key);

// The tiles of one band, which are adjacent, and where the first lies in the block.
struct BandTiles {
  std::span<const ByteSpan> tiles;
  std::uint64_t offset = 0;
};

// One sensor's totals in one block, strip by strip.
class SensorTally {
 public:
  // Runs come in order. This one lies in that slice, and takes `size` bytes there.
  void add(const RunColumns& run, std::size_t slice, std::size_t size, std::size_t strip_records);

  // What the next `add` will change. The second needs what the first brings.
  void prefetch_strip() const;
  void prefetch_channels() const;

  void finish(const BandTiles& band, std::vector<SensorTotals>& into);

 private:
  struct OpenStrip {
    SensorTotals totals;
    std::size_t first_slice = 0;
    std::size_t last_slice = 0;
    std::size_t records = 0;
    std::size_t size = 0;
  };

  std::vector<OpenStrip> strips_;
  bool one_layout_ = true;
};

// Blocks. It decodes that band of a block.
Result<std::vector<SensorTotals>> total_band(TreeFile& block, std::size_t band,
                                             std::size_t strip_records);

// What `total_band` would give for each band. They wait for fifteen more blocks, so they are kept
// encoded, in a third of the memory.
class BlockTotals {
 public:
  void add_band(const std::vector<SensorTotals>& totals);
  Result<std::vector<SensorTotals>> band(std::size_t number) const;

  std::size_t bytes() const { return encoded_.capacity() + starts_.size() * sizeof starts_[0]; }

 private:
  Bytes encoded_;
  std::vector<std::size_t> starts_{0};
};

}  // namespace freezeframe::storage
