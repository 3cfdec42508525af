// A writer follows a sensor from its first group. If a group on the way is down, the sensor's
// present group must not wait for it. So the group that the sensor came to has a note of its
// arrival, with all that the note of its move says, and the writer can start from there.
#pragma once

#include <map>

#include "gateway/group_writer.h"

namespace freezeframe::gateway {

class ShortCut {
 public:
  explicit ShortCut(Context& context) : context_(context) {}

  // Asks `to` for such notes of the sensors that are held up in `from`. Call it in each turn for as
  // long as its seal waits for them.
  void seek(const GroupWriter& from, const GroupWriter& to);

  // The group in which they were held up, if this is the answer.
  std::optional<GroupId> on_tails(GroupId to, const Tails& tails);

 private:
  struct Search {
    std::uint64_t request = 0;
    Uptime ask_at = long_ago;
    std::size_t asks = 0;
  };

  Context& context_;
  std::map<std::pair<GroupId, GroupId>, Search> searches_;
};

}  // namespace freezeframe::gateway
