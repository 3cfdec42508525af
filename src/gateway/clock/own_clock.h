// The gateway's own clock. It follows the monotonic clock across a step of the wall clock, and is
// moved only when both the nodes and the trusted sensors say that it is wrong.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <optional>

#include "gateway/clock/sensor_votes.h"
#include "gateway/clock/step_trial.h"

namespace freezeframe::gateway {

class OwnClock {
 public:
  struct Reading {
    Instant instant;
    Duration moved{};                // By this reading.
    std::optional<Uptime> leapt_at;  // If that was for a leap second, when it began.
    // Set while it overrules the nodes by more than `max_skew`, or as a confirmed clock is moved
    // that far. They last bore it out then, which is `long_ago` if they never have.
    std::optional<Uptime> disputed_since;
  };

  // A wall clock may have been slewed by this much, and by a tenth of the time since.
  static constexpr Duration slew_max = 1s;

  // A script's records have the times of its wall clock, so it does not wait for them to judge a
  // step of that.
  explicit OwnClock(Now now, bool is_a_scripts = false);

  // The sensors' records that had come by `heard_through` have all been read.
  Reading read(Now now, Uptime heard_through = never, Duration max_skew = 100ms);

  // What a node's clock showed between `not_before` and the next `read`. The time that comes with
  // a message will not do: it was read before the message was, on a busy machine long before.
  void hear_node(NodeId node, Instant its_clock, Uptime not_before);

  // The same reading, as a vote for this clock. Two of one group confirm it, or one if another is
  // behind: a replica shows no time past its group's ceiling, so that one has not jumped ahead.
  void hear_replica(GroupId group, NodeId node, Instant its_clock, Uptime not_before, Uptime now);

  // The time that the replica's group has kept on its monotonic clocks. To agree with that is a
  // vote too, since the replica's wall clock may have stepped back.
  void hear_ceiling(GroupId group, NodeId node, Instant ceiling, Uptime not_before, Uptime now);

  // The replica's wall clock, if that is at most `slew_max` past the time that it shows. Two that
  // agree with this clock confirm it.
  void hear_wall(GroupId group, NodeId node, Instant wall, Uptime not_before, Uptime now);

  // Whether the node's wall clock is far behind the time that it shows (C5). It may be going by
  // this very clock, and then bears nothing out.
  void hear_fall(NodeId node, bool has_fallen);

  // Its clock is behind what its group has sealed, and so is plainly wrong. It has no vote, and one
  // other replica is then enough.
  void discount_replica(GroupId group, NodeId node);

  // Whether the nodes have agreed with it, or have set it right. Until then it may be anything.
  bool confirmed() const { return confirmed_; }

  // Whether the nodes have ever shown a time within `max_skew` of it.
  bool was_borne_out() const { return borne_out_at_ > long_ago; }

  // One hearing has found it overruling the nodes, and the next will tell.
  bool may_be_disputed() const { return dispute_ == Dispute::suspected; }

  // Its wall clock has gone forward, and the sensors may yet show that it was right to.
  bool may_follow_step() const;

  // How far its wall clock is ahead, if a slew that it did not watch could explain that. Else zero.
  Duration slewed_lead() const;

  // The nodes' wall clocks are as far ahead, so the next reading goes by the wall clock.
  void follow_wall() { follows_wall_ = true; }

  // What a sensor's clock showed at some time before `now`. It reports `rate` times a second.
  void hear_sensor(SensorId sensor, Instant its_clock, Uptime now, double rate = 0);

  // The same, for a sensor that gives only the fraction of a second, and takes the second from this
  // clock. That second is no evidence, so the nodes' is put in its place.
  void hear_fraction(SensorId sensor, Instant its_clock, Uptime now);

  // The first sensor sides with the wall clock against the nodes, and the others are awaited.
  bool awaits_sensors() const { return awaits_sensors_; }

  // The wall clock minus this one. Zero unless the wall clock has stepped or is wrong.
  Duration wall_error() const { return wall_error_; }

  // What it tells the replicas of the time (C5): the wall clock, or as much more as both this clock
  // and its trusted sensors show.
  Now witnessed(Now now) const;

  // During an inserted leap second, the midnight that follows it.
  std::optional<Instant> leap_midnight() const { return leap_midnight_; }

 private:
  // Another clock's offset from the monotonic one. A delay widens these, but cannot shift them.
  struct Bounds {
    Duration least = Duration::min();
    Duration most = Duration::max();
    Instant latest = beginning_of_time;  // That it has shown.
  };

  struct Testimony {
    boost::container::flat_map<NodeId, Bounds> nodes;
    std::optional<Duration> sensors;              // The greatest, since a delay can only lower it.
    std::optional<Duration> sensors_within_wall;  // Without those far ahead of the wall clock.
    std::size_t rows = 0;
  };

  // Of one group's replicas, until it is confirmed.
  struct Votes {
    boost::container::flat_set<NodeId> heard;
    boost::container::flat_set<NodeId> agreeing_or_behind;
    bool any_agrees = false;
    boost::container::flat_set<NodeId> walls_agreeing;
  };

  struct Shown {
    Duration offset{};
    Uptime at;
  };

  // Whether it overrules the nodes. A pause can mislead one hearing, so it takes two to say so.
  enum class Dispute : std::uint8_t { none, suspected, open };

  void note_sensor(SensorId sensor, Instant its_clock, Uptime now);
  Duration wall_rise() const;
  Duration rise_borne_out() const;
  bool is_following_a_step(Uptime now) const;
  void review_wall_rise(Instant clock, Uptime now);
  bool do_sensors_side_with(Duration wall_offset) const;
  Bounds middle_node() const;
  void weigh_sensors(Duration wall_offset, Uptime now);
  void note_dispute(Duration wanted, Duration max_skew, Uptime now);
  Duration verdict(Duration wall_offset) const;
  bool awaits_a_vote(Uptime now) const;
  bool agrees_with(Instant its_clock, Uptime not_before, Uptime now) const;
  void count_vote(GroupId group, NodeId node, bool agrees, bool is_behind);
  bool is_narrow(Duration width) const;
  bool have_nodes_jumped_back(Duration wanted, Duration wall_offset, Uptime now) const;

  bool is_a_scripts_;
  Duration offset_;  // This clock minus the monotonic one.
  Duration wall_error_{};
  Duration wall_offset_;   // At the last reading.
  Duration false_lead_{};  // So much of the wall clock's lead, the sensors have not borne out.
  Uptime wall_rose_at_ = long_ago;  // By a step, or as far as the sensors could show.
  std::optional<StepTrial> trial_;  // Since it came to lead by enough more than that.
  Uptime followed_at_ = long_ago;   // When this clock last followed such a rise, or some of it.
  Uptime resumed_at_ = long_ago;  // When the sensors spoke again after a silence, soon after that.
  bool has_followed_ = false;     // In this trial.
  Duration sensors_lead_{};       // Over this clock, before that rise.
  // Since the last reading, frames have come ever earlier, a period at a time, up to this offset.
  std::optional<Duration> caught_up_to_;
  Duration max_skew_ = 100ms;  // At the last reading.
  Uptime heard_through_ = long_ago;
  Uptime last_sensor_at_ = long_ago;
  Duration proposed_{};  // The move that the last hearing called for.
  bool differed_ = false;
  bool follows_wall_ = false;
  bool confirmed_ = false;
  int hearings_ = 0;  // Before that.
  boost::container::flat_map<GroupId, Votes> votes_;
  Uptime first_vote_at_ = never;
  std::optional<Shown> sensors_;  // The most that they have shown lately.
  Uptime first_sensor_at_ = never;
  Uptime told_a_second_at_ = long_ago;  // By a sensor that does not take it from this clock.
  std::optional<Instant> leap_midnight_;
  std::optional<Uptime> read_at_;
  Testimony heard_;
  boost::container::flat_set<NodeId> fallen_;
  SensorVotes sensor_votes_;
  bool awaits_sensors_ = false;
  std::optional<Duration> nodes_;  // What they showed when a hearing last believed them.
  Duration hearing_length_;
  Uptime hearing_end_;
  Uptime agreed_at_;  // When a hearing last ended with no such jump.
  Dispute dispute_ = Dispute::none;
  Uptime borne_out_at_ = long_ago;  // When the nodes were last within `max_skew` of it,
  Uptime wall_close_at_;            // and its wall clock.
};

}  // namespace freezeframe::gateway
