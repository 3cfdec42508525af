// What a computer remembers for its program until it loses power.
#pragma once

#include "node/boot_memory.h"
#include "world/drive.h"

namespace freezeframe::sim {

class Memory final : public BootMemory {
 public:
  explicit Memory(const Drive& drive) : drive_(drive) {}

  Bytes take(GroupId group) override { return std::exchange(notes_[{drive_.boot(), group}], {}); }
  bool put(GroupId group, ByteSpan note) override {
    notes_[{drive_.boot(), group}].assign(note.begin(), note.end());
    return true;
  }

 private:
  const Drive& drive_;
  std::map<std::pair<BootId, GroupId>, Bytes> notes_;
};

}  // namespace freezeframe::sim
