#include "bench/faults/fault_plan.h"

#include <algorithm>
#include <numeric>

#include "bench/load/random.h"

namespace freezeframe::bench {
namespace {

constexpr std::uint32_t roster_size = 3;

// How long after its fault ends a replica is taken to be still catching up.
constexpr Duration disk_recovery = 5s;

bool harms_disk(Fault fault) {
  return (fault >= Fault::wipe && fault <= Fault::disk_full) || fault == Fault::replace;
}

class Planner {
 public:
  Planner(const Scenario& scenario, std::uint32_t gateways)
      : scenario_(scenario),
        dice_(scenario.seed, Purpose::faults),
        groups_(scenario.cluster.groups),
        gateways_(gateways) {}

  Strike draw(const Occurrence& when) {
    const Event& event = scenario_.events[when.event];
    Strike strike{when};
    if (event.target == Target::gateway) strike.gateways = some_of(gateways_, event.count);
    if (event.target == Target::all && !harms_disk(event.fault)) {
      strike.gateways = some_of(gateways_, gateways_);
    }
    if (event.target == Target::collector) {
      strike.collectors = some_of(scenario_.cluster.collectors.value_or(0), event.count);
    }
    strike.seats = draw_seats(event, when.from);
    for (const Seat& seat : strike.seats) note(seat, event, when);
    return strike;
  }

 private:
  struct GroupState {
    Elapsed busy_until{};
    Elapsed disk_faulty_until{};
    std::uint32_t faulty_disk = 0;
    Elapsed dead_until{};
    std::uint32_t dead = 0;
  };

  std::vector<std::uint32_t> some_of(std::size_t all, std::size_t count) {
    std::vector<std::uint32_t> drawn(all);
    std::iota(drawn.begin(), drawn.end(), 0);
    dice_.shuffle(drawn);
    drawn.resize(std::min(all, count));
    return drawn;
  }

  std::vector<std::uint32_t> calmest_groups(std::size_t count, Elapsed now) {
    std::vector<std::uint32_t> groups = some_of(groups_.size(), groups_.size());
    std::ranges::stable_sort(groups, {}, [&](std::uint32_t group) {
      return std::pair(groups_[group].busy_until > now, groups_[group].disk_faulty_until > now);
    });
    groups.resize(std::min(groups.size(), count));
    return groups;
  }

  // Moves a disk fault onto the replica that has one already, if there is such a replica.
  Seat spare_the_majority(Seat seat, const Event& event, Elapsed now) const {
    const GroupState& group = groups_[seat.group];
    if (harms_disk(event.fault) && group.disk_faulty_until > now) seat.position = group.faulty_disk;
    return seat;
  }

  std::vector<Seat> draw_seats(const Event& event, Elapsed now) {
    std::vector<Seat> seats;
    const std::vector<std::uint32_t> positions = some_of(roster_size, roster_size);
    if (event.target == Target::replica) {
      for (const std::uint32_t group : calmest_groups(event.count, now)) {
        const auto position = static_cast<std::uint32_t>(dice_.below(roster_size));
        seats.push_back(spare_the_majority({group, position}, event, now));
      }
    } else if (event.target == Target::group) {
      const Seat first = spare_the_majority({calmest_groups(1, now)[0], positions[0]}, event, now);
      for (std::uint32_t next = 0; next < event.count; ++next) {
        seats.push_back({first.group, (first.position + next) % roster_size});
      }
    } else if (event.target == Target::survivor) {
      const auto group = std::ranges::max_element(groups_, {}, &GroupState::dead_until);
      const std::uint32_t position = positions[positions[0] == group->dead ? 1 : 0];
      const auto place = static_cast<std::uint32_t>(group - groups_.begin());
      seats.push_back(spare_the_majority({place, position}, event, now));
    } else if (event.target == Target::rack) {
      for (std::uint32_t group = 0; group < groups_.size(); ++group) {
        seats.push_back(spare_the_majority({group, positions[0]}, event, now));
      }
    } else if (event.target == Target::all) {
      for (std::uint32_t seat = 0; seat < groups_.size() * roster_size; ++seat) {
        seats.push_back({seat / roster_size, seat % roster_size});
      }
    }
    return seats;
  }

  void note(const Seat& seat, const Event& event, const Occurrence& when) {
    GroupState& group = groups_[seat.group];
    const Elapsed until = event.fault == Fault::replace ? when.from + disk_recovery : when.until;
    group.busy_until = std::max(group.busy_until, until);
    if (event.fault == Fault::kill && until > group.dead_until)
      std::tie(group.dead_until, group.dead) = std::pair(until, seat.position);
    if (!harms_disk(event.fault)) return;
    group.disk_faulty_until = std::max(group.disk_faulty_until, until + disk_recovery);
    group.faulty_disk = seat.position;
  }

  const Scenario& scenario_;
  Dice dice_;
  std::vector<GroupState> groups_;
  std::uint32_t gateways_;
};

}  // namespace

std::vector<Strike> plan_faults(const Scenario& scenario, std::uint32_t gateways) {
  Planner planner(scenario, gateways);
  std::vector<Strike> strikes;
  for (const Occurrence& when : scenario.occurrences()) strikes.push_back(planner.draw(when));
  return strikes;
}

}  // namespace freezeframe::bench
