// The time by which a live group bounds seals and stamps (C1 to C3). What is sealed cannot be taken
// back, so the replicas share a ceiling that runs on monotonic time, and no wall clock passes it.
#pragma once

#include <map>

#include "group/state.h"

namespace freezeframe::protocol {

class GroupClock {
 public:
  explicit GroupClock(const ReplicaState& state) : state_(state) {}

  void on_hello(NodeId from, const Hello& hello);
  void on_row(NodeId from, const Row& row);  // A peer of an earlier release tells its clock so.
  void on_create(const Create& create, Now now);
  void tell(Hello& hello) const;

  // A client's clock, and an instant that a reader waits for.
  void on_client_clock(Instant clock);
  void on_awaited(Instant at) { awaited_ = at; }

  // Its `now` must have been read after the messages were, or they would raise the ceiling.
  void advance(Now now);

  // This wall clock, or the ceiling if that is earlier. The beginning of time until there is one.
  Now vouched(Now now) const;

  // What others are told: the ceiling if this wall clock has jumped past it, and else that clock.
  Now steadied(Now now) const;

  // With the middle one of the three wall clocks, for a group that has no ceiling.
  Now middle(Now now) const;

  // It has heard the clocks, and can take none of them for the time.
  bool in_doubt() const { return in_doubt_; }

 private:
  // An offset is an instant less the monotonic clock. A delay can only lower one.
  struct Reading {
    std::optional<Instant> just_heard;
    std::optional<Duration> offset;
    Uptime at = long_ago;
    bool in_hellos = false;
    Incarnation incarnation{};
    std::optional<Instant> ceiling_just_heard;
    std::optional<Duration> ceiling;
    bool had_no_ceiling = false;
  };

  void hear(NodeId from, Instant wall);
  std::vector<Duration> offsets_since(Uptime since, Now now) const;  // Sorted, with its own.
  void inherit(Now now);
  void begin(Now now);
  bool is_disputed(Instant time, Duration dissent, Now now);
  bool lacks_a_witness(Instant time, Duration slack, Now now);
  Duration skew_allowed() const;
  void set_first_ceiling(Duration offset, bool cold, Now now);
  void rise(Now now);

  const ReplicaState& state_;
  std::map<NodeId, Reading> readings_;
  Now now_{beginning_of_time, long_ago};
  std::optional<Duration> ceiling_;  // An offset.
  // This clock's offset at a cold start. The ceiling may be lower only because Hellos were delayed,
  // so it rises this far at once if a peer's clock agrees.
  Duration claim_ = Duration::min();
  Uptime working_since_ = never;
  Uptime passed_since_ = never;               // Two clocks have been past the ceiling since then,
  Duration passed_by_{};                      // by at least this.
  Instant client_clock_ = beginning_of_time;  // The latest since it last looked.
  Instant awaited_ = beginning_of_time;
  std::optional<Duration> creator_;  // The offset of the directory's clock, in a new group.
  bool contradicted_ = false;
  bool in_doubt_ = false;
};

}  // namespace freezeframe::protocol
