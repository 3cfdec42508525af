// A gateway's way into one live group. It passes each record through the parts, in this order:
//
//   door/     Backlog   keeps it while it cannot be judged
//             Door      lets it in, or turns it away
//   live/     LiveLane  stamps it, once its causes are delivered
//             Sealer    cuts its batch, and works out the seal
//   outbox/   Outbox    keeps its batch until that is acked
//   late/     LateLane  looks up and logs what was turned away
//   standby/  Standby   turns away what the frontier passes while the other of a pair writes
//
// It also moves sensors in and out.
#pragma once

#include <bitset>

#include "gateway/late/late_lane.h"
#include "gateway/live/live_lane.h"
#include "gateway/live/sealer.h"
#include "gateway/standby/awaited_sensors.h"
#include "gateway/standby/standby.h"
#include "gateway/writer.h"

namespace freezeframe::gateway {

// What the rest of the gateway has to say on whether a group has a stream.
enum class StreamReason : std::uint8_t {
  visit,  // Open one: an earlier run may have left one that only a takeover closes at once.
  watch,  // Visit whenever the other of the pair has one here.
  room,   // Have one, so that the frontier waits for sensors that are yet to come.
  awaited_sensor,  // Keep it, since a sensor is to move here.
  barred_move,     // Replace it, since another writer needs one of its claims.
  absent_arrival,  // Replace it, so that the group notes the absence of a sensor that moves here.
  old_names,       // Have none, so that records which wait for a newer catalogue hold no frontier.
};

class GroupWriter final : public Writer {
 public:
  // A sensor whose records go on in another group.
  struct Departure {
    std::uint32_t index = 0;
    SensorNote::Move move;
  };

  GroupWriter(Context& context, Causes& causes, GroupId group);

  // ---- Records ----

  // Fetches what every record of the sensor needs.
  [[gnu::always_inline]] void prefetch_hot(std::uint32_t index) const {
    group_.sensors.prefetch_hot(index);
    if (!flowing_) [[unlikely]]
      group_.backlog.prefetch(index);
  }

  // And the rest of what this one will need, once that has come.
  [[gnu::always_inline]] void prefetch(std::uint32_t index, SensorTime time) const {
    group_.sensors.prefetch_clock(index, time);
    group_.waiting.prefetch(index);
  }

  // And then what those lead to.
  [[gnu::always_inline]] void prefetch_further(std::uint32_t index, const Key& key) const {
    group_.waiting.prefetch_behind(index, key);
  }

  // The hot path. `time` must be within the span of instants.
  [[gnu::always_inline]] void take(std::uint32_t index, const Offer& offer) {
    touched_ = true;
    if (!group_.sensors.is_usual(index, offer)) [[unlikely]]
      return take_unusual(index, offer);
    std::uint32_t flags = offer.flags;
    const Instant base = group_.sensors.observe(index, offer, flags);
    if (!flowing_) [[unlikely]]
      return keep(index, offer, flags, base);
    if (!context_.surely_came_in_time(offer, base) ||
        !LiveLane::save_if_plain(group_, index, offer, flags, base)) [[unlikely]] {
      return take_with_care(index, offer, flags, base);
    }
    cut_if_full();
  }

  // Records that were kept for the group that their sensor has left.
  void take(std::uint32_t index, Held held) { group_.waiting.push(index, std::move(held)); }
  void take(std::vector<Parcel> parcels);

  // Those that other runs have left in the spool, in order.
  void take_remains(std::vector<Parcel> parcels);

  // From the other of a pair, which hands it over again for as long as the group lacks it.
  void take_handed(std::uint32_t index, const Offer& offer, std::optional<Key> follows);

  // One that seemed `future` by a clock that may have been stale.
  void take_early(std::uint32_t index, const Held& early);

  // Answers `invalid` to the sensor's records that are in no batch. None may be only in a spool.
  void refuse_unjudged(std::uint32_t index, const std::string& why);

  // Call it for each of a script's records.
  void note_time(const Offer& offer);

  // And this for a sensor that moves here.
  void note_times_of(const GroupWriter& from) { group_.had_recent |= from.group_.had_recent; }

  // ---- Events ----

  void on_message(NodeId from, const GroupMessage& message) override;
  void on_message(NodeId from, GroupId group, const KeyMessage& message) override;
  Uptime judge(bool cause_news) override;
  Uptime on_turn(bool any_guarded) override;
  void stop(const std::string& why) override;

  // Between a turn's other two steps, if there is time. Gives how much work it did.
  std::size_t drain_late();

  void set(StreamReason reason, bool applies) { stream_reasons_[raw(reason)] = applies; }

  void spool(Uptime arrived_by);
  void shed(std::size_t bytes);

  // ---- Sensors, and their moves ----

  std::uint32_t add(const Sensor& sensor, SensorState::Presence presence) override;

  // Writes the pointer, and keeps the sensor's records from now on. It departs once that is acked.
  void note_move(std::uint32_t index, SensorNote::Move move);
  bool has_room_for_a_move() const;
  std::vector<Departure> take_departures() { return std::exchange(departures_, {}); }
  Migrant release(const Departure& departure);
  std::vector<Parcel> release(std::set<SensorId> sensors) {
    return group_.backlog.take_sensors(std::move(sensors));
  }
  void receive(std::uint32_t index, Migrant migrant);
  void give_up(std::uint32_t index);

  // Sensors that are not loaded here, and that by the catalogue may have gone on to that group.
  bool has_unloaded_sensor_of(GroupId group) const;
  std::vector<SensorId> unloaded_sensors_of(GroupId group) const;

  // Those depart of which that group's tails show a later move.
  void follow_moves_in(GroupId group, const Tails& tails);

  // The sensor, which is expected, will have no record here at or before `after`.
  void expect_after(std::uint32_t index, Instant after);

  // Its move here is being noted, at that instant. It is `absent` if a script has found it with no
  // gateway, and has saved no record of it.
  void expect_arrival(std::uint32_t index, Instant after, bool absent);

  // ---- State ----

  SealHolds& holds() { return group_.holds; }
  Sealer& sealer() { return sealer_; }
  const Sealer& sealer() const { return sealer_; }
  const Standby& standby() const { return standby_; }
  Instant acked_seal() const { return acked_seal_; }

  // The row was made no earlier than this.
  Uptime made_after(const Row& row) const;
  bool has_late() const { return !late_.empty(); }
  bool has_any_past_the_door() const;  // In a batch, or in the late lane.
  std::uint64_t late_count() const { return late_.count(); }
  Memory memory() const override;
  Uptime oldest_pending() const override;

 private:
  struct NotedMove {
    Departure departure;
    std::uint64_t batch = 0;
  };

  void on_older_records();
  void take_unusual(std::uint32_t index, const Offer& given);
  void keep(std::uint32_t index, const Offer& offer, std::uint32_t flags, Instant base);
  void take_with_care(std::uint32_t index, const Offer& given, std::uint32_t flags, Instant base);
  void take_judging(std::uint32_t index, Offer offer, Instant base, const Arrival& arrival);
  void take_observed(std::uint32_t index, const Offer& offer, Instant base, const Arrival& arrival);
  void let_in(std::uint32_t index, const Offer& offer, Instant base, const Arrival& arrival);
  [[gnu::always_inline]] void cut_if_full() {
    if (group_.drafts.open().full()) [[unlikely]]
      cut();
  }
  void cut() override;
  bool replay();
  void replay(const Parcel& parcel);
  void replay(Offer& offer, Instant stamp, const Arrival& arrival);
  void tend_outbox();

  void pass_arrival(Instant after);

  bool has(StreamReason reason) const { return stream_reasons_[raw(reason)]; }
  bool is_quiet() const;
  bool expects_times() const;
  bool expects_records() const;
  bool wants_stream() const;
  void keep_open_for_the_other();
  void leave_stream_to_the_other();
  Uptime watch_the_other();
  void on_watched(const Config& config);
  void start_stream() override;
  void start_or_end_streams();
  void on_opened(const StreamWriter& writer) override;
  void on_loaded();
  void pass_beneath_floor();
  bool reads_beneath_floor() const;
  void take_back_retries();
  void on_closed() override;
  void on_config() override { standby_.on_sensors_changed(); }
  bool on_acked(const Batch& batch) override;
  void load(std::uint32_t index, const SensorTail* tail) override;
  bool has_left(std::uint32_t index, const SensorTail& tail) const;
  bool may_be_in(std::uint32_t index, GroupId group) const;

  Door door_;
  LiveLane live_;
  Sealer sealer_;
  FrontierWatch watch_;
  LateLane late_;
  Standby standby_;
  AwaitedSensors awaited_{group_};

  std::vector<NotedMove> noted_moves_;
  std::vector<Departure> departures_;
  Instant floor_ = beginning_of_time;  // The seal, when the sensors were last loaded.
  Instant acked_seal_ = beginning_of_time;
  Instant past_arrivals_ = beginning_of_time;
  Uptime filled_at_ = long_ago;        // The last draft that was cut for being full.
  std::uint64_t left_in_backlog_ = 0;  // By the last replay.
  Uptime kept_open_until_ = long_ago;
  std::bitset<raw(StreamReason::old_names) + 1> stream_reasons_;
  Term watched_term_;
  Uptime watch_at_ = long_ago;
};

}  // namespace freezeframe::gateway
