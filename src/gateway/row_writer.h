// Fills a table of records a row at a time, with one test of capacity for all its columns.
#pragma once

#include <cstring>

#include "freezeframe/offer.h"

namespace freezeframe::gateway {

// Where a record lies among a stream's drafts. Each points to its sensor's record before it.
struct Link {
  std::uint32_t batch = 0;  // The low bits of its number.
  std::uint32_t row : 30 = 0;
  std::uint32_t rejected : 1 = 0;
  std::uint32_t valid : 1 = 0;
};

// Between `start` and `close` the table's columns are longer than its rows, so only this may read
// it. They keep their length from one use to the next: a batch like the last resizes nothing.
class RowWriter {
 public:
  explicit RowWriter(Records& table) : table_(table) {}

  void start();
  void close();

  void add(const Offer& offer, std::uint32_t flags, Stamp stamp, std::uint32_t layout,
           Link earlier) {
    const std::size_t row = rows_;
    const std::size_t at = bytes_;
    rows_ += 1;
    bytes_ += offer.values.size();
    if (rows_ > rows_room_ || bytes_ > bytes_room_) [[unlikely]]
      grow();
    if (row % 8 == 0) prefetch(row + 24, at + 24 * offer.values.size());
    table_.sensor[row] = offer.key.sensor;
    table_.session[row] = offer.key.session;
    table_.seq[row] = offer.key.seq;
    table_.stamp[row] = stamp.instant;
    table_.logical[row] = stamp.logical;
    table_.time[row] = offer.time;
    table_.flags[row] = flags;
    table_.layout[row] = layout;
    table_.offset[row] = at;
    tickets_[row] = offer.ticket;
    earlier_[row] = earlier;
    copy(offer.values, table_.values.data() + at);
  }

  std::size_t size() const { return rows_; }

  // Of memory, roughly.
  std::size_t bytes() const { return bytes_ + rows_ * row_bytes; }

  Record operator[](std::size_t row) const;
  std::uint64_t seq(std::size_t row) const { return table_.seq[row]; }
  Link earlier(std::size_t row) const { return earlier_[row]; }
  std::span<const std::uint64_t> tickets() const { return {tickets_.data(), rows_}; }

 private:
  static constexpr std::size_t row_bytes = 68;

  // Two overlapping moves take the usual few channels with no call.
  static void copy(ByteSpan from, std::uint8_t* to) {
    const std::size_t size = from.size();
    if (size >= 16 && size <= 32) {
      std::memcpy(to, from.data(), 16);
      std::memcpy(to + size - 16, from.data() + size - 16, 16);
    } else if (size > 0) {
      std::memcpy(to, from.data(), size);
    }
  }

  // The processor follows too few streams at once to see these coming.
  [[gnu::always_inline]] void prefetch(std::size_t row, std::size_t at) const {
    if (row >= rows_room_ || at + 128 >= bytes_room_) return;
    const auto fetch = [row](const auto&... columns) {
      (__builtin_prefetch(&columns[row], 1), ...);
    };
    fetch(table_.sensor, table_.session, table_.seq, table_.stamp, table_.logical, table_.time,
          table_.flags, table_.layout, table_.offset, tickets_, earlier_);
    for (const std::size_t line : {0, 64, 128}) __builtin_prefetch(&table_.values[at + line], 1);
  }

  void grow();
  void resize(std::size_t rows, std::size_t bytes);

  Records& table_;
  std::size_t rows_ = 0;
  std::size_t bytes_ = 0;
  std::size_t rows_room_ = 0;
  std::size_t bytes_room_ = 0;
  std::vector<std::uint64_t> tickets_;
  std::vector<Link> earlier_;
};

}  // namespace freezeframe::gateway
