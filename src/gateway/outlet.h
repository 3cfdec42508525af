// A gateway's way into one group. It passes each record and event to the part whose job that is:
//
//   Tenure   one stream after another          Judge    verdicts and stamps
//   Sensors  what is known of each             Queues   records that wait
//   Claims   taking sensors on                 Lookups  keys that may be retries
//   Sealer   seals, and cutting batches        Drafts   batches, until they are acked
//   Standby  while the other of a pair writes  Askers   other gateways' effects that wait
#pragma once

#include "gateway/sealer.h"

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

  bool standing_by() const { return tenure_.standing_by(); }
  void ask_frontier();
  const Standby& standby() const { return standby_; }

  // ---- Sensors, and their moves ----

  std::uint32_t add(const Sensor& sensor, SensorState::Presence presence);
  Sensors& sensors() { return sensors_; }
  const Sensors& sensors() const { return sensors_; }

  // Writes the pointer, and queues the sensor's records from now on. It departs once that is acked.
  void note_move(std::uint32_t index, SensorNote::Move move);
  std::vector<Departure> take_departures() { return std::exchange(departures_, {}); }
  Migrant release(const Departure& departure);
  void receive(std::uint32_t index, Migrant migrant);
  void give_up(std::uint32_t index);

  // The sensor, which is expected, will have no record here at or before `after`.
  void expect_after(std::uint32_t index, Instant after);

  // ---- State ----

  GroupId group() const { return group_; }
  Instant seal() const { return drafts_.seal(); }
  Sealer& sealer() { return sealer_; }
  const Sealer& sealer() const { return sealer_; }
  Instant acked_seal() const { return acked_seal_; }
  bool unacked_for(Duration span) const;

  // The row was made no earlier than this.
  Uptime made_after(const Row& row) const;
  bool writing() const { return tenure_.is_open() && claims_.unsettled().empty(); }
  bool closed() const { return tenure_.writer() == nullptr; }
  std::size_t buffered_bytes() const;
  Uptime oldest_pending() const;
  std::optional<Error> trouble() const { return tenure_.trouble(); }
  const std::optional<Error>& fatal() const { return tenure_.fatal(); }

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

  bool wants_stream() const;
  bool is_quiet() const;
  void start_stream();
  void start_or_end_stream();
  void on_opened(Instant floor);
  void on_closed();
  std::vector<Held> take_back_unacked();
  void take_acks();
  Uptime tend_claims();
  void load(std::uint32_t index, const SensorTail* tail);

  Context& context_;
  const GroupId group_;
  const bool archive_;
  bool touched_ = false;  // A record was offered in this turn.

  Tenure tenure_;
  Sensors sensors_;
  Drafts drafts_;
  Queues queues_;
  Claims claims_;
  Lookups lookups_;
  Judge judge_;
  Standby standby_;
  Askers askers_;
  Sealer sealer_;

  std::vector<NotedMove> noted_moves_;
  std::vector<Departure> departures_;
  Instant acked_seal_ = beginning_of_time;
  Uptime active_at_;
  bool finishing_ = false;
};

}  // namespace freezeframe::gateway
