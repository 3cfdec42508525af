// O1. Puts a replica's files in the tier, and reads back those that others have put there.
//
// Replicas nearly always write the same files. So the first of the roster uploads, and each of the
// others only what is still lacking after a wait.
#pragma once

#include <map>

#include "tier/round.h"

namespace freezeframe::tier {

// Blocks. Reads an object again, since its receipt may be days old, and returns whether it is
// sound and is the write that the receipt names. If not, the caller uploads the file again.
Result<bool> check_object(Round& round, const GroupObjects::Found& found, const FileRef& file);

// Every call blocks.
class Uploader {
 public:
  // Reads back, uploads what the base has, and commits both.
  Result<> run(Round& round);

  // Whether the file is known to be in the tier, with all that is beneath it.
  bool has_stored(const FileRef& file) const { return stored_.contains(file.name); }
  bool has_stored_beneath(const FileRef& file) const;
  bool has_stored_above(const FileRef& file) const;
  // Uploads this one file now, or mends its object. It is listed at the next `commit`.
  Result<> upload(Round& round, const FileRef& file);
  Result<> commit(Round& round);

 private:
  class Walk;

  WriteId next_write(const Round& round);
  Result<> read_back(Round& round);
  Result<bool> read_back(Round& round, const Manifest::Upload& upload);  // True, unless it fails.
  static bool is_its_turn_to_read(const Round& round, const Manifest::Upload& upload, Uptime since);
  void report(Round& round) const;

  std::map<FileName, FileRef> stored_;  // The topmost.
  std::pair<std::uint64_t, Witness> stored_under_;
  Need returned_;  // As the manifest had it in the last round.
  // Since when files have been seen to wait: for an upload, and for a reading.
  std::map<FileName, Uptime> unlisted_;
  std::map<FileName, Uptime> unread_;
  // When another replica's upload was last seen, and the latest end of any file that is stored.
  Uptime other_uploaded_at_ = long_ago;
  Instant passed_ = beginning_of_time;

  std::uint64_t writes_ = 0;
  std::vector<Manifest::Upload> uploaded_;
  std::vector<Manifest::Upload> finished_;
};

}  // namespace freezeframe::tier
