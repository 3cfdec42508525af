// O8. A span that the tier has let go may come back to the nodes, from a replica that was away or
// by a forced recovery. The tier then takes it back from a replica that has all its files.
#pragma once

#include "tier/round.h"

namespace freezeframe::tier {

class ReturnedSpans {
 public:
  // Blocks. It sets the round's `offered`.
  Result<> run(Round& round);

 private:
  // Those of `doubted_` whose files were not all on the disk, as of so many adoptions.
  storage::Spans lacking_;
  storage::Spans doubted_;
  std::uint64_t adoptions_ = 0;
};

}  // namespace freezeframe::tier
