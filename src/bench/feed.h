// The records that reach one gateway, as they arrive.
#pragma once

#include <deque>

#include "bench/fleet.h"

namespace freezeframe::bench {

// One record of each of some consecutive sensors that are in step.
struct Arrival {
  SensorIndex sensor = 0;
  std::uint32_t sensors = 1;
  Number number = 0;
  Elapsed taken{};
  Elapsed arrival{};
};

class Feed {
 public:
  // Gives the records that arrive from `from` on, of those taken before `until`.
  Feed(const Fleet& fleet, std::span<const SensorIndex> sensors, Elapsed from, Elapsed until);

  // When the next record arrives at the earliest, or `forever` after the last. All that arrive
  // before then have been given.
  Elapsed next() const { return std::min(next_due_, next_in_flight_); }

  // Appends what has arrived by `now` or, after a pause, the first few thousand of that. `lost`
  // gets those that never will arrive.
  void take(Elapsed now, std::vector<Arrival>& arrived, std::vector<Arrival>& lost);

 private:
  struct Cursor {
    SensorIndex sensor;
    std::uint32_t sensors;
    Number number;
    Elapsed taken;
    Elapsed due;  // The earliest that the record can arrive.
  };

  void step(Elapsed horizon, std::vector<Arrival>& arrived, std::vector<Arrival>& lost);
  Elapsed advance(std::span<Cursor> block, Elapsed horizon, std::vector<Arrival>& arrived,
                  std::vector<Arrival>& lost);
  void move_to(Cursor& cursor, Number number) const;
  void dispatch(const Cursor& cursor, Elapsed horizon, std::vector<Arrival>& arrived,
                std::vector<Arrival>& lost);
  void fly(const Arrival& record);
  void land(Elapsed horizon, std::vector<Arrival>& arrived);

  const Fleet& fleet_;
  Elapsed from_;
  Elapsed until_;
  // In order of their phases, so that a step can pass over most blocks of them unseen.
  std::vector<Cursor> cursors_;
  std::vector<Elapsed> block_due_;
  Elapsed next_due_ = forever;
  std::size_t turns_max_;  // Of each cursor, in one step.
  std::size_t given_ = 0;

  // Records delayed by jitter, and duplicates, in slots of time.
  std::deque<std::vector<Arrival>> in_flight_;
  std::int64_t first_slot_ = 0;
  Elapsed next_in_flight_ = forever;
};

}  // namespace freezeframe::bench
