// A gateway's way into one group: its sensors there, and one stream after another. It opens and
// closes the streams, seals them, and passes each event to the part whose job that is.
#pragma once

#include "gateway/askers.h"
#include "gateway/pacer.h"
#include "gateway/standby.h"

namespace freezeframe::gateway {

class Outlet {
 public:
  // A sensor whose records go on in another group.
  struct Departure {
    std::uint32_t index = 0;
    SensorNote::Move move;
  };

  Outlet(Context& context, Causes& causes, GroupId group);
  Outlet(const Outlet&) = delete;  // Its parts refer to each other.
  Outlet& operator=(const Outlet&) = delete;

  // ---- Records ----

  // The hot path. `time` must be within the span of instants.
  [[gnu::always_inline]] void take(std::uint32_t index, const Offer& offer) {
    touched_ = true;
    if (!is_usual(index, offer)) [[unlikely]]
      return take_unusual(index, offer);
    std::uint32_t flags = offer.flags;
    const Instant base = sensors_.observe(index, offer, flags);
    if (standby_.keeping() || !judge_.save_if_plain(index, offer, flags, base)) {
      admit(index, offer, flags, base);
    }
  }

  // Takes as many of a frame as it can at once, perhaps none, and gives their number.
  std::size_t take(std::uint32_t index, Frame frame);

  // ---- Events ----

  void on_message(NodeId from, const GroupMessage& message);
  void on_tails(const Tails& tails);
  void on_found(GroupId from, const FoundVerdicts& found) { judge_.on_found(from, found); }
  void on_frontier(const Frontier& answer);
  void on_ask(NodeId via, const AskWriter& ask) { askers_.add(via, ask); }
  void on_cause_news() { queues_.stir(); }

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
  const Standby& standby() const { return standby_; }

  // Falls silent now and then, for long enough that the other of the pair takes over if it can.
  void make_way();

  // The other of the pair may have moved a sensor here, at or before the floor, that is still
  // thought to be elsewhere. Until that is ruled out, the seal stays by this floor.
  std::optional<Instant> guard() const { return guard_; }
  void lift_guard() { guard_.reset(); }

  // ---- Sensors, and their moves ----

  std::uint32_t add(const Sensor& sensor, SensorState::Presence presence);
  Sensors& sensors() { return sensors_; }
  const Sensors& sensors() const { return sensors_; }

  // No on-time record of the sensor is still to come, or to be judged, with a base time at or
  // before this.
  Instant safe_through(std::uint32_t index) const;

  // Writes the pointer, and queues the sensor's records from now on. It departs once that is acked.
  void note_move(std::uint32_t index, SensorNote::Move move);
  std::vector<Departure> take_departures() { return std::exchange(departures_, {}); }
  Migrant release(const Departure& departure);
  void receive(std::uint32_t index, Migrant migrant);
  void give_up(std::uint32_t index);

  // The seal goes no further while a move into or out of this group is under way.
  void pin_seal(Instant pin) { pin_ = std::min(pin_, pin); }
  void unpin_seal() { pin_ = end_of_time; }

  // The sensor, which is expected, will have no record here at or before `after`.
  void expect_after(std::uint32_t index, Instant after);

  // ---- State ----

  GroupId group() const { return group_; }
  Instant seal() const { return drafts_.seal(); }
  Instant acked_seal() const { return acked_seal_; }
  bool unacked_for(Duration span) const;

  // The row was made no earlier than this.
  Uptime made_after(const Row& row) const;
  bool writing() const { return is_open() && claims_.unsettled().empty(); }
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

  struct NotedMove {
    Departure departure;
    std::uint64_t batch = 0;
  };

  Judge::Parts parts() { return {sensors_, queues_, claims_, lookups_, drafts_}; }
  bool is_usual(std::uint32_t index, const Offer& offer) {
    return (offer.flags & ~plain_flags) == 0 && !archive_ &&
           offer.values.size() == context_.layouts.values_size(sensors_.lane(index).layout);
  }
  void take_unusual(std::uint32_t index, const Offer& offer);
  void admit(std::uint32_t index, const Offer& offer, std::uint32_t flags, Instant base);

  bool is_open() const { return open_ && !closing_; }
  bool wants_stream() const;
  bool is_quiet() const;
  void start_stream();
  void follow_writer();
  void on_opened();
  void on_closed();
  std::vector<Held> take_back_unacked();
  void take_acks();
  Uptime tend_claims();
  void load(std::uint32_t index, const SensorTail* tail);

  Duration lateness() const;
  Instant least_reported();
  Instant furthest_seal();
  Pacer::State pace();
  Uptime cut_if_due();
  void cut(Instant seal);
  void tend_some_sensors();
  void write_note(std::uint32_t index, std::optional<SensorNote::Move> move);

  Context& context_;
  const GroupId group_;
  const bool archive_;
  bool touched_ = false;  // A record was offered in this turn.

  Sensors sensors_;
  Drafts drafts_;
  Queues queues_;
  Claims claims_;
  Lookups lookups_;
  Judge judge_;
  Standby standby_;
  Askers askers_;
  Pacer pacer_;

  std::vector<NotedMove> noted_moves_;
  std::vector<Departure> departures_;
  Instant pin_ = end_of_time;
  std::optional<Instant> guard_;
  std::uint32_t tend_next_ = 0;

  std::optional<StreamWriter> writer_;
  Nodes replicas_;
  Nonce nonce_{};
  StreamId last_stream_{};
  Term term_seen_;
  bool open_ = false;
  bool closing_ = false;
  bool finishing_ = false;
  Instant acked_seal_ = beginning_of_time;
  Uptime asked_at_;  // For the latest stream.
  Uptime active_at_;
  Uptime reopen_at_ = long_ago;
  std::optional<Error> trouble_;
  std::optional<Error> fatal_;
};

}  // namespace freezeframe::gateway
