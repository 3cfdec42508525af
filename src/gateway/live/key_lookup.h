// Looks up the keys of waiting records that may have verdicts already, and answers those that do.
#pragma once

#include "gateway/late/lookup.h"

namespace freezeframe::gateway {

class KeyLookup {
 public:
  // With `times_are_fixed`, a key is sought only at its record's time.
  KeyLookup(GroupState& group, bool times_are_fixed)
      : group_(group), lookup_(group), times_are_fixed_(times_are_fixed) {}

  // `any` if some line waits for a look-up.
  Uptime on_turn(bool any);
  void on_message(GroupId from, const KeyMessage& message);

  // A stream has closed, or a sensor has left, so what was asked must be again.
  void restart();

  bool idle() const { return lookup_.idle(); }

 private:
  void start_lookup();

  GroupState& group_;
  Lookup lookup_;
  const bool times_are_fixed_;
};

}  // namespace freezeframe::gateway
