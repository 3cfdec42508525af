#include "gateway/door/door.h"

#include <boost/range/adaptor/reversed.hpp>

#include "base/check.h"
#include "gateway/door/repeated_time.h"

namespace freezeframe::gateway {
namespace {

// A live batch carries this much that it does not save: some hundreds of records, or a few
// microseconds. A trickle of late records then needs no batch of its own, and no successor can save
// one of them, whatever its correction.
constexpr std::size_t unsaved_bytes_max = 32 << 10;

constexpr Duration repeats_remembered = 60s;

}  // namespace

Instant Door::observe_unusual(std::uint32_t index, Offer& offer) {
  offer.flags &= ~(flag::corrected | flag::lifted | (own_flags & ~came_in_another_boot));
  if (is_untimed(offer.flags)) {
    if (!context_.dates_untimed()) return context_.clock;
    const Uptime came = context_.came(offer);
    if (!context_.clock_confirmed) {
      set_came(offer, came);
      offer.flags |= unjudged;
    }
    offer.time = SensorTime{context_.clock_at(came).time_since_epoch()};
    return instant_of(offer.time);
  }
  if ((offer.flags & flag::leap_second) == 0)
    return group_.sensors.observe(index, offer, offer.flags);
  group_.sensors.clock(index).on_leap_marked(context_.clock);
  return end_of_leap_second(instant_of(offer.time));
}

bool Door::turn_away(std::uint32_t index, const Offer& offer, Instant base,
                     const Arrival& arrival) {
  Sensors& sensors = group_.sensors;
  if (group_.claims.is_denied(index)) {
    if (group_.logs_when_denied(offer.flags, arrival)) {
      group_.late.add(offer, base, sensors.hot(index).layout, arrival);
    } else {
      sensors.refuse(index, offer);
    }
    return true;
  }
  if (!sensors.is_ready(index)) return false;
  const bool late = group_.is_late(index, offer.flags, base);
  const bool is_new = group_.is_new(index, offer, base);
  if (is_new && !late) return false;
  if (is_new ? reject_at_once(index, offer, base, arrival)
             : is_owed_a_verdict(arrival.origin) && repeat_at_once(index, offer, base, arrival)) {
    group_.drafts.open().include(arrival);
    return true;
  }
  // Its key may yet prove to be new, or to stand for another of a device's frames.
  if (!late && (sensors.fits(index, offer.key, group_.drafts.seal()) ||
                (context_.setup.options.session_of && (offer.flags & came_early) == 0 &&
                 base > sensors.latest_stamp(index)))) {
    return false;
  }
  RARE_PATH("gateway: a record takes the late lane");
  Hot& hot = sensors.hot(index);
  group_.late.add(hot.run, offer, base, hot.layout, arrival);
  return true;
}

bool Door::has_room() const {
  return group_.drafts.open().unsaved_bytes() < unsaved_bytes_max && !group_.rejections.full();
}

// The late lane may have an earlier record with this key. A script's is short. A gateway's may be
// long, so there a record passes it if its time is later than any in it.
bool Door::may_follow_a_first_attempt(Instant base, const Arrival& arrival) const {
  if (group_.put_off.has(base)) return true;
  if (group_.late.empty() || !context_.policy.has_side_streams) return !group_.late.empty();
  // A source that is far behind may have seconds of them, and every picture waits until it is read.
  if (context_.drained < context_.clock - context_.dataset->max_skew) return true;
  if (arrival.latest < group_.late.front().arrival.earliest) return false;
  for (const Parcel& parcel : boost::adaptors::reverse(group_.late.parcels())) {
    if (context_.greatest_base_of(parcel) >= base) return true;
    if (context_.clock_at(parcel.arrival.latest) + context_.dataset->max_skew < base) break;
  }
  return false;
}

// A sensor whose clock or path is slow is late every time, so its window follows that too.
bool Door::reject_at_once(std::uint32_t index, const Offer& offer, Instant base,
                          const Arrival& arrival) {
  Sensors& sensors = group_.sensors;
  sensors.check_rising(index, offer.key, base);
  if (!has_room() || may_follow_a_first_attempt(base, arrival)) return false;
  Hot& hot = sensors.hot(index);
  if (!hot.window.reject(offer.key)) {
    sensors.pass(index, offer.key);
    if (!hot.window.is_saving() && group_.waiting.line_of(index) == nullptr) {
      sensors.open_window(index, group_.drafts.seal());
    }
  }
  group_.drafts.open().reject(offer, base, verdict_when_late(offer.flags), hot.layout, hot.latest);
  group_.waiting.stir(index);  // That may have been the record that it lacked.
  return true;
}

bool Door::repeat_at_once(std::uint32_t index, const Offer& offer, Instant base,
                          const Arrival& arrival) {
  repeated_at_ = context_.now.steady;
  group_.drafts.on_repeat(context_.clock - std::clamp(base, context_.clock - 1h, context_.clock));
  const Hot& hot = group_.sensors.hot(index);
  const auto first = has_room() ? group_.drafts.find(hot.latest, offer.key) : std::nullopt;
  // Only what the group has may make a frame give way, since a draft may yet be lost.
  if (!first || is_another_frame(context_, offer, base, arrival, *first)) return false;
  group_.drafts.open().repeat(offer, *first, hot.layout);
  return true;
}

bool Door::sees_repeats() const { return context_.now.steady < repeated_at_ + repeats_remembered; }

}  // namespace freezeframe::gateway
