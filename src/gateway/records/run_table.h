// Records as a gateway keeps them, in the order in which they came. Each is written once: a row of
// one cache line, and its values. What a record costs does not depend on its neighbours.
#pragma once

#include "gateway/records/layouts.h"
#include "gateway/records/own_flags.h"
#include "wire/sheet_writer.h"

namespace freezeframe::gateway {

// The row in which a record lies, among a stream's drafts. Each record has one to its sensor's
// record before it. The numbers wrap, so a link may lead astray, and only the key proves a match.
struct Link {
  static constexpr std::uint32_t nowhere = (1 << 15) - 1;

  std::uint32_t batch : 16 = 0;
  std::uint32_t row : 15 = nowhere;
  std::uint32_t rejected : 1 = 0;
};

class RunTable {
 public:
  struct alignas(64) Row {
    Key key;
    Instant stamp;
    SensorTime time;
    std::uint64_t ticket = 0;
    std::uint32_t logical = 0;
    std::uint32_t flags = 0;
    std::uint32_t layout = 0;
    std::uint32_t first_byte = 0;
    std::uint32_t size = 0;
    Link earlier;
  };

  explicit RunTable(const Layouts& layouts) : layouts_(&layouts) {}

  // Keeps the memory.
  void clear();

  // `flags` replaces the offer's own. Gives the row.
  [[gnu::always_inline]] std::size_t add(const Offer& offer, std::uint32_t flags, Stamp stamp,
                                         std::uint32_t layout, Link earlier = {}) {
    const ByteSpan values = offer.values;
    const std::size_t row = size_;
    const std::size_t at = values_size_;
    if (row == rows_.size() || at + values.size() > values_.size()) [[unlikely]]
      grow(values.size());
    size_ = row + 1;
    values_size_ = at + values.size();
    bytes_ += row_bytes + values.size();
    Row* const kept = &rows_[row];
    std::uint8_t* const to = values_.data() + at;
    // The memory was last used some batches ago, and has left the cache.
    __builtin_prefetch(kept + rows_ahead, 1);
    __builtin_prefetch(to + rows_ahead * 32, 1);
    kept->key = offer.key;
    kept->stamp = stamp.instant;
    kept->time = offer.time;
    kept->ticket = offer.ticket;
    kept->logical = stamp.logical;
    kept->flags = flags;
    kept->layout = layout;
    kept->first_byte = static_cast<std::uint32_t>(at);
    kept->size = static_cast<std::uint32_t>(values.size());
    kept->earlier = earlier;
    if (!offer.causes.empty() || (flags & unjudged) != 0) [[unlikely]]
      keep_the_rest(offer, flags);
    copy_values(to, values.data(), values.size());
    return row;
  }

  std::size_t size() const { return size_; }
  std::span<const Row> rows() const { return {rows_.data(), size_}; }

  // No less than it takes in memory, or encoded.
  std::size_t bytes() const { return bytes_; }

  // It is valid until the table changes.
  Record record(std::size_t row) const {
    const Row& kept = rows_[row];
    return {kept.key,   {kept.stamp, kept.logical},    kept.time,
            kept.flags, &layouts_->all()[kept.layout], values_of(kept)};
  }

  // Calls `visit(offer, stamp, layout)` for each row, in order. It may change the offer.
  template <class Visit>
  void for_each(Visit visit) const {
    for (std::size_t row = 0, cause = 0; row < size_; ++row) {
      const Row& kept = rows_[row];
      const std::size_t first_cause = cause;
      while (cause < effects_.size() && effects_[cause] == row) ++cause;
      Offer offer{kept.key,
                  kept.time,
                  kept.flags,
                  values_of(kept),
                  {causes_.data() + first_cause, cause - first_cause},
                  kept.ticket};
      if (row < arrivals_.size()) set_came(offer, arrivals_[row]);
      visit(offer, kept.stamp, kept.layout);
    }
  }

  // Every row's causes, and for each of them the row.
  const std::vector<Token>& causes() const { return causes_; }
  const std::vector<std::uint32_t>& effects() const { return effects_; }

  // When each row came, as far as the last that is `unjudged`. Those of other rows mean nothing.
  const std::vector<Uptime>& arrivals() const { return arrivals_; }

  // Adds them to a batch's sheets, without the gateway's own flags. `order` gets the rows as they
  // lie there.
  void write(SheetWriter& sheets, std::vector<std::uint32_t>& order) const;

  // Replaces the contents of `records`. The values are not copied but lent, and nothing else may be
  // done with this table until it has taken them back.
  void lend(Records& records);
  void take_back(Records& records) { values_.swap(records.values); }
  void list_tickets(std::vector<std::uint64_t>& tickets) const;

 private:
  static constexpr std::size_t row_bytes = sizeof(Row) + sizeof(std::uint32_t);
  static constexpr std::size_t rows_ahead = 24;

  ByteSpan values_of(const Row& row) const { return {values_.data() + row.first_byte, row.size}; }
  void grow(std::size_t values_size);
  void keep_the_rest(const Offer& offer, std::uint32_t flags);

  const Layouts* layouts_;
  std::size_t size_ = 0;
  std::size_t values_size_ = 0;
  std::size_t bytes_ = 0;
  std::vector<Row> rows_;  // These two keep their length from one use to the next.
  Bytes values_;
  std::vector<Token> causes_;
  std::vector<std::uint32_t> effects_;
  std::vector<Uptime> arrivals_;
};

}  // namespace freezeframe::gateway
