// The entries that one replica of the directory knows to be delivered, in order, in memory.
#pragma once

#include "group/standing.h"
#include "log/store.h"
#include "wire/directory_messages.h"

namespace freezeframe::directory {

// The group has one slot, so its streams follow one another, and their batches are in one order.
// Entries stay as they are stored, so many are packed.
class EntryLog {
 public:
  EntryLog(Standing& replica, Store& store) : replica_(replica), store_(store) {}

  // Reads what the replica has delivered since. Returns when to call again at the latest.
  Uptime follow(Now now);

  // Takes a delivered batch if it is the next, and ignores it if not.
  void take(const Batch& batch);

  // It has every entry of the streams before this one.
  StreamId stream() const { return stream_; }

  const std::vector<SharedBytes>& entries() const { return entries_; }

  // The entries that follow `after`, as many as make one message.
  std::vector<SharedBytes> page(std::uint64_t after) const;
  const std::vector<SharedBytes>& plain_page(std::uint64_t after);

  // It rises whenever a forced recovery has taken entries away.
  std::uint64_t restarts() const { return restarts_; }

  std::optional<std::uint64_t> checksum_of(std::uint64_t number) const;  // From 1.

 private:
  Standing& replica_;
  Store& store_;
  std::vector<SharedBytes> entries_;
  std::vector<std::uint64_t> checksums_;  // Each poll of each client needs two.
  // After an edit, every gateway asks for the same page.
  std::optional<std::uint64_t> plain_after_;
  std::vector<SharedBytes> plain_page_;
  std::uint64_t restarts_ = 0;
  StreamId stream_{1};
  std::uint64_t taken_ = 0;  // Batches of that stream.
  bool reading_ = false;
  Uptime read_at_ = long_ago;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // A read may outlive this object.
};

}  // namespace freezeframe::directory
