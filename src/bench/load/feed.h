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
  Elapsed taken{};
  Elapsed arrival{};
  std::uint32_t cohort = 0;  // See `Feed::cohort`.
  std::uint32_t hops = 0;  // One or none. A bool would leave padding, which triples a copy's cost.
};

class Feed {
 public:
  // Few enough that they, and the offers made of them, stay in the nearest cache.
  static constexpr std::size_t arrivals_at_once = 128;

  using Listener = std::function<void(std::span<const Arrival>)>;

  // Gives the records that arrive from `from` on, of those taken before `until`.
  Feed(const Fleet& fleet, std::span<const SensorIndex> sensors, Elapsed from, Elapsed until);

  // When the next record arrives at the earliest, or `forever` after the last. All that arrive
  // before then have been given.
  Elapsed next() const { return std::min(next_due_, next_in_flight_); }

  // Gives what has arrived by `now` or, after a pause, the first few thousand of that.
  void take(Elapsed now, const Listener& listener);

  const Cohort& cohort(std::uint32_t index) const { return *cohorts_[index]; }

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

  // Records of one cohort that have been taken, and whose paths are yet to be drawn, all together.
  struct Departures {
    template <class T>
    using Column = std::array<T, arrivals_at_once>;

    std::size_t count = 0;
    std::uint32_t cohort = 0;
    Column<std::uint64_t> sensor, number, hops, has_mishap;
    Column<Elapsed::rep> taken, arrival;
  };

  Elapsed draw_paths(Departures& departures) const;
  std::span<const SensorIndex> members_of(const Cursor& cursor) const {
    return std::span(members_).subspan(cursor.first, cursor.sensors);
  }
  void start(Cursor& cursor);
  Duration rounding_of(const Cursor& cursor) const;
  void step();
  void send_due();
  Elapsed advance(std::span<Cursor> block);
  Arrival next_hop_of(SensorIndex sensor, std::uint32_t cohort) const;
  void send_hop(const Cursor& cursor);
  void aim(Cursor& cursor, const SimulatedSensor& sensor) const;
  void send_next(Cursor& cursor, const SimulatedSensor& first);
  void send_in_step(Cursor cursor);
  void depart(std::span<const SensorIndex> sensors, const Arrival& each, bool adds_hops);
  void send_departures();
  void send_with_care(Arrival record, bool has_mishap);
  void fly(const Arrival& record);
  std::size_t slot_at(Elapsed time) const;
  void land(Elapsed through);
  void hand_over();

  const Fleet& fleet_;
  Elapsed from_;
  Elapsed until_;
  std::vector<const Cohort*> cohorts_;
  std::vector<SensorIndex> members_;
  // By cohort and then by phase, so that a step can pass over most blocks of them unseen.
  std::vector<Cursor> cursors_;
  std::vector<Elapsed> block_due_;
  Elapsed next_due_ = forever;
  std::size_t turns_max_;  // Of each cursor, in one step.

  // Each cursor's in order of time, and then one that never comes.
  std::vector<Arrival> hops_;
  std::vector<Number> hops_taken_;  // For each sensor of the fleet.

  // Records that are on their way, in a ring of slots of time. A slot may also hold
  // some for a later time round.
  std::vector<std::vector<Arrival>> in_flight_;
  std::size_t slot_mask_ = in_flight_.size() - 1;
  Elapsed next_in_flight_ = forever;  // Or sooner.

  const Listener* listener_ = nullptr;
  Elapsed horizon_{};  // Of this step.
  Departures departures_{};
  std::array<Arrival, arrivals_at_once> arrived_;
  std::size_t arrived_count_ = 0;
  std::size_t given_ = 0;
  std::vector<Arrival> lost_;
};

}  // namespace freezeframe::bench
