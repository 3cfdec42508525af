// The time by which a live group bounds seals and stamps (C1 to C3). What is sealed cannot be taken
// back, so the replicas share a ceiling that runs on monotonic time, and no wall clock passes it.
#pragma once

#include <set>

#include "base/few.h"
#include "group/state.h"
#include "group/witnesses.h"

namespace freezeframe::protocol {

class GroupClock {
 public:
  explicit GroupClock(const ReplicaState& state) : state_(state) {}

  void on_hello(NodeId from, const Hello& hello);
  void on_create(const Create& create);
  void tell(Hello& hello) const;

  // The ceiling as an offset from the monotonic clock, which an earlier process of this boot had.
  void recall(Duration ceiling) { recalled_ = ceiling; }
  std::optional<Duration> ceiling() const { return ceiling_; }

  void on_client_clock(Peer from, Instant clock);
  // From the directory: by the frontier of another group of the dataset, it is at least so late.
  void on_time_of_siblings(Instant time, Now now);
  void on_writer_clock(Peer from, StreamId stream, Instant clock);
  void on_disconnect(Peer peer) { witnesses_.forget(peer); }

  // Its `now` must have been read after the messages were, or they would raise the ceiling.
  void advance(Now now);

  // This wall clock, or the ceiling if that is earlier. The beginning of time until there is one.
  // Here and in `tolerated`, the clock stands still through a leap second. C5: here and in the next
  // three, the kept time stands in for a wall clock that has stepped back, while a writer bears it
  // out.
  Now vouched(Now now) const;

  // What others are told: the ceiling if this wall clock has jumped past it, and else that clock.
  Now steadied(Now now) const;

  // What a writer may be as far ahead as without blame: this wall clock, unless it has jumped far.
  Now tolerated(Now now) const;

  // The same as `steadied`, for gateways to set their clocks by: the beginning of time while it is
  // unknown.
  Now shown(Now now) const;

  // The time that the group has kept, for a gateway to check its clock by: these wall clocks may
  // have stepped back. It is the ceiling, less any fall that all three have kept up for long.
  Instant kept(Now now) const;

  // In doubt, the time that has been kept since an earlier process, if the clocks are far past it.
  std::optional<Instant> outrun(Now now) const;

  // With the middle one of the three wall clocks, for a group that has no ceiling.
  Now middle(Now now) const;

  // It has heard the clocks, and can take none of them for the time.
  bool in_doubt() const { return in_doubt_; }

  // The client that it last found to say that less time has passed, and by how much.
  struct Dissent {
    Peer client{};
    Duration by{};
  };
  std::optional<Dissent> dissent() const { return in_doubt_ ? dissent_ : std::nullopt; }

 private:
  struct Reading {
    std::optional<Instant> just_heard;
    std::optional<Duration> offset;
    Uptime at = long_ago;
    Incarnation incarnation{};
    Term committed;
    std::optional<Instant> ceiling_just_heard;
    std::optional<Duration> ceiling;
    std::optional<Instant> recalled_just_heard;
    std::optional<Duration> recalled;
    std::optional<Duration> uptime_just_heard;
    std::optional<Duration> uptime;      // Less this replica's.
    std::optional<Duration> offset_max;  // By a round trip. A delay makes `offset` too low.
  };

  struct BorneOut {
    Duration greatest{};  // Of the middle clock's offsets.
    Uptime since;
  };

  // The client whose clock has lately been the furthest on.
  struct Leader {
    Peer client{};
    std::optional<Instant> just_heard;
    Duration offset{};
    Uptime at = long_ago;
  };

  void hear_leader(Peer from, Instant clock);
  bool keeps_its_time(Now now) const;
  Duration kept_offset() const { return *ceiling_ - surplus_; }
  std::optional<Instant> end_of_leap_second(Now now) const;
  Instant standing_through_a_leap(Now now) const;
  std::vector<Duration> offsets_since(Uptime since, Now now) const;  // Sorted, with its own.
  std::vector<Duration> offsets_at_a_start(Now now) const;           // Likewise.
  void inherit();
  bool may_yet_inherit() const;
  void begin(Now now);
  std::optional<Witnesses::Word> witness() const;
  bool is_disputed(Duration middle, Duration least, Now now) const;
  bool is_borne_out(Duration middle, Now now) const;
  bool has_outlasted(Duration difference, Now now) const;
  bool has_heard_its_writers() const;
  bool lacks_a_ceiling() const;
  Duration skew_allowed() const;
  void rise(Now now);
  void note_clocks_beneath(Now now);
  std::optional<Duration> highest_recalled() const;

  const ReplicaState& state_;
  FewByKey<NodeId, Reading, 2> readings_;
  Now now_{beginning_of_time, long_ago};
  std::optional<Instant> leap_ends_;
  std::optional<Duration> ceiling_;  // An offset.
  Uptime passed_since_ = never;      // Two clocks have been past the ceiling since then,
  Duration passed_by_{};             // by at least this.
  Duration surplus_{};               // How far it is past the time that the group has kept.
  Uptime beneath_since_ = never;     // All three clocks have been beneath that time since then.
  bool has_leapt_ = false;           // This clock is beneath that time by a leap second.
  Leader leader_;

  // Until there is a ceiling:
  std::optional<Duration> recalled_;
  std::optional<Duration> outrun_;
  Witnesses witnesses_;
  std::optional<Duration> of_siblings_;
  std::set<StreamId> writers_heard_;
  Uptime working_since_ = never;
  Uptime middle_since_ = never;  // The middle clock has been near this offset since then.
  Duration middle_{};
  std::optional<BorneOut> borne_out_;
  std::optional<Dissent> dissent_;
  bool made_untimed_ = false;  // By one that knows nothing of C2, and may have no client that does.
  bool in_doubt_ = false;
};

}  // namespace freezeframe::protocol
