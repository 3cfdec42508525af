// The records that reach one gateway, as they arrive.
#pragma once

#include <array>
#include <functional>
#include <utility>

#include "bench/load/fleet.h"

namespace freezeframe::bench {

struct Arrival {
  SensorIndex sensor = 0;
  Number number = 0;
  std::uint64_t draw = 0;
  Elapsed taken{};
  Elapsed arrival{};
  std::uint32_t cohort = 0;  // In `Feed::cohorts`.
  std::uint32_t hops = 0;  // One or none. A bool would leave padding, which triples a copy's cost.
};

class Feed {
 public:
  // Few enough that they, and the offers made of them, stay in the nearest cache.
  static constexpr std::size_t arrivals_at_once = 128;

  using Listener = std::function<void(std::span<const Arrival>)>;

  // Gives the records that arrive from `from` on, of those taken before `until`.
  Feed(const Fleet& fleet, std::span<const SensorIndex> sensors, Elapsed from, Elapsed until);
  Feed(const Feed&) = delete;
  Feed& operator=(const Feed&) = delete;

  // When the next record arrives at the earliest, or `forever` after the last. All that arrive
  // before then have been given.
  Elapsed next() const { return std::min(next_due_, next_in_flight_); }

  // Gives what has arrived by `now` or, after a pause, the first few thousand of that.
  void take(Elapsed now, const Listener& listener);

  std::span<const Cohort* const> cohorts() const { return cohorts_; }

  // Those found since the last call that never will arrive.
  std::vector<Arrival> take_lost() { return std::exchange(lost_, {}); }

 private:
  // Some sensors of one cohort whose records set out together, the soonest first. Its next record
  // is a hop of one of them, or else a regular one of each.
  struct Cursor {
    Elapsed due;  // The earliest that it can arrive.
    Elapsed taken;
    std::uint32_t first;     // In `members_`.
    Number regulars;         // How many each has taken.
    std::uint32_t next_hop;  // In `hops_`, the top of a heap with each sensor's next.
    std::uint16_t sensors;
    std::uint16_t cohort;
    bool in_step;
  };

  // All that a sensor's departures need of it, in half a line of the cache.
  struct Member {
    std::uint64_t seed;
    Duration delay;
    double phase;
    SensorIndex sensor;
    Number hops_taken;
  };

  // A hop, and its sensor's place in `members_`.
  struct NextHop {
    Elapsed taken = forever;
    std::uint32_t member = 0;
    Number number = 0;

    auto operator<=>(const NextHop&) const = default;
  };

  // A vector would clear each entry before it is written.
  struct Slot {
    std::vector<Arrival> records;
    Arrival* end = nullptr;
    Arrival* room_end = nullptr;

    bool empty() const { return end == records.data(); }
    void add(const Arrival& record);
    void grow();
  };

  const Cohort& cohort(std::uint32_t index) const { return *cohorts_[index]; }
  std::span<Member> members_of(const Cursor& cursor) {
    return std::span(members_).subspan(cursor.first, cursor.sensors);
  }
  void start(Cursor& cursor);
  Duration rounding_of(const Cursor& cursor) const;
  void step();
  void send_due();
  Elapsed advance(std::span<Cursor> block);
  NextHop next_hop_of(std::uint32_t member) const;
  void send_hop(const Cursor& cursor);
  void aim(Cursor& cursor, const SimulatedSensor& sensor) const;
  void send_next(Cursor& cursor, const SimulatedSensor& first);
  void send_in_step(Cursor cursor);
  template <class Taken>
  void depart(const Cursor& cursor, Taken taken_by);
  void send_with_care(SensorIndex index, Number number, Elapsed taken, std::uint32_t cohort,
                      bool is_hop);
  std::size_t slot_at(Elapsed time) const;
  void land(Elapsed through);
  void hand_over();

  const Fleet& fleet_;
  Elapsed from_;
  Elapsed until_;
  std::vector<const Cohort*> cohorts_;
  std::vector<Member> members_;
  // By cohort and then by phase, so that a step can pass over most blocks of them unseen.
  std::vector<Cursor> cursors_;
  std::vector<Elapsed> block_due_;
  Elapsed next_due_ = forever;
  std::size_t turns_max_;  // Of each cursor, in one step.

  // Each cursor's in order of time, and then one that never comes.
  std::vector<NextHop> hops_{1};

  // Records that are on their way, in a ring of slots of time. A slot may also hold
  // some for a later time round.
  std::vector<Slot> in_flight_;
  std::size_t slot_mask_ = in_flight_.size() - 1;
  Elapsed next_in_flight_ = forever;  // Or sooner.

  const Listener* listener_ = nullptr;
  Elapsed horizon_{};  // Of this step.
  std::array<Arrival, arrivals_at_once> arrived_;
  std::size_t arrived_count_ = 0;
  std::size_t given_ = 0;
  std::vector<Arrival> lost_;
};

}  // namespace freezeframe::bench
