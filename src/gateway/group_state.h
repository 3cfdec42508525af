// What a gateway has for one group. The parts that a record passes work on this, and know nothing
// of those that come after them.
#pragma once

#include "gateway/door/backlog.h"
#include "gateway/late/side_stream.h"
#include "gateway/live/claims.h"
#include "gateway/live/main_stream.h"

namespace freezeframe::gateway {

struct GroupState {
  GroupState(Context& shared, GroupId group)
      : context(shared),
        id(group),
        archive(shared.dataset->archive),
        sensors(shared),
        backlog(shared, group, sensors),
        stream(shared, group),
        drafts(shared),
        waiting(shared, sensors, drafts),
        claims(shared, group, sensors, waiting),
        late(shared, group),
        side(shared, group) {}
  GroupState(const GroupState&) = delete;
  GroupState& operator=(const GroupState&) = delete;

  // Whether no stamp is left for a timed record with this base time (P7).
  bool is_late(std::uint32_t index, std::uint32_t flags, Instant base) const {
    return base <= std::max(drafts.seal(), sensors[index].arrived_after) && !is_untimed(flags);
  }

  // Whether the door's memory shows that the key has no verdict. It does not show what the other
  // of a pair has logged, which matters only if this gateway would not call the record late too.
  bool is_new(std::uint32_t index, const Offer& offer) const {
    return sensors.is_new(index, offer.key) &&
           (!is_untimed(offer.flags) || !context.setup.options.standby ||
            sensors.fits(index, offer.key, drafts.seal()));
  }

  Context& context;
  const GroupId id;
  const bool archive;

  Sensors sensors;
  Backlog backlog;

  MainStream stream;
  Drafts drafts;
  Waiting waiting;
  Claims claims;

  ParcelQueue late;
  SideStream side;
};

}  // namespace freezeframe::gateway
