// Finds a recording's rows by their sensor's own times. Its order is that of the stamps, which
// differs where a record was lifted, and in a leap second.
#pragma once

#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "formats/recording.h"

namespace freezeframe {

class RowsByTime {
 public:
  // The recording must outlive it, and keep its order.
  explicit RowsByTime(const formats::Recording& recording);

  // Those that are less than `within` from the time, in order of time.
  std::span<const std::uint32_t> near(SensorTime time, Duration within) const;

  // Those that stand for the report with this time and these flags: they are in the same second,
  // and less than `rounding` from it. Or they are the nearest, less than `within` from it, and
  // have its values or are of a series and in no burst.
  boost::container::small_vector<std::uint32_t, 4> of_report(SensorTime time, std::uint32_t flags,
                                                             ByteSpan values, Duration within,
                                                             Duration rounding,
                                                             bool is_series) const;

  // False if that can give none for any of the other's rows.
  bool may_meet(const formats::Recording& other, Duration within) const;

  // A file's rounding has moved a row from its record by less than this.
  Duration rounding() const;

  // How far apart its time and the other's may be for one report: less than a step from row to row
  // in either, however fast they come.
  Duration rounding_beside(const formats::Recording& other) const;

  // How far the row is from the nearest with another time.
  Duration room_around(std::uint32_t row) const;

  // The greatest power of ten, up to a second, of which every time is a multiple.
  Duration unit() const { return unit_; }

  // How many earlier rows have this one's time, in the same second.
  std::size_t sharing_before(std::uint32_t row) const;

  // For the reports that both have, give or take how files round their times: the other's row, and
  // then this one's.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> shared_with(
      const formats::Recording& other) const;

 private:
  const formats::Recording* recording_;
  std::vector<std::uint32_t> rows_;
  Duration rounding_;
  Duration unit_ = std::chrono::seconds(1);
};

}  // namespace freezeframe
