// What is said beside a summary that used rollups of release 0.7.0. Those left out every value of a
// record that had one bad quality word.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

struct RollupNotice {
  std::optional<std::vector<std::string>> sensors;  // Empty if they could not be found out.
  Error why_not;

  // A sentence for people. Empty if there is nothing to say.
  std::string text() const;
};

// It never fails: the answer matters more. It asks the cluster nothing unless the span starts past
// the retention, in a dataset that has rollups and quality words.
RollupNotice find_rollup_notice(Reader& reader, Instant from, Instant to,
                                const ReadOptions& options);

}  // namespace freezeframe
