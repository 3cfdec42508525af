// S5. Memory that outlives a node's process but not its machine's boot, and that no copy of the
// data folder includes. It holds one small note for each group. No call waits for a disk.
#pragma once

#include "base/bytes.h"
#include "freezeframe/ids.h"

namespace freezeframe {

class BootMemory {
 public:
  virtual ~BootMemory() = default;

  // Removes the note, and gives it. It is empty if there was none, or if it could not be removed.
  virtual Bytes take(GroupId group) = 0;

  // A crash leaves the old note, the new one or none. False if there was no room, which leaves
  // none.
  virtual bool put(GroupId group, ByteSpan note) = 0;
};

}  // namespace freezeframe
