// Many keys, held as runs, each with a place so that a search can tick it off.
#pragma once

#include <optional>

#include "freezeframe/records.h"
#include "wire/key_runs.h"

namespace freezeframe::storage {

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

 private:
  KeyRuns runs_;
  std::vector<std::size_t> places_{0};   // Of each run's first key, and then the size.
  std::vector<SensorId> sensors_;        // Rising.
  std::vector<std::size_t> first_runs_;  // Of each sensor, and then the number of runs.
};

}  // namespace freezeframe::storage
