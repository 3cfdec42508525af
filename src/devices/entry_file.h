// A run's file that only grows, by entries that each follow their checksum and size.
#pragma once

#include <functional>

#include "devices/run_disk.h"
#include "gateway/spool/marker.h"

namespace freezeframe::devices {

class EntryFile {
 public:
  // It is made at its first write.
  EntryFile(Disk& disk, std::string_view kind) : disk_(&disk), kind_(kind) {}

  // Reads a file that an ended run left. `take` is given each entry, and answers when the first of
  // its records arrived; or nothing, if it makes no sense.
  using Take = std::function<std::optional<Instant>(ByteSpan entry)>;
  static Result<EntryFile> take_up(Disk& disk, const std::string& name, Now now, const Take& take);

  // Whether that reading had to end early.
  bool damaged() const { return damaged_; }

  // By the clock that showed `now`.
  void add(ByteSpan entry, Instant first_arrival, Now now);

  // Writes and syncs what has been added. What a failure leaves is tried again in the next call.
  Result<> write();

  // A sync has failed, which may have undone writes.
  bool torn() const { return torn_; }
  std::uint64_t size() const { return written_ + unwritten_.size(); }

  // Adds it, unless nothing of it is synced.
  void list_in(gateway::Statement& statement, Now now) const;
  Instant heard_after(Now now) const;

  void remove();

 private:
  void note_arrival(Instant arrival, Now now);

  Disk* disk_;
  std::string_view kind_;  // How its name ends.
  std::string name_;
  std::shared_ptr<File> file_;  // Once its name is durable.
  Bytes unwritten_;
  std::uint64_t written_ = 0;
  std::uint64_t synced_ = 0;
  Now first_arrival_{end_of_time, never};  // By both clocks, in case one is moved.
  bool torn_ = false;
  bool damaged_ = false;
};

}  // namespace freezeframe::devices
