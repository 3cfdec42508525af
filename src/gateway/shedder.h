// Keeps a stuck group from filling the buffer. A device cannot be pushed back for one group alone,
// so the new frames of a group that has filled its share are given up, and counted as lost (P11).
#pragma once

#include <boost/container/flat_set.hpp>

#include "gateway/group_writer.h"

namespace freezeframe::gateway {

class Shedder {
 public:
  struct Loss {
    std::uint64_t frames = 0;
    GatewayStatus::Span span;  // Of their arrivals.
  };

  explicit Shedder(Context& context) : context_(context) {}

  // Decides which groups have no room. `groups` is how many of the writers have sensors.
  void review(const std::map<GroupId, GroupWriter>& writers, std::size_t groups);

  bool sheds_any() const { return !full_.empty(); }
  bool sheds(GroupId group, const Offer& frame) const {
    return full_.contains(group) && (frame.ticket & kept_frame_bit) == 0;
  }
  void shed(std::span<const Offer> frames);

  // What has been shed since the last call.
  std::optional<Loss> take_untold() { return std::exchange(untold_, {}); }

 private:
  Context& context_;
  boost::container::flat_set<GroupId> full_;
  std::optional<Loss> untold_;
};

}  // namespace freezeframe::gateway
