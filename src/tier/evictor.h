// O2. Makes a replica's disk hold just its local retention: deletes the older files that are in the
// tier, and brings back any newer ones that it lacks.
#pragma once

#include "tier/uploader.h"

namespace freezeframe::tier {

class Evictor {
 public:
  // Blocks. The uploader takes any file whose object turns out to be unsound.
  Result<> run(Round& round, Uploader& uploader);
  // Only reports what is on the disk, without a call to the tier.
  void survey(Round& round, Uploader& uploader);

 private:
  class Walk;

  void drop_what_is_outdated(const Round& round);

  // The topmost files that are on the disk with all beneath them, and how many bytes that is.
  std::map<FileName, std::uint64_t> local_;
  std::optional<std::uint64_t> adoptions_;
  // On the disk beneath an evicted index, where a repair has put them.
  std::vector<FileRef> strays_;
  bool knows_strays_ = false;
};

}  // namespace freezeframe::tier
