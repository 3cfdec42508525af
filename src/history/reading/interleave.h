// From runs, which are by sensor, to an encoded table in the order of a range.
#pragma once

#include <map>

#include "history/blocks/run.h"
#include "wire/query.h"

namespace freezeframe::storage {

class Interleaver {
 public:
  // It keeps the channels that the plan picks, and the first records up to the limits of a page.
  Interleaver(const ChannelPlan& plan, std::size_t records_max, std::size_t values_max)
      : plan_(plan), records_max_(records_max), values_max_(values_max) {}

  // Takes the run's own records after that position. Each sensor's runs must come in order.
  void add(const RunColumns& run, const RangePosition& after);

  bool half_full() const { return 2 * count_ > records_max_ || 2 * values_.size() > values_max_; }
  // Of one that is not.
  std::size_t records_left() const { return records_max_ - count_; }
  std::size_t values_left() const { return values_max_ - values_.size(); }

  // It has a `next` only if records were left out.
  RangeAnswer finish();

  // Some rows of a run. All parts' rows are numbered in turn, and its from `number`.
  struct Part {
    Column sensors, layouts, stamps, leads, logicals, sessions, seqs, flags;
    std::size_t count = 0;
    std::size_t number = 0;
    std::size_t values_at = 0;
    std::size_t record_size = 0;
  };

 private:
  // What is kept of the records of one layout and one choice of channels.
  struct Shape {
    struct Piece {
      Field field;
      std::size_t from = 0;  // Its offset in a stored record,
      std::size_t to = 0;    // and in a kept one.
    };

    std::vector<Piece> pieces;
    std::size_t size = 0;
    std::uint32_t layout = 0;
  };

  const Shape& shape_of(const RunColumns& run);
  std::optional<RangePosition> cut_to_limits(std::span<const std::uint32_t> places);

  const ChannelPlan& plan_;
  const std::size_t records_max_;
  const std::size_t values_max_;
  std::map<const ChannelRun*, std::map<Layout, Shape>> shapes_;
  Records kept_;  // Only its layouts.
  std::vector<Part> parts_;
  std::size_t count_ = 0;
  Bytes values_;  // Each part's records, end to end.
};

}  // namespace freezeframe::storage
