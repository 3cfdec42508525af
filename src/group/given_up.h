// I8. The replicas that a forced term goes without may have saved records, and given answers, that
// no reporter knows of. So the term marks the instants of those as `lost`, for ever.
#pragma once

#include "group/next_config.h"

namespace freezeframe::protocol {

struct Force {
  bool lacks_quorum = false;  // Otherwise only a split (W4) is settled by force.
  // Every majority of the group has one of the reporters in it, so it has delivered nothing behind
  // their backs since the last of them started.
  bool roster_stands = false;
  bool is_directory = false;
};

// `config` has the term's cuts and bound. Marks the span in it, raises the bound to the span's end,
// and closes the streams that could still add to the span. Returns false if the span cannot be
// marked, and there must then be no term.
bool give_up_the_unknown(Config& config, const Reports& reports, const Amend& trust, Force force);

// E8. Two branches of one life have the same records up to this instant, if each has listed all
// that it has given up.
Instant shared_through(const std::vector<GivenUp>& one, const std::vector<GivenUp>& other);

}  // namespace freezeframe::protocol
