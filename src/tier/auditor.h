// Looks for damage among the objects of a replica's files.
#pragma once

#include "tier/round.h"
#include "tier/tier_files.h"
#include "tier/uploader.h"

namespace freezeframe::tier {

class Auditor {
 public:
  // Blocks. It checks a suspect, and now and then the next file.
  Result<> run(Round& round, Uploader& uploader, const std::shared_ptr<TierFiles>& files);

 private:
  std::vector<FileRef> next_files(const Round& round, const std::shared_ptr<TierFiles>& files);
  Result<> check(Round& round, const FileRef& file);

  Uptime due_ = long_ago;
  Instant checked_through_ = beginning_of_time;
  Instant rollups_checked_through_ = beginning_of_time;
  std::size_t turn_ = 0;
  std::map<FileName, std::string> findings_;  // Of the suspects.
};

}  // namespace freezeframe::tier
