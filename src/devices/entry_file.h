// A run's file that only grows, by entries that each follow their checksum and size.
#pragma once

#include <functional>

#include "devices/run_file.h"
#include "gateway/spool/marker.h"

namespace freezeframe::devices {

class EntryFile {
 public:
  // It is made at its first write.
  EntryFile(std::filesystem::path folder, std::string_view extension)
      : folder_(std::move(folder)), extension_(extension) {}

  // One that an ended run left, unless it is in use or cannot be read. `take` is given each entry,
  // and answers when the first of its records arrived; or nothing, if it makes no sense.
  using Take = std::function<std::optional<Instant>(ByteSpan entry)>;
  static std::optional<EntryFile> take_up(const std::filesystem::path& path, Now now,
                                          const Take& take);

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

  void remove() { file_.remove(); }

 private:
  void note_arrival(Instant arrival, Now now);

  std::filesystem::path folder_;
  std::string_view extension_;
  RunFile file_;
  Bytes unwritten_;
  std::uint64_t written_ = 0;
  std::uint64_t synced_ = 0;
  Now first_arrival_{end_of_time, never};  // By both clocks, in case one is moved.
  bool torn_ = false;
  bool damaged_ = false;
};

}  // namespace freezeframe::devices
