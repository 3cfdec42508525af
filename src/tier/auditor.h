// Looks for damage among the objects of a replica's files. It reads them all back, in passes.
#pragma once

#include "tier/round.h"
#include "tier/tier_files.h"
#include "tier/uploader.h"

namespace freezeframe::tier {

// How far a pass has got. It goes back in time, so that it ends however fast files are added.
// Stored as it is.
struct AuditPlace {
  Instant blocks_from = end_of_time;
  Instant rollups_from = end_of_time;
  // The late log goes by when a file's last entry was logged, and then by name.
  FileName late_name{UINT64_MAX};
  Instant late_logged = end_of_time;
  std::uint64_t passes = 0;  // Before this one.

  bool operator==(const AuditPlace&) const = default;
};

class Auditor {
 public:
  explicit Auditor(AuditPlace place = {}) : place_(place) {}

  // Blocks. It checks the files that are due, and the suspects.
  Result<> run(Round& round, Uploader& uploader, const std::shared_ptr<TierFiles>& files);

  const AuditPlace& place() const { return place_; }

 private:
  Result<> go_on(Round& round, Uploader& uploader, const std::shared_ptr<TierFiles>& files);
  std::vector<FileRef> next_files(const Round& round, const std::shared_ptr<TierFiles>& files);
  bool is_own_share(const Round& round, const FileRef& file) const;
  Result<> check_suspects(Round& round);
  Result<> check(Round& round, const FileRef& file);

  AuditPlace place_;
  Uptime due_ = long_ago;
  Uptime suspect_due_ = long_ago;
  std::size_t turn_ = 0;
  std::map<FileName, std::string> findings_;  // Of the suspects.
};

}  // namespace freezeframe::tier
