// Many keys, held as runs, each with a place so that a search can tick it off.
#pragma once

#include <optional>

#include "freezeframe/records.h"
#include "wire/key_runs.h"
#include "wire/streak.h"

namespace freezeframe::storage {

inline bool counts_by_one(const Streak& streak) {
  return streak.seqs.step == 1 && streak.seqs.wobble == nullptr;
}

class KeySet {
 public:
  explicit KeySet(KeyRuns runs);

  // The keys of these records, which may be in any order and may repeat.
  static KeySet of(const Records& records);

  const KeyRuns& runs() const { return runs_; }
  std::size_t size() const { return places_.back(); }

  // Below `size`, and rising with the key.
  std::optional<std::size_t> place_of(const Key& key) const;

  // Whether it has a key in [least, greatest].
  bool meets(const Key& least, const Key& greatest) const;

  // Calls `visit(row, place)` for each record whose key it has.
  template <class Visit>
  void match(const Records& records, Visit visit) const {
    for (std::uint32_t row = 0; row < records.size(); ++row) {
      const Key key{records.sensor[row], records.session[row], records.seq[row]};
      if (const std::optional<std::size_t> place = place_of(key)) visit(row, *place);
    }
  }

  // Calls `visit(nth, place, count)` for each stretch of the streak whose keys it has. `hint` makes
  // that quick for streaks in order of sensor. It starts at zero.
  template <class Visit>
  void match(const Streak& streak, std::size_t& hint, Visit visit) const {
    const std::span<const KeyRun> own = runs_of(streak.sensor, hint);
    const std::uint32_t length = counts_by_one(streak) ? streak.count : 1;
    for (std::uint32_t nth = 0; nth < streak.count && !own.empty(); nth += length) {
      const KeyRun held{{streak.sensor, streak.session, streak.seqs[nth]}, length};
      for (auto run = std::ranges::lower_bound(own, held.first, {}, &KeyRun::last);
           run != own.end() && run->first <= held.last(); ++run) {
        const std::uint64_t first = std::max(held.first.seq, run->first.seq);
        visit(nth + (first - held.first.seq),
              places_[&*run - runs_.data()] + (first - run->first.seq),
              std::min(held.last().seq, run->last().seq) - first + 1);
      }
    }
  }

 private:
  std::span<const KeyRun> runs_of(SensorId sensor, std::size_t& hint) const;

  KeyRuns runs_;
  std::vector<std::size_t> places_{0};   // Of each run's first key, and then the size.
  std::vector<SensorId> sensors_;        // Rising.
  std::vector<std::size_t> first_runs_;  // Of each sensor, and then the number of runs.
};

}  // namespace freezeframe::storage
