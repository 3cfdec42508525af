// Which planned read-backs were made. One that was not leaves the run's check incomplete, unless a
// fault had taken its replica out and the other two gave those records.
#pragma once

#include <map>
#include <set>

#include "bench/load/scenario.h"

namespace freezeframe::bench {

constexpr unsigned replicas_read_back = 3;

struct MissedReadBacks {
  std::uint64_t unchecked = 0;  // Never asked, or given by no majority.

  // Only one replica of the three did not answer.
  std::uint64_t in_struck_groups = 0;
  std::uint64_t in_calm_groups = 0;
};

class Coverage {
 public:
  // Some milliseconds of one group's records, which each of its replicas is asked for.
  struct Slot {
    Elapsed from{};
    std::size_t group = 0;
    auto operator<=>(const Slot&) const = default;
  };

  enum class Outcome : std::uint8_t { given, withheld, not_asked };

  void on_fault(std::size_t group) { struck_.insert(group); }
  void plan(const Slot& slot) { open_[slot]; }

  // Once for each replica.
  void settle(const Slot& slot, Outcome outcome, Elapsed now);

  // When a majority had given it, if one has.
  std::optional<Elapsed> given_at(const Slot& slot) const { return open_.at(slot).given_at; }

  // The start of the first slot that is not settled.
  std::optional<Elapsed> oldest() const;

  // What is not settled counts as withheld.
  MissedReadBacks missed() const;
  const MissedReadBacks& missed_so_far() const { return missed_; }

 private:
  struct Tally {
    unsigned settled = 0;
    unsigned given = 0;
    bool not_asked = false;
    std::optional<Elapsed> given_at;
  };

  void count(const Slot& slot, const Tally& tally, MissedReadBacks& missed) const;

  std::set<std::size_t> struck_;
  std::map<Slot, Tally> open_;
  MissedReadBacks missed_;
};

}  // namespace freezeframe::bench
