// An encoded table of records, read where it lies. Decoding a whole batch writes three times its
// size to memory that a busy machine no longer has in cache; a few rows at a time stay there.
#pragma once

#include <array>
#include <optional>

#include "wire/batch.h"

namespace freezeframe {

class TableView {
 public:
  // Safe on any bytes, which must outlive the view. Gives nothing unless `decode_records` would
  // accept them, and they have records of exactly one layout.
  static std::optional<TableView> of(ByteSpan bytes);

  // The same for a batch's saved records, if it has nothing else.
  static std::optional<TableView> of(const Batch& batch);

  std::size_t size() const { return count_; }

  // Replaces `records` with rows [first, first + count), reusing its memory.
  void get_rows(std::size_t first, std::size_t count, Records& records) const;

  // The same with the rows of these sensors, which are sorted; or with all, if that is quicker.
  void get_sensors(std::span<const SensorId> sensors, Records& records) const;

  // The least and the greatest stamp in rows [first, first + count).
  std::pair<Instant, Instant> stamps_of(std::size_t first, std::size_t count) const;

  // The same for their sequence numbers.
  std::pair<std::uint64_t, std::uint64_t> seqs_of(std::size_t first, std::size_t count) const;

  struct Column {
    std::uint8_t width = 0;
    std::uint64_t base = 0;
    const std::uint8_t* distances = nullptr;

    // Sets each `into[i]` to `make(i, entry)`, with the entry of row `first + i`.
    template <class T, class Make>
    void unpack(std::size_t first, std::span<T> into, Make make) const {
      const auto as = [&, least = base]<class Packed>(Packed) {
        const std::uint8_t* __restrict from = distances + first * sizeof(Packed);
        T* __restrict to = into.data();
        for (std::size_t i = 0; i < into.size(); ++i) {
          to[i] = make(i, least + load<Packed>(from + i * sizeof(Packed)));
        }
      };
      if (width == 1) return as(std::uint8_t{});
      if (width == 2) return as(std::uint16_t{});
      if (width == 4) return as(std::uint32_t{});
      if (width == 8) return as(std::uint64_t{});
      for (std::size_t i = 0, least = base; i < into.size(); ++i) into[i] = make(i, least);
    }
  };

  // Sensor, session, seq, stamp, logical, time less stamp, and flags.
  const std::array<Column, 7>& columns() const { return columns_; }
  const Column& sensors() const { return columns_[0]; }
  const Column& sessions() const { return columns_[1]; }

  const Layout& layout() const { return layout_; }
  ByteSpan values() const { return values_; }

 private:
  std::size_t count_ = 0;
  std::array<Column, 7> columns_;
  Layout layout_;
  ByteSpan values_;
};

}  // namespace freezeframe
