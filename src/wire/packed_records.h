// An encoded table of records, read where it lies. It takes under half the room of a decoded one.
#pragma once

#include <boost/container/small_vector.hpp>

#include "wire/narrow_column.h"

namespace freezeframe {

class PackedRecords {
 public:
  // A row, and where its values start.
  struct Place {
    std::size_t row = 0;
    std::size_t values = 0;
  };

  // It borrows the bytes. Safe on any.
  Result<> parse(ByteSpan bytes);

  std::size_t size() const { return count_; }
  std::size_t size_of_values(std::size_t first, std::size_t count) const;

  Stamp stamp(std::size_t row) const {
    return {Instant(Duration(stamp_[row])), static_cast<std::uint32_t>(logical_[row])};
  }
  Key key(std::size_t row) const {
    return {static_cast<SensorId>(sensor_[row]), static_cast<std::uint32_t>(session_[row]),
            seq_[row]};
  }

  // Decodes so many rows into a table that has room for them. Their layouts are numbered as here.
  void unpack(Place from, std::size_t count, Records& table, Place to) const;

  std::vector<Layout> layouts;

 private:
  std::uint32_t layout_of(std::size_t row) const;
  bool parse_layouts(codec::Reader& in);
  void unpack_keys(std::size_t first, std::size_t count, Records& table, std::size_t row) const;

  std::size_t count_ = 0;
  NarrowColumn sensor_, session_, seq_, stamp_, logical_, lead_, flags_, layout_;
  boost::container::small_vector<std::size_t, 4> sizes_;  // Of each layout.
  ByteSpan values_;
};

// For `unpack`. It keeps whatever rows and values are within both sizes.
void resize(Records& table, PackedRecords::Place end);

}  // namespace freezeframe
