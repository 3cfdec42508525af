// A gateway's way into one group: its sensors there, and one stream after another.
//
//   outlet.cpp          opening and closing streams, and standing by
//   outlet_sealing.cpp  seals and batches
//   outlet_claims.cpp   taking sensors on (G1), and handing them over
//   outlet_judging.cpp  from an offer to a verdict
#pragma once

#include "gateway/causes.h"
#include "gateway/lookups.h"
#include "gateway/sensor_state.h"

namespace freezeframe::gateway {

class Outlet {
 public:
  // A sensor whose records go on in another group.
  struct Departure {
    std::uint32_t index = 0;
    SensorNote::Move move;
  };

  Outlet(Context& context, Causes& causes, GroupId group);

  // ---- Records ----

  // The hot path. `time` must be within the span of instants.
  void take(std::uint32_t index, const Offer& offer) {
    SensorState& sensor = sensors_[index];
    if ((offer.flags & ~plain_flags) != 0 || offer.values.size() != sensor.values_size || archive_)
        [[unlikely]] {
      return take_unusual(index, offer);
    }
    const Instant base = observe(sensor, offer);
    const std::uint32_t flags = offer.flags | (sensor.clock.corrects() ? flag::corrected : 0);
    if (!sensor.flowing || !offer.causes.empty() || base <= seal_ ||
        base > context_.clock + ahead_slack || !sensor.stamper.take_if_next(offer.key, base))
        [[unlikely]] {
      return admit(index, offer, flags, base);
    }
    drafts_.open().save(offer, flags, {base}, sensor.layout, sensor.latest);
    if (sensor.rising && sensor.clock.steady()) reported_[index] = base;
    touched_ = true;
    if (drafts_.open().bytes() >= draft_bytes_max) [[unlikely]]
      cut(seal_);
  }

  [[gnu::always_inline]] void prefetch(std::uint32_t index) const {
    const auto* state = reinterpret_cast<const char*>(sensors_.data() + index);
    __builtin_prefetch(state, 1);
    __builtin_prefetch(state + 64, 1);
    if (any_corrected_) __builtin_prefetch(state + 128, 1);
  }

  // ---- Events ----

  void on_message(NodeId from, const GroupMessage& message);
  void on_tails(const Tails& tails);
  void on_found(GroupId from, const FoundVerdicts& found);
  void on_cause_news() { may_release_ = true; }

  // Judges what no longer has to wait. Causes that this brings up are asked about before `on_turn`.
  // True if it has left some for the next turn.
  bool release_queued();
  Uptime on_turn();

  // Opens a stream even with nothing to send; or closes it for good once all is acked.
  void wake() { active_at_ = context_.now.steady; }
  void finish() { finishing_ = true; }

  // Refuses all that has no verdict, and whatever comes later.
  void stop(const std::string& why);

  // ---- Standing by ----

  bool standing_by() const;
  void ask_frontier();
  void on_frontier(const Frontier& answer);

  // Drops the queued records that the other gateway has sealed past.
  void trim();

  // Falls silent now and then, for long enough that the other of the pair takes over if it can.
  void make_way();

  // Whether none of the sensors here can have been moved away, unnoticed, at or before `instant`.
  bool knows_moves_through(Instant instant) const;

  // The other of the pair may have moved a sensor here, at or before the floor, that is still
  // thought to be elsewhere. Until that is ruled out, the seal stays by this floor.
  std::optional<Instant> guard() const { return guard_; }
  void lift_guard() { guard_.reset(); }

  // ---- Sensors ----

  std::uint32_t add(const Sensor& sensor, SensorAffairs::Presence presence);
  const std::vector<SensorState>& sensors() const { return sensors_; }
  void retime(std::uint32_t index, const Timing& timing);
  void shift_clocks(Duration by);

  // Whether the sensor's tail is loaded, in an open stream.
  bool holds(std::uint32_t index) const;

  // No on-time record of the sensor is still to come, or to be judged, with a base time at or
  // before this.
  Instant safe_through(std::uint32_t index) const;

  // Writes the pointer, and queues the sensor's records from now on. It departs once that is acked.
  void note_move(std::uint32_t index, SensorNote::Move move);
  std::vector<Departure> take_departures() { return std::exchange(departures_, {}); }
  SensorState release(const Departure& departure);
  void receive(std::uint32_t index, SensorState sensor);
  void give_up(std::uint32_t index);

  // The seal goes no further while a move into or out of this group is under way.
  void pin_seal(Instant pin) { pin_ = std::min(pin_, pin); }
  void unpin_seal() { pin_ = end_of_time; }

  // The sensor, which is expected, will have no record here at or before `after`.
  void expect_after(std::uint32_t index, Instant after);

  // ---- State ----

  GroupId group() const { return group_; }
  Instant seal() const { return seal_; }
  Instant acked_seal() const { return acked_seal_; }
  bool unacked_for(Duration span) const;

  // The row was made no earlier than this.
  Uptime made_after(const Row& row) const;
  bool has_sensors() const { return present_ > 0; }
  bool writing() const { return is_open() && unsettled_.empty(); }
  bool closed() const { return !writer_; }
  std::size_t buffered_bytes() const;
  Uptime oldest_pending() const;
  std::optional<Error> trouble() const;
  const std::optional<Error>& fatal() const { return fatal_; }

  // The sensor that is keeping the seal furthest back, and why.
  std::optional<LaggardReport> laggard() const;

 private:
  // Flags that the hot path can pass on as they are.
  static constexpr std::uint32_t plain_flags =
      ~(flag::corrected | flag::lifted | flag::untimed | flag::leap_second);

  // The clock is read before the sources, so a record may seem this much ahead and not be.
  static constexpr Duration ahead_slack = 500us;

  // With one more record of the largest size, a draft still encodes within `batch_size_max`.
  static constexpr std::size_t draft_bytes_max = 1 << 20;

  struct Loading {
    AskTails ask;
    std::vector<std::uint32_t> indexes;  // In the order of `ask.sensors`.
    bool authoritative = false;          // Else it only looks for moves, while standing by.
    Uptime ask_at = long_ago;
  };

  struct NotedMove {
    Departure departure;
    std::uint64_t batch = 0;
  };

  Instant observe(SensorState& sensor, const Offer& offer) {
    return sensor.clock.observe(offer.time, offer.key.seq, (offer.flags & flag::unlocked) != 0,
                                context_.clock - offer.waited, context_.limits);
  }

  // outlet.cpp
  bool is_open() const { return open_ && !closing_; }
  bool wants_stream() const;
  bool is_quiet() const;
  Duration takeover_patience() const;
  void start_stream();
  void follow_writer();
  void on_opened();
  void on_closed();
  void take_acks();

  // outlet_sealing.cpp
  Duration lateness() const;
  Instant least_reported();
  Instant furthest_seal();
  Duration regular_period() const;
  Uptime cut_if_due();
  void cut(Instant seal);
  void tend_some_sensors();

  // outlet_claims.cpp
  void want(std::uint32_t index);
  Uptime tend_claims();
  std::vector<SensorId> sensors_to_claim() const;
  bool tend_rivals();
  bool is_alive(const Stream& stream, SensorAffairs::Rival& rival) const;
  void deny(std::uint32_t index, std::string why);
  void start_loading();
  Instant recall_after(std::span<const std::uint32_t> indexes) const;
  void load(std::uint32_t index, const SensorTail* tail);
  void drop_if_overheard(SensorAffairs& affairs, const Key& saved);
  void inherit_correction(SensorState& sensor, const ClockTracker::Memory& memory);
  bool follow_move(std::uint32_t index, const SensorTail& tail);
  void write_note(SensorState& sensor, std::optional<SensorNote::Move> move);

  // outlet_judging.cpp
  void take_unusual(std::uint32_t index, const Offer& offer);
  void admit(std::uint32_t index, Offer offer, std::uint32_t flags, Instant base);
  void enqueue(std::uint32_t index, Held held, bool in_front = false);
  void requeue(std::vector<Held> offers);
  std::size_t release_queue(std::uint32_t index);
  void refuse_queue(std::uint32_t index, const std::string& why);
  void update_flow(std::uint32_t index);
  bool judge(std::uint32_t index, const Offer& offer, Instant base, const Held* held);
  void judge_new(std::uint32_t index, const Offer& offer, Instant base, Causes::Outcome causes);
  void look_up(SensorState& sensor, Held held);
  void repeat(SensorState& sensor, const Offer& offer, const Judged& first);
  Causes::Outcome outcome_of(std::span<const Token> causes);
  std::optional<Verdict> fault_in_time(const SensorState& sensor, std::uint32_t flags,
                                       Instant base) const;
  void update_reported(std::uint32_t index, std::uint32_t flags);

  Context& context_;
  Causes& causes_;
  const GroupId group_;
  const bool archive_;

  std::vector<SensorState> sensors_;
  std::vector<Instant> reported_;  // For each sensor, the base time reported without a gap.
  Instant seal_ = beginning_of_time;
  Drafts drafts_;
  bool touched_ = false;  // A record was offered since `reported_least_` was worked out.
  bool any_corrected_ = false;
  Instant reported_least_ = beginning_of_time;
  std::size_t search_from_ = 0;
  Instant pin_ = end_of_time;

  std::map<SensorId, std::uint32_t> index_of_;
  std::size_t present_ = 0;
  std::vector<std::uint32_t> unsettled_;  // Their claims are wanted or loading.
  std::vector<std::uint32_t> queued_;     // They have a queue.
  bool claims_changed_ = false;
  bool may_release_ = false;
  bool urgent_ = false;  // An effect in the open draft has held the seal already.
  std::optional<Loading> loading_;
  Uptime claim_at_ = never;
  Lookups lookups_;
  std::vector<NotedMove> noted_moves_;
  std::vector<Departure> departures_;
  std::uint32_t tend_next_ = 0;

  std::optional<StreamWriter> writer_;
  Nodes replicas_;
  Nonce nonce_{};
  StreamId last_stream_{};
  Term term_seen_;
  bool open_ = false;
  bool closing_ = false;
  bool finishing_ = false;
  bool stood_by_ = false;
  Instant floor_ = beginning_of_time;
  Instant acked_seal_ = beginning_of_time;
  std::optional<Instant> guard_;
  Instant frontier_ = beginning_of_time;  // But no further than a move that is yet to be followed.
  std::size_t frontier_asks_ = 0;
  Uptime repeated_at_ = long_ago;
  Uptime asked_at_;  // For the latest stream.
  Uptime cut_at_ = long_ago;
  Uptime silent_until_ = long_ago;
  int sixteenths_ = 15;  // Of an unawaited period, until the next batch.
  Uptime active_at_;
  Uptime reopen_at_ = long_ago;
  std::optional<Error> trouble_;
  std::optional<Error> fatal_;
  std::optional<std::string> stopped_;
};

}  // namespace freezeframe::gateway
