// The gateway as a deterministic state machine. The library wraps it in threads, and the simulator
// drives it directly.
#pragma once

#include "base/id_table.h"
#include "gateway/archive_writer.h"
#include "gateway/clock/clock_doubts.h"
#include "gateway/clock/own_clock.h"
#include "gateway/clock/wall_check.h"
#include "gateway/cut_off.h"
#include "gateway/group_writer.h"
#include "gateway/live/push_back.h"
#include "gateway/old_names.h"
#include "gateway/passed_names.h"
#include "gateway/shedder.h"
#include "gateway/short_cut.h"
#include "gateway/spool/spool.h"

namespace freezeframe::gateway {

class Core final : public Machine, private Intake {
 public:
  // The catalogue must have the dataset, its groups with their rosters, and the sensors. With a
  // spool, this blocks while it finds what an earlier run left there.
  Core(Network& network, Setup setup, CatalogPtr catalog, Now now);

  // An idle script takes no turns, so call this before the two that follow.
  void set_time(Now now) { context_.now = now; }

  // A sensor whose `group` has changed is moved there.
  void set_catalog(CatalogPtr catalog);

  // The same, for one that the directory has just given or confirmed.
  void on_catalog_fetched(CatalogPtr catalog) {
    set_catalog(std::move(catalog));
    ++context_.catalog_fetches;
    if (old_names_) old_names_->on_answer();
    if (passed_names_) passed_names_->on_answer();
    take_remains();
  }

  // For a writer whose callers go by names. One with a spool does so from its start.
  void watch_names() {
    if (!passed_names_) old_names_.emplace(context_);
  }

  // A script's caller waits for the directory, perhaps with a new sensor's record in hand.
  void begin_registration(Now now);
  void end_registration(Uptime began_at, Now now);

  // Once that has taken long, the group whose frontier is held for such records.
  std::optional<GroupId> group_for_new_sensors() const { return group_for_new_sensors_; }

  // Takes on sensors of the catalogue. Harmless if repeated.
  Result<> adopt(std::span<const SensorId> sensors, Now now);

  // No more records are expected of these, so they hold no seal until they are adopted again.
  void release(std::span<const SensorId> sensors);

  // Releases those of them that another writer has, and gives them.
  std::vector<SensorId> release_denied(std::span<const SensorId> sensors);

  // Sources are polled in each turn, after the clock is read. Records may also be pushed.
  void add_source(Source& source);
  void add_source(CallersQueue& queue);
  void remove_source(Source& source);
  void offer(std::span<const Offer> offers, Now now);
  void expect(SensorId sensor, const Expectation& expectation) override;
  bool full() const override;

  void start_keys_at(Now now) { context_.keys.start_again(now); }

  // From any thread.
  Key next_key(SensorId sensor, Uptime now) { return context_.keys.next(sensor, now); }

  // Makes a script open its streams though it has nothing to send.
  void wake(Now now);

  // Nothing more will be offered, so no gap in a count is waited for.
  void end_input();

  // Closes each stream once all its records have verdicts.
  void finish();
  bool finished() const;

  // Another gateway of this slot gets its sources, or hears what this one no longer does. So it
  // seals no more, and `finish` leaves their streams for that one to take over.
  void expect_successor() { context_.holds.take({HoldReason::handover}); }

  // For a clean stop: writes to the spool all that has no verdict, now and from now on.
  bool has_spool() const { return spool_.has_value(); }
  void spool_all();
  bool spooled_all() const { return spool_->closed(); }

  // An earlier run has records in a spool that it still uses. Meanwhile nothing is judged or
  // sealed.
  void await_spool(bool awaits);

  // Whether its callers may name a sensor whose spooled records still wait for the catalogue.
  bool is_fetching_for_remains() const {
    return context_.setup.options.adopts_on_arrival && spool_->awaits_sensors();
  }

  // Offers what the spool has been given since its start.
  void take_remains();

  // Somebody has been told of `status().lost_span`, so the next run need not repeat it.
  void on_lost_span_told() { spool_->on_lost_span_told(); }
  std::optional<Shedder::Loss> take_shed() { return shedder_.take_untold(); }
  Spool* spool() { return spool_ ? &*spool_ : nullptr; }
  const Spool* spool() const { return spool_ ? &*spool_ : nullptr; }

  // Refuses every record from now on, and leaves to the spool what has no verdict.
  void stop(Error why) { fatal_ = fatal_.value_or(std::move(why)); }

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer /*peer*/, Now /*now*/) override {}
  Uptime on_turn(Now now) override;

  // As of the last turn: whether the source will be polled soon enough, whatever comes to it.
  bool lets_gather(const Source& source) const;

  // After a turn that is to be followed by another at `next`: until when the acks of its batches
  // may gather, and so any message. If it gives a time, none need be handed on before.
  std::optional<Uptime> let_acks_gather(Uptime next);

  // Every record offered before this has its verdict, or is known to have one.
  Uptime oldest_pending() const;

  // One of these that another writer has, if there is one.
  std::optional<Error> denial(std::span<const SensorId> sensors) const;
  bool is_ready_for(std::span<const SensorId> sensors) const;  // It writes them, or stands by.
  GatewayStatus status() const;
  const Replayed& replayed() const { return context_.replayed; }

  // The laggards. The rest of the report is the caller's to fill.
  GatewayReport report() const;

  // Adds the clocks of a few sensors from id `next` on, since all at once would delay a seal.
  // Gives the id to go on from, if there are more.
  std::optional<SensorId> report_clocks(SensorId next, std::vector<ClockReport>& clocks) const;

  // Null while a `ClockedSource` is given them instead.
  ClockDoubts* doubts() { return clocked_source_ == nullptr ? &clock_doubts_ : nullptr; }

  const std::optional<Error>& fatal() const { return fatal_; }
  Instant clock() const { return context_.clock; }
  Life life() const { return context_.dataset->life; }

  // Those that it may have to ask about a cause at any moment. A script lists none.
  std::map<GroupId, Nodes> rosters() const;
  Duration wall_clock_error() const { return clock_.wall_error(); }

 private:
  struct Place {
    Writer* writer = nullptr;
    std::uint32_t index = 0;

    // A gateway's writers are all of one kind.
    GroupWriter& live() const { return static_cast<GroupWriter&>(*writer); }
    ArchiveWriter& archive() const { return static_cast<ArchiveWriter&>(*writer); }
  };

  struct Polled {
    Source* source = nullptr;
    Instant drained;
    std::optional<PushBack> caller;
    Uptime told_a_wait_at = long_ago;  // Only then can its records gather, and keep their arrivals.
    Duration gathering = Source::gathering_max;
    bool is_busy = false;
  };

  struct Move {
    Place to;
    std::optional<Instant> after;    // Once it is chosen.
    std::optional<Uptime> ready_at;  // Since then it has lacked only a sign of the old group.
  };

  void offer(std::span<const Offer> offers) override;
  const Place* place_of(SensorId sensor) const;
  void take(std::span<const Offer> offers);
  void take_or_shed(std::span<const Offer> offers);
  void note_times(std::span<const Offer> offers);
  void hear(const Offer& offer);
  void refuse(const Offer& offer);
  void refuse_misnamed();
  const std::string* refusal_of(SensorId sensor) const;
  void recover();
  void place(const Sensor& sensor);
  const Place* place_for_leftovers(SensorId id);
  void judge_doubted();
  bool read_clock(Now now);
  void note_clock_moved(Duration by);
  void hear_node(GroupId group, NodeId node, Instant clock, Instant sealed, Uptime not_before);
  Uptime poll_sources();
  Duration let_gather(Polled& polled, std::uint64_t offered, bool prompt);
  Uptime drain_late();
  Uptime tend_spool();
  void shed_late();
  std::size_t count_groups() const;
  void on_key_message(NodeId from, GroupId group, const KeyMessage& message);
  template <class Kind>
  Kind& writer_in(std::map<GroupId, Kind>& writers, GroupId group);
  GroupWriter& writer_of(GroupId group);
  Writer::Memory memory() const;
  std::size_t pressure() const;
  bool has_ample_room() const;

  // new_sensors.cpp
  Uptime keep_room_for_new_sensors();

  // moves.cpp
  void plan_move(SensorId sensor);
  void advance_moves();
  bool advance(SensorId sensor, Move& move);
  bool is_too_new(const Writer& from, const GroupWriter& to) const;
  void finish_writers();
  bool lift_guards();
  void hand_over(GroupWriter& from);

  Context context_;
  OwnClock clock_;
  ClockDoubts clock_doubts_{context_};
  WallCheck wall_check_{context_, clock_};
  ClockedSource* clocked_source_ = nullptr;
  std::size_t doubted_dated_ = 0;  // How many of `Context::doubted` have had a turn.
  std::optional<Spool> spool_;
  std::optional<OldNames> old_names_;
  std::optional<PassedNames> passed_names_;
  Causes causes_;
  CutOff cut_off_{context_};
  ShortCut short_cut_{context_};
  Shedder shedder_{context_};
  std::map<GroupId, GroupWriter> writers_;
  std::map<GroupId, ArchiveWriter> archive_writers_;
  std::map<GroupId, Writer*> all_writers_;
  IdTable<Place> places_;
  std::vector<Polled> sources_;
  PushBack* pushed_back_ = nullptr;  // Of the source that is being polled, if it was lately.
  std::map<SensorId, Move> moves_;
  std::optional<GroupId> group_for_new_sensors_;
  std::size_t buffer_limit_;
  std::size_t pressure_at_poll_ = 0;
  std::uint64_t offered_at_poll_ = 0;
  double late_allowance_ = 0;  // In records.
  Uptime late_paid_at_;
  std::uint64_t late_paid_for_ = 0;  // Records offered.
  Uptime offered_at_ = long_ago;
  Uptime replayed_at_ = long_ago;
  Uptime heard_through_ = never;                // What had come by then has been offered.
  Instant polled_through_ = beginning_of_time;  // The same, by the clock.
  Uptime sources_read_at_ = long_ago;           // As far as there was room.
  Uptime sources_due_at_ = never;
  Uptime gathers_until_ = never;
  std::uint64_t batches_seen_ = 0;
  unsigned gatherings_of_acks_ = 0;
  Uptime untimed_at_ = long_ago;
  bool told_a_wait_ = false;  // In this poll.
  Uptime gain_judged_at_ = long_ago;
  Instant drained_then_ = beginning_of_time;
  GroupId late_next_{};
  Uptime spool_at_ = long_ago;
  Uptime rerouted_at_ = long_ago;  // When a record last followed its sensor to another group.
  Uptime forget_at_ = long_ago;
  std::optional<Error> fatal_;
  Uptime finish_asked_at_ = never;
  bool finishing_ = false;
  bool rerouted_ = false;  // A record has gone to a group whose part of the turn may be over.
};

}  // namespace freezeframe::gateway
