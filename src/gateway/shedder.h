// Keeps a stuck group from filling the buffer. A device cannot be pushed back for one group alone,
// so the new frames of a group that has filled its share are given up, and counted as lost (P11).
#pragma once

#include <boost/container/flat_map.hpp>

#include "gateway/group_writer.h"

namespace freezeframe::gateway {

class Shedder {
 public:
  struct Loss {
    std::uint64_t frames = 0;
    GatewayStatus::Span span;  // Of their times and arrivals.
  };

  explicit Shedder(Context& context) : context_(context) {}

  // Decides which groups have no room. `groups` is how many of the writers have sensors.
  void review(const std::map<GroupId, GroupWriter>& writers, std::size_t groups);

  // What those have beyond their shares: frames that their sources had kept, which are not shed.
  // The sources have a limit for these, so they must take no room from the other groups.
  std::size_t excess(const std::map<GroupId, GroupWriter>& writers, bool with_standby) const;

  bool sheds_any() const { return !full_.empty(); }
  bool sheds(GroupId group, const Offer& frame) const {
    return full_.contains(group) && (frame.ticket & kept_frame_bit) == 0;
  }
  void shed(std::span<const Offer> frames);

  // What has been shed since the last call.
  std::optional<Loss> take_untold() { return std::exchange(untold_, {}); }

 private:
  Context& context_;
  boost::container::flat_map<GroupId, std::size_t> full_;  // With what fills its share.
  std::optional<Loss> untold_;
};

}  // namespace freezeframe::gateway
