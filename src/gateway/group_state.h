// What a gateway has for one group. The parts that a record passes work on this, and know nothing
// of those that come after them.
#pragma once

#include "gateway/door/backlog.h"
#include "gateway/late/side_stream.h"
#include "gateway/live/claims.h"
#include "gateway/live/main_stream.h"

namespace freezeframe::gateway {

// A script's record that is older than this when it comes is no near miss.
inline Duration recent_age_max(const Context& context, Duration lateness) {
  return lateness + context.limits.correction_max + 1s;
}

struct GroupState {
  // A script may come in a flood, and every picture waits for the seal that is behind that.
  static constexpr std::size_t script_bytes_max = 1 << 20;

  GroupState(Context& shared, GroupId group)
      : context(shared),
        id(group),
        sensors(shared),
        backlog(shared, group, sensors),
        stream(shared, group),
        drafts(shared, group, true),
        waiting(shared, sensors, drafts),
        claims(shared, group, sensors, waiting),
        late(shared, group),
        rejections(shared, sensors),
        side(shared, group, rejections) {}
  GroupState(const GroupState&) = delete;
  GroupState& operator=(const GroupState&) = delete;

  // Whether no stamp is left for a timed record with this base time (P7).
  bool is_late(std::uint32_t index, std::uint32_t flags, Instant base) const {
    return base <= std::max(drafts.seal(), sensors[index].arrived_after) && !is_untimed(flags);
  }

  // Whether a record with this base time surely has no verdict. Another gateway may have logged one
  // from before its sensor's move in the group that it left, where no entry here would yield to it.
  // And a tail shows nothing of what the side stream had yet to deliver.
  bool is_new(std::uint32_t index, const Offer& offer, Instant base) const {
    return sensors.is_new(index, offer.key) &&
           (base > std::max(sensors[index].arrived_after, side.unlisted_through()) ||
            is_untimed(offer.flags));
  }

  // Whether this base time is too far past the clock, as it was last read.
  bool is_ahead(std::uint32_t flags, Instant base) const {
    return context.is_ahead(flags, base, context.clock);
  }

  // P11. What a gateway with a spool has heard cannot be offered again. So while another writer has
  // the sensor, the record is logged unless that one has its key. An untimed one is refused until
  // it is in the spool, since its caller can still be told to send it again.
  bool logs_when_denied(std::uint32_t flags, const Arrival& arrival) const {
    return context.spool != nullptr && !claims.stopped() &&
           (!is_untimed(flags) || (arrival.unspooled == never && !context.policy.shares_slot));
  }

  std::size_t bytes_sent() const { return drafts.unacked_bytes() - drafts.open().bytes(); }

  // Whether no more should be judged until some batches are acked. That never holds for what a
  // gateway is hearing now. A backlog is safe where it is, and need not pass through the spool
  // again.
  bool is_saturated() const {
    const std::size_t bytes = bytes_sent();
    if (context.dataset->archive) return bytes >= context.setup.options.buffer_bytes;
    if (context.policy.has_callers) {
      // P12. Late records fill only half, so that no backlog of them builds up and holds the seal.
      // P10. One that an outage has left does, while the caller hands on what it has kept.
      const bool passes_late = !late.empty() && (backlog.empty() || !had_recent);
      // P12. On a narrow link, far less than that is as long a wait.
      const bool fills_link =
          late.empty() && stream.writer() != nullptr &&
          bytes >= std::max(2 * stream.writer()->window().bytes(), script_bytes_max / 8);
      return fills_link || bytes >= (passes_late ? 2 : 1) * script_bytes_max ||
             drafts.any_shelved();
    }
    return !backlog.empty() && stream.writer() != nullptr &&
           stream.writer()->window().waiting_bytes() > window_bytes_of(context) / 2;
  }

  Context& context;
  const GroupId id;

  // What a script has offered here. The frontier waits for it unless that shows there is no need.
  bool had_recent = false;
  bool had_old = false;
  bool had_untimed = false;
  // P10. Those with a rate that have given nothing may be about to give a time, so `had_untimed` is
  // false until there are none. One with no rate may be a result that is seldom written.
  std::set<SensorId> unheard;

  SealHolds holds;  // On this stream alone.
  Sensors sensors;
  Backlog backlog;

  MainStream stream;
  Outbox drafts;
  Waiting waiting;
  Claims claims;

  ParcelQueue late;
  // Covers the base times of its own late records that wait for the frontier. No record of such a
  // time may be logged before them, since it may be a retry.
  struct {
    Instant least = end_of_time;
    Instant greatest = beginning_of_time;

    bool empty() const { return least > greatest; }
    bool has(Instant base) const { return least <= base && base <= greatest; }
  } put_off;
  PendingRejections rejections;
  SideStream side;
};

}  // namespace freezeframe::gateway
