// Gathers pages of records into the long columns that Python is given.
#pragma once

#include "binding.h"

namespace freezeframe::python {

class Chunk {
 public:
  void append(const Records& page);
  std::size_t rows() const { return rows_; }

  // Leaves the chunk empty.
  Columns take();

 private:
  // A vector this long spends most of its time on page faults, and on copying itself as it grows.
  class LongColumn {
   public:
    void append(std::span<const std::byte> bytes);
    std::size_t size() const { return size_; }
    Buffer take();

   private:
    struct Block;

    std::shared_ptr<Block> block_;  // Used again if Python has dropped the last chunk.
    std::size_t size_ = 0;
  };

  std::size_t rows_ = 0;
  LongColumn sensor_, stamp_, time_, flags_, offset_, values_;
  std::vector<std::size_t> offsets_;
};

}  // namespace freezeframe::python
