// The latest record of each sensor among those offered, in whatever order and however often.
#pragma once

#include <algorithm>
#include <memory>

#include "base/sensor_search.h"
#include "wire/batch_view.h"
#include "wire/query.h"

namespace freezeframe::storage {

inline bool selects(const Selection& selection, SensorId sensor) {
  return !selection || is_among(*selection, sensor);
}

class Latest {
 public:
  Latest() = default;
  explicit Latest(Records by_sensor) : rows_(std::move(by_sensor)) {}

  // By sensor.
  const Records& rows() const& { return rows_; }
  Records rows() && { return std::move(rows_); }

  // Considers the selected records that are stamped at or before `through`.
  void offer(const Records& records, Instant through, const Selection& selection = {});

  // The same for a batch. Offer the newest first: a streak of the others then needs only a glance.
  void offer(const BatchView& batch, Instant through, const Selection& selection = {});

  // The same for one of many batches. A new sensor moves the other rows, so its records may be left
  // in `newcomers`, which must go to `admit` after the last batch.
  void offer(const BatchView& batch, Instant through, const Selection& selection,
             Records& newcomers);
  void admit(Records& newcomers);

  // Likewise, but no row ever moves, however many records are left in `newcomers`.
  void offer_in_place(const BatchView& batch, Instant through, const Selection& selection,
                      Records& newcomers);

  std::size_t bytes() const;  // About what it takes in memory.

  Latest only(const Selection& selection) const;
  Latest without(std::span<const Omission> omissions) const;

  // To go back in time: makes a blank of each row stamped after `at`, which any record beats.
  // Returns their sensors.
  std::vector<SensorId> blank_after(Instant at);
  Instant least_stamp(const std::vector<SensorId>& sensors) const;
  void drop_blanks();

 private:
  template <class ForEach>
  void offer_each(const Selection& selection, Records& unplaced, ForEach for_each);
  Records pick(std::span<const std::uint32_t> places) const;

  Records rows_;
};

}  // namespace freezeframe::storage
