#include "gateway/clock/own_clock.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace freezeframe::gateway {
namespace {

using std::chrono::abs;

// The wall clock is followed through changes smaller than this.
constexpr Duration step_min = 200us;

// An error below this is left alone.
constexpr Duration disagreement_min = 1ms;

// The nodes alone outvote the gateway only when they would soon refuse its seals.
constexpr Duration nodes_alone_min = 50ms;

// Hearings are short at first and while in doubt, so that a wrong clock is soon set right.
constexpr Duration hearing_first = 4ms;
constexpr Duration hearing_max = 256ms;
constexpr std::size_t rows_min = 12;

// With each hearing a link may be this much slower, and still confirm the clock.
constexpr Duration narrow_step = 50ms;

// No clock drifts by more than one part in this many.
constexpr int drift_parts = 2000;

// What trusted sensors have shown stands for this long, since few hearings hear a slow one.
constexpr Duration sensors_remembered = 2s;

// A step is taken for false if no trusted sensor has settled it in this long.
constexpr Duration trial_max = 1min;

// A path's jitter could pass for a smaller rise, so such rises are left to add up.
constexpr Duration rise_min = nodes_alone_min / 2;

// No time service slews a clock by more than one part in this many.
constexpr int slew_parts = 10;

// The nodes let batches wait for their ceiling only while it is under a minute behind.
constexpr Duration lead_followed_max = 50s;

constexpr Duration third_vote_awaited = 500ms;

constexpr Duration leap_slack = 50ms;

Duration offset_of(Instant instant, Uptime now) {
  return instant.time_since_epoch() - now.time_since_epoch();
}

Duration whole_seconds(Duration span) { return std::chrono::round<std::chrono::seconds>(span); }

}  // namespace

OwnClock::OwnClock(Now now, bool is_a_scripts)
    : is_a_scripts_(is_a_scripts),
      offset_(offset_of(now.wall, now.steady)),
      wall_offset_(offset_),
      hearing_length_(hearing_first),
      hearing_end_(now.steady + hearing_first),
      agreed_at_(now.steady),
      wall_close_at_(now.steady) {}

OwnClock::Reading OwnClock::read(Now now, Uptime heard_through, Duration max_skew) {
  const bool was_confirmed = confirmed_;
  max_skew_ = max_skew;
  heard_through_ = std::min(heard_through, now.steady);
  for (auto& [node, bounds] : heard_.nodes) {
    bounds.least = std::max(bounds.least, offset_of(bounds.latest, now.steady));
  }
  const Duration wall_offset = offset_of(now.wall, now.steady);
  const bool differs = abs(wall_offset - offset_) >= step_min;
  if (!differs) offset_ = wall_offset;
  if (wall_offset >= std::exchange(wall_offset_, wall_offset) + rise_min) {
    wall_rose_at_ = now.steady;
    trial_.reset();
    // The sensors may have been heard between the step and this reading.
    if (heard_.sensors < wall_offset + nodes_alone_min)
      heard_.sensors_within_wall = std::max(heard_.sensors_within_wall, heard_.sensors);
  }
  Reading reading{Instant{now.steady.time_since_epoch() + offset_}};
  // One reading proves nothing: the process may have been paused between its two clocks.
  const bool stepped = std::exchange(differed_, differs) && differs;
  const Instant midnight = std::chrono::round<std::chrono::days>(reading.instant);
  weigh_sensors(wall_offset, now.steady);
  // The process may have been paused over midnight.
  const Duration past_midnight = reading.instant - midnight;
  const Duration unread_for = now.steady - std::exchange(read_at_, now.steady).value_or(now.steady);
  if (differs && abs(wall_offset - offset_ + 1s) < leap_slack && past_midnight > -leap_slack &&
      past_midnight < unread_for + leap_slack) {
    RARE_PATH("gateway: leap second");
    leap_midnight_ = midnight;
    reading.leapt_at = now.steady - (past_midnight < leap_slack ? 0ns : past_midnight);
    reading.moved = wall_offset - offset_;
    heard_ = {};
    sensors_.reset();
    if (nodes_) *nodes_ += reading.moved;
  } else if (stepped && !awaits_sensors_ && do_sensors_side_with(wall_offset) &&
             now.steady < first_sensor_at_ + sensors_remembered) {
    RARE_PATH("gateway: its first sensors undo the nodes' vote");
    if (may_follow_step()) followed_at_ = now.steady;
    reading.moved = wall_offset - offset_;
    proposed_ = 0ns;
  } else if (std::exchange(follows_wall_, false) && slewed_lead() > 0ns) {
    reading.moved = wall_offset - offset_;
    wall_rose_at_ = agreed_at_ = now.steady;
    proposed_ = 0ns;
  } else if (const Duration rise = rise_borne_out(); rise > 0ns) {
    RARE_PATH("gateway: its sensors step with its wall clock");
    reading.moved = rise;
    wall_rose_at_ = followed_at_ = now.steady;
    has_followed_ = true;
    proposed_ = 0ns;
  } else if (now.steady >= hearing_end_ && heard_.rows >= rows_min && !awaits_sensors_) {
    // A pause of the gateway can mislead one hearing, so the next has to bear it out.
    Duration wanted = verdict(wall_offset) - offset_;
    if ((wanted < 0ns && is_following_a_step(now.steady)) ||
        have_nodes_jumped_back(wanted, wall_offset, now.steady)) {
      wanted = 0ns;
    } else {
      agreed_at_ = now.steady;
      if (heard_.nodes.size() >= 2) nodes_ = middle_node().least;
    }
    note_dispute(wanted, max_skew, now.steady);
    const Duration before = std::exchange(proposed_, wanted);
    const bool waits = wanted <= -nodes_alone_min && !heard_.sensors && awaits_a_vote(now.steady);
    if (abs(wanted - before) <= abs(wanted) / 2 && !waits)
      reading.moved = std::exchange(proposed_, 0ns);
    // A slow link keeps any one reading from agreeing, but not the bounds of a whole hearing.
    const bool settled = reading.moved == wanted || abs(wanted) < nodes_alone_min;
    confirmed_ = confirmed_ || (!waits && is_narrow(++hearings_ * narrow_step) && settled);
    if (reading.moved != 0ns) {
      for (auto& [group, votes] : votes_) votes = {std::move(votes.heard)};
    }
    heard_ = {};
    const bool is_unsure = wanted != 0ns || may_be_disputed();
    hearing_length_ = is_unsure ? hearing_first : std::min(2 * hearing_length_, hearing_max);
    hearing_end_ = now.steady + hearing_length_;
  }
  offset_ += reading.moved;
  caught_up_to_.reset();
  reading.instant += reading.moved;
  const bool wall_is_close = abs(wall_offset - offset_) <= max_skew;
  if (was_confirmed && !reading.leapt_at && abs(reading.moved) > max_skew) {
    // If its wall clock proves right, this clock has been wrong ever since the two parted.
    reading.disputed_since = std::min(borne_out_at_, wall_is_close ? wall_close_at_ : never);
  } else if (dispute_ == Dispute::open) {
    reading.disputed_since = borne_out_at_;
  }
  if (wall_is_close) wall_close_at_ = now.steady;
  false_lead_ -= std::min(reading.moved, 0ns);
  review_wall_rise(reading.instant, now.steady);
  wall_error_ = stepped ? wall_offset - offset_ : Duration::zero();
  if (leap_midnight_ && reading.instant >= *leap_midnight_) leap_midnight_.reset();
  return reading;
}

// At the end of a hearing, which calls for a move by `wanted`.
void OwnClock::note_dispute(Duration wanted, Duration max_skew, Uptime now) {
  if (heard_.nodes.size() < 2) return;
  const Bounds nodes = middle_node();
  const std::size_t fallen = std::ranges::count_if(
      heard_.nodes, [this](const auto& each) { return fallen_.contains(each.first); });
  const auto is_apart = [&](Duration offset) {
    return 2 * fallen > heard_.nodes.size() || offset - max_skew > nodes.most ||
           offset + max_skew < nodes.least;
  };
  if (!is_apart(offset_) && confirmed_) borne_out_at_ = now;
  dispute_ = !is_apart(offset_ + wanted) ? Dispute::none
             : dispute_ == Dispute::none ? Dispute::suspected
                                         : Dispute::open;
}

// Whether most of the nodes that were heard are known to within this. An answer to a question from
// before an outage, or a row to none, would let any clock that is ahead pass.
bool OwnClock::is_narrow(Duration width) const {
  const std::size_t narrow = std::ranges::count_if(heard_.nodes, [&](const auto& each) {
    return each.second.most <= each.second.least + width;
  });
  return narrow >= 2 && 2 * narrow > heard_.nodes.size();
}

// How far the wall clock has gone ahead, in one step or many, since the sensors last judged it.
Duration OwnClock::wall_rise() const { return wall_offset_ - offset_ - false_lead_; }

Duration OwnClock::slewed_lead() const {
  const Duration lead = wall_offset_ - offset_;
  const Duration since = read_at_.value_or(wall_close_at_) - wall_close_at_;
  const bool may_be_a_slew = lead <= std::min(slew_max + since / slew_parts, lead_followed_max);
  return confirmed_ && lead >= disagreement_min && may_be_a_slew ? lead : 0ns;
}

bool OwnClock::may_follow_step() const { return wall_rise() >= rise_min; }

// How far to follow the wall clock, since a time service has corrected the sensors too. That cannot
// wait for a hearing, which needs the nodes: the records would be `future` meanwhile, and the other
// of a pair might save the same ones.
//
// A device may send the frames between the two times, and stall at any of them. So the clock goes
// as far as each such frame that would otherwise be `future`. It goes no further until half the
// step is shown, or a glitch of one device could carry it any distance.
Duration OwnClock::rise_borne_out() const {
  if (!may_follow_step() || !heard_.sensors_within_wall) return 0ns;
  const Duration lead = *heard_.sensors_within_wall - offset_;
  const Duration usual = std::min(sensors_lead_, nodes_alone_min);
  if (lead > std::max(disagreement_min, usual + wall_rise() / 2)) return wall_rise();
  const Duration reached = caught_up_to_.value_or(offset_) - offset_;
  const bool was_as_early =
      sensors_lead_ > max_skew_ && abs(reached - sensors_lead_) <= nodes_alone_min;
  return was_as_early ? 0ns : std::min(reached, wall_rise());
}

// Sensors that are stalled still have their votes from before the step, a backlog seems to be from
// before it too, and the nodes keep their former time. Together they must not take the clock back.
bool OwnClock::is_following_a_step(Uptime now) const {
  return (has_followed_ || now < std::max(followed_at_, resumed_at_) + sensors_remembered) &&
         wall_offset_ > offset_ - nodes_alone_min;
}

// Records that are read late hide their sensors' rise, so no trial ends while the gateway is
// behind.
void OwnClock::review_wall_rise(Instant clock, Uptime now) {
  const Duration lead = std::max(wall_offset_ - offset_, 0ns);
  false_lead_ = std::min(false_lead_, lead);
  if (!may_follow_step()) {
    trial_.reset();
  } else if (!trial_) {
    trial_.emplace(clock, now);
  } else if (now - heard_through_ < wall_rise() / 4) {
    const bool has_witnesses = !is_a_scripts_ && first_sensor_at_ != never;
    if (trial_->are_sensors_steady() ||
        heard_through_ >= trial_->began() + (has_witnesses ? trial_max : sensors_remembered)) {
      false_lead_ = lead;
      trial_.reset();
    }
  }
  has_followed_ = has_followed_ && trial_;
  if (sensors_ && wall_rise() < disagreement_min) sensors_lead_ = sensors_->offset - offset_;
}

// The nodes may have put it back before any sensor had spoken.
bool OwnClock::do_sensors_side_with(Duration wall_offset) const {
  return heard_.sensors && wall_offset > offset_ + nodes_alone_min &&
         *heard_.sensors > offset_ + nodes_alone_min &&
         *heard_.sensors < wall_offset + nodes_alone_min &&
         wall_offset - *heard_.sensors < *heard_.sensors - offset_;
}

// If they are suddenly far behind a clock that they agreed with, it is theirs that are wrong,
// unless the sensors or the wall clock have gone with them and no sensor has stayed. Following them
// would make sound records `future`; not to only delays those.
bool OwnClock::have_nodes_jumped_back(Duration wanted, Duration wall_offset, Uptime now) const {
  if (!confirmed_ || -wanted <= 2 * nodes_alone_min + (now - agreed_at_) / drift_parts)
    return false;
  // A loose bound on the nodes' clocks makes `wanted` less than the whole way.
  const Duration halfway = offset_ + wanted / 2;
  const bool wall_has_gone = wall_offset < halfway;
  // Sensors that are read late seem to have gone back too.
  if (!sensors_ || now > sensors_->at + sensors_remembered || heard_through_ < now + wanted / 4)
    return !wall_has_gone;
  // They were that far behind all along, and the sensors that outvoted them no longer do.
  if (nodes_ && *nodes_ < halfway &&
      !sensor_votes_.are_past(*nodes_ + nodes_alone_min, wall_rose_at_, now))
    return false;
  // Sensors that are much further back may only have a slow path.
  return sensors_->offset >= halfway || (!wall_has_gone && sensors_->offset <= halfway + wanted);
}

OwnClock::Bounds OwnClock::middle_node() const {
  std::vector<Duration> least;
  std::vector<Duration> most;
  for (const auto& [node, bounds] : heard_.nodes) {
    least.push_back(bounds.least);
    most.push_back(bounds.most);
  }
  std::ranges::sort(least);
  std::ranges::sort(most);
  return {least[(least.size() - 1) / 2], most[most.size() / 2]};
}

// The earliest sensor speaks for all, unless it is far ahead of the nodes and the others are not.
void OwnClock::weigh_sensors(Duration wall_offset, Uptime now) {
  awaits_sensors_ = awaits_sensors_ && sensor_votes_.are_coming_in(now);
  const bool is_due = now >= hearing_end_ && heard_.rows >= rows_min && heard_.nodes.size() >= 2;
  const std::optional<Duration> nodes = is_due ? middle_node().least : nodes_;
  if (!nodes || !heard_.sensors || *heard_.sensors - nodes_alone_min <= *nodes) return;
  awaits_sensors_ = sensor_votes_.are_coming_in(now) && wall_offset - nodes_alone_min > *nodes;
  if (!awaits_sensors_ && !sensor_votes_.are_past(*nodes + nodes_alone_min, wall_rose_at_, now))
    heard_.sensors = nodes;
}

// The offset to go on with: the middle one of its own, the nodes' and the sensors'.
Duration OwnClock::verdict(Duration wall_offset) const {
  // One wild node must not move this clock, or it would then accept the wild seals that follow.
  if (heard_.nodes.size() < 2) return offset_;
  const Bounds middle = middle_node();
  const Duration nodes = middle.least;
  const Duration low = std::min(nodes, heard_.sensors.value_or(nodes));
  const Duration latest = std::max(nodes, heard_.sensors.value_or(nodes));
  const Duration high = std::max(latest, middle.most);
  const auto error_of = [&](Duration offset) {
    return abs(std::clamp(offset, low, high) - offset);
  };
  const bool wall_is_believable = error_of(wall_offset) <= disagreement_min;
  if (error_of(offset_) <= disagreement_min) {
    // The nodes may have outvoted it before any sensor had spoken. Two against them undo that.
    if (heard_.sensors && abs(wall_offset - offset_) >= nodes_alone_min / 2 && wall_is_believable &&
        4 * abs(wall_offset - *heard_.sensors) < abs(offset_ - *heard_.sensors)) {
      return wall_offset;
    }
    // Once all agree, it follows the wall clock again.
    const bool all_agree = error_of(wall_offset) == 0ns && high - low <= disagreement_min &&
                           abs(wall_offset - offset_) <= disagreement_min;
    return all_agree ? wall_offset : offset_;
  }
  // Being a little behind makes no record late.
  const Duration wanted = offset_ < low ? low : std::max(latest, high - disagreement_min);
  if (wall_is_believable && abs(wall_offset - wanted) < error_of(offset_)) return wall_offset;
  if (!heard_.sensors && error_of(offset_) < nodes_alone_min) return offset_;
  RARE_PATH("gateway: its clock is outvoted");
  return wanted;
}

void OwnClock::hear_node(NodeId node, Instant its_clock, Uptime not_before) {
  if (its_clock <= beginning_of_time || its_clock >= end_of_time) return;
  Bounds& bounds = heard_.nodes[node];
  bounds.latest = std::max(bounds.latest, its_clock);
  bounds.most = std::min(bounds.most, offset_of(its_clock, not_before));
  ++heard_.rows;
}

// One machine may have several nodes, but never two of one group.
void OwnClock::hear_replica(GroupId group, NodeId node, Instant its_clock, Uptime not_before,
                            Uptime now) {
  if (confirmed_) return;
  first_vote_at_ = std::min(first_vote_at_, now);
  count_vote(group, node, agrees_with(its_clock, not_before, now),
             heard_.nodes[node].most <= offset_ - nodes_alone_min);
}

void OwnClock::hear_ceiling(GroupId group, NodeId node, Instant ceiling, Uptime not_before,
                            Uptime now) {
  if (!confirmed_ && agrees_with(ceiling, not_before, now)) count_vote(group, node, true, false);
}

void OwnClock::hear_wall(GroupId group, NodeId node, Instant wall, Uptime not_before, Uptime now) {
  if (confirmed_ || !agrees_with(wall, not_before, now)) return;
  votes_[group].walls_agreeing.insert(node);
  confirmed_ = votes_[group].walls_agreeing.size() >= 2;
}

// A reading of unknown age, such as the row from before a node's pause, would agree with a clock
// that is slow by that age.
bool OwnClock::agrees_with(Instant its_clock, Uptime not_before, Uptime now) const {
  return not_before > long_ago && abs(offset_of(its_clock, now) - offset_) < nodes_alone_min &&
         offset_of(its_clock, not_before) < offset_ + 2 * nodes_alone_min;
}

void OwnClock::count_vote(GroupId group, NodeId node, bool agrees, bool is_behind) {
  Votes& votes = votes_[group];
  votes.heard.insert(node);
  if (agrees || is_behind) votes.agreeing_or_behind.insert(node);
  votes.any_agrees = votes.any_agrees || agrees;
  confirmed_ = votes.any_agrees && votes.agreeing_or_behind.size() >= 2;
}

// Two replicas that are behind may be quicker to answer than the one that would confirm it.
bool OwnClock::awaits_a_vote(Uptime now) const {
  return !confirmed_ && now - third_vote_awaited < first_vote_at_ &&
         std::ranges::none_of(votes_,
                              [](const auto& each) { return each.second.heard.size() > 2; });
}

void OwnClock::hear_fall(NodeId node, bool has_fallen) {
  has_fallen ? void(fallen_.insert(node)) : void(fallen_.erase(node));
}

void OwnClock::discount_replica(GroupId group, NodeId node) {
  heard_.nodes.erase(node);
  if (!confirmed_) count_vote(group, node, false, true);
}

Now OwnClock::witnessed(Now now) const {
  if (confirmed_ && sensors_ && now.steady <= told_a_second_at_ + sensors_remembered) {
    const Duration offset = std::min(offset_, sensors_->offset);
    now.wall = std::max(now.wall, Instant{now.steady.time_since_epoch() + offset});
  }
  return now;
}

void OwnClock::hear_sensor(SensorId sensor, Instant its_clock, Uptime now, double rate) {
  told_a_second_at_ = now;
  const Duration offset = offset_of(its_clock, now);
  const Duration reached = caught_up_to_.value_or(offset_ + max_skew_);
  const std::chrono::duration<double> further = offset - reached;
  if (rate > 0 && offset > reached && further.count() * rate <= 1.5) caught_up_to_ = offset;
  note_sensor(sensor, its_clock, now);
}

void OwnClock::note_sensor(SensorId sensor, Instant its_clock, Uptime now) {
  const Duration offset = offset_of(its_clock, now);
  sensor_votes_.hear(sensor, offset, now);
  heard_.sensors = std::max(heard_.sensors.value_or(offset), offset);
  if (offset < wall_offset_ + nodes_alone_min)
    heard_.sensors_within_wall = std::max(heard_.sensors_within_wall.value_or(offset), offset);
  first_sensor_at_ = std::min(first_sensor_at_, now);
  if (now > std::exchange(last_sensor_at_, now) + sensors_remembered / 2 &&
      now < followed_at_ + trial_max)
    resumed_at_ = now;
  if (trial_ && offset < wall_offset_ + nodes_alone_min) trial_->hear(its_clock, now);
  if (!sensors_ || offset >= sensors_->offset || now > sensors_->at + sensors_remembered)
    sensors_ = {offset, now};
}

// But the fraction can show that the nodes are wrong, if it fits this clock far better than theirs.
// As with any first sensors, that holds for a wall clock which the nodes have only just outvoted.
void OwnClock::hear_fraction(SensorId sensor, Instant its_clock, Uptime now) {
  if (!confirmed_) return;
  const auto misfit = [shown = offset_of(its_clock, now)](Duration offset) {
    return abs(offset - shown - whole_seconds(offset - shown));
  };
  const Duration own = now - sensors_remembered < first_sensor_at_ ? wall_offset_ : offset_;
  const Duration nodes = nodes_.value_or(offset_);
  const Duration better = misfit(own) + nodes_alone_min < misfit(nodes) ? own : nodes;
  note_sensor(sensor, its_clock + whole_seconds(better - offset_), now);
}

}  // namespace freezeframe::gateway
