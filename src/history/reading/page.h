// The first records of a range, gathered from sources in any order, in bounded memory.
#pragma once

#include "history/reading/radix_order.h"
#include "log/batch_reader.h"

namespace freezeframe::storage {

// The last position of an instant.
RangePosition position_through(Instant instant);

// Every record still to be given is stamped after this.
Instant start_of(const RangeQuery& query);

// Its rows by position. Those with the same one stay in their order.
std::vector<std::uint32_t> range_order(const Records& records);
void put_in_range_order(const Records& records, RadixOrder& order);

inline std::span<const std::int64_t> ticks_of(std::span<const Instant> stamps) {
  static_assert(sizeof(Instant) == sizeof(std::int64_t));
  return {reinterpret_cast<const std::int64_t*>(stamps.data()), stamps.size()};
}

void reserve(Records& table, std::size_t records, std::size_t values);

struct RangePage {
  Records records;
  std::vector<Verdict> reasons;
  bool cut_short = false;  // Records after its last were left out.
};

class PageBuilder {
 public:
  // The page is built in `spare`, whose layouts keep their indexes.
  explicit PageBuilder(const RangeQuery& query, std::size_t values_max = page_values_max,
                       Records spare = {})
      : query_(query), values_max_(values_max), page_{std::move(spare)} {
    page_.records.clear();
  }

  // Takes those that the query asks for. `reasons` has one for each record, or none.
  void add(const Records& records, std::span<const Verdict> reasons = {});

  // The same, for records that are all of the query's sensors.
  void add_selected(const Records& records);

  // The same, and quicker if each call has only records after those of the last.
  void add_slices(const Records& records);

  // Takes the saved records of those batches that can make the page.
  Result<> add_saved(const std::vector<BatchRef>& batches, BatchReader& reader);

  // Whether a record with this stamp could still make the page.
  bool has_room_for(Instant stamp) const { return !last_ || stamp <= last_->stamp.instant; }
  bool half_full() const;
  // Of one that is not.
  std::size_t records_left() const { return query_.records_max - page_.records.size(); }
  std::size_t values_left() const { return values_max_ - page_.records.values.size(); }

  RangePage finish();

 private:
  // The page takes the positions in (first, last].
  RangePosition first() const;
  RangePosition last() const { return last_.value_or(position_through(query_.to)); }
  bool is_full_before(Instant stamp) const;
  bool fits() const;
  void trim_if_large();
  void trim();

  const RangeQuery& query_;
  std::size_t values_max_;
  RangePage page_;
  std::optional<RangePosition> last_;  // Set once the page is full: nothing after it can get in.
  std::size_t trimmed_ = 0;            // Its size after the last trim.
  // Its sources come by their least stamps, so one trim can wait until none is left that matters.
  bool trims_when_full_ = false;
  std::vector<std::uint32_t> rows_;
};

}  // namespace freezeframe::storage
