// How long the writers of each pair have lately been silent without having died.
//
// A takeover stops the group for longer than a short stall of its writer does. So where writers
// come back from silences, a standby waits well past the longest of those, whatever their cause.
// See journal/a-pause-is-no-death.md.
#pragma once

#include "base/fading.h"
#include "base/few.h"
#include "group/state.h"

namespace freezeframe::protocol {

class Pauses {
 public:
  explicit Pauses(const ReplicaState& state) : state_(state) {}

  // The stream's writer has been heard again, after that much silence.
  void note(const Stream& stream, Duration silence);

  // A silence of that slot's writer which is shorter than this is no sign of its death.
  Duration usual_for(Slot slot) const;

 private:
  // Stalls come in bursts, and a host that has had some will have more.
  struct Entry {
    Fading recent{1s};
    Fading lasting{1min};
  };

  const ReplicaState& state_;
  FewByKey<Slot, Entry, 1> slots_;
};

}  // namespace freezeframe::protocol
