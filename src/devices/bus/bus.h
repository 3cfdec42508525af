// The Sampled Values and GOOSE that a gateway hears on its network interfaces.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "devices/bus/packet_ring.h"
#include "devices/heard.h"
#include "devices/misread_span.h"
#include "devices/packet_stamps.h"
#include "devices/settings.h"
#include "formats/iec61850/decoder.h"

namespace freezeframe::devices {

constexpr const char* fallen_silent = "it has fallen silent";

// The tag of a GOOSE sensor whose publisher may be silent for longer than most.
constexpr std::string_view lifetime_tag = "allowed_to_live";
constexpr Duration usual_lifetime_max = std::chrono::seconds(5);

// One protocol on one interface.
struct Tap {
  TapSettings settings;
  bool listed = true;  // Otherwise it is kept only for its counts, and in case it is listed again.
  std::unique_ptr<PacketRing> ring;
  iec61850::Port port;
  std::string trouble;  // Why nothing is heard there.
  std::uint64_t frames = 0;
  std::uint64_t kernel_drops = 0;
  std::uint64_t missing = 0;  // Of its streams that have ended.
  RouteLosses losses;
  std::vector<RoutePtr> stand_ins;         // For publishers that are not heard, until they are.
  std::vector<MisreadSpan> misread_spans;  // Of its streams, until they are collected.
  PacketStamps stamps;
  Instant last_arrival;
  std::uint64_t logged_damage = 0;
  Uptime log_damage_at = long_ago;
};

// Puts one stream's records on its route.
class HeardStream final : public Heard, public iec61850::Sink {
 public:
  HeardStream(const iec61850::Stream& heard, std::deque<Tap>& taps, Router& router,
              Duration measuring_time);

  const Waits& waits() const override { return tap().settings.waits; }
  bool is_relay() const override { return stream.identity.protocol == iec61850::Protocol::goose; }
  void tick(Instant read_through);

  void on_described(const iec61850::Stream& /*stream*/) override;
  std::uint8_t* add(SensorTime time, Instant arrival, std::uint32_t flags) override;
  void on_break() override { missing.restart(); }
  void leave_route();
  PmuFacts facts_with(const TapSettings& settings) const;

  void on_mistimed(std::size_t /*count*/, SensorTime first, SensorTime last) override;
  void on_seconds_in_doubt(SensorTime first, SensorTime last) override;
  void on_second_unknown(SensorTime first) override;
  std::uint8_t* add_hearsay(SensorTime time, Instant arrival, std::uint32_t flags) override;
  void follow_lifetime();

  Tap& tap() const { return taps_[stream.port->number]; }
  std::uint64_t count_missing() const;

  const iec61850::Stream& stream;
  bool silent = false;
  std::string trouble;  // As last logged.

 private:
  Duration unusual_lifetime() const;
  void doubt(SensorTime first, SensorTime last, const char* why);
  Reading reading_of(SensorTime time, Instant arrival, std::uint32_t flags);
  void follow_sample(SensorTime time, Instant arrival, std::uint32_t& flags);

  std::deque<Tap>& taps_;
  Duration measuring_time_;
  Instant ticked_arrival_;  // Its last frame's, at the last tick.
  Duration lifetime_{};     // As its sensor was last described.
  std::uint64_t samples_ = 0;
  Duration lead_{};                         // Of the gateway's clock, at the last sample.
  Duration least_delay_ = Duration::max();  // In this stretch of samples,
  Duration usual_delay_ = Duration::max();  // and in it or the last.
};

class Bus {
 public:
  using Rings = std::map<std::string, Result<std::unique_ptr<PacketRing>>>;  // By label.

  Bus(const ArrivalClock& clock, Router& router, Duration measuring_time);

  // Those of `wanted` that are not among `had`, which hear from now on. It is slow, so no lock
  // should be held.
  static Rings open_rings(const std::vector<TapSettings>& wanted,
                          const std::vector<TapSettings>& had = {});

  // From now on it hears just these. It takes their new rings, and leaves there those that it is
  // done with.
  void listen_to(const std::vector<TapSettings>& wanted, Rings& rings);

  // Reads what has arrived, until `must_stop`. False if it had to.
  bool read(const std::function<bool()>& must_stop);

  // No frame that came before this is still to be read.
  Instant unread_from() const;

  // Call it every few milliseconds, with an arrival up to which all has been read.
  void tick(Instant read_through);

  // The same, but before each seal. The end of a relay's lifetime is a record, and has that time.
  void follow_relays(Instant read_through);

  // That record of a sensor was not saved.
  void on_rejected(SensorId sensor, SensorTime time);

  // Only for one of a pair.
  void on_role(GroupId group, bool writes);

  // No more will be read. Samples that wait for a rate can still be copied.
  void close();

  // Of the samples that wait for their streams' rates. See `SampledStream`.
  struct Held {
    Instant from = end_of_time;
    Instant uncopied_from = end_of_time;
    std::size_t copied = 0;
  };
  Held held() const;
  std::vector<iec61850::HeldSamples> copy_held(Instant arrived_by);
  bool inherit(const iec61850::HeldSamples& copy);  // False if no entry wants them.

  // Whether it has listened for long enough to know its streams and their delays.
  bool measured() const;

  const std::deque<Tap>& taps() const { return taps_; }
  std::vector<HeardStream*> streams() const;
  std::vector<MisreadSpan> take_misread_spans();

  Tap& goose_tap();  // The first that is listed, or else one that hears nothing.
  iec61850::Arrival now() const { return {clock_.now(), clock_.setting().gateways_lead}; }

  std::set<std::string> unheard;  // The labels of publishers that only an earlier run heard.

 private:
  void observe_again(const std::function<bool(Route&, const iec61850::GooseStream&)>& lacks_state);
  Tap* tap_with_oldest_block();
  static void look_after(Tap& tap, Instant now);
  void end_streams(const std::function<bool(const HeardStream&)>& has_ended);
  bool has_successor(const HeardStream& heard) const;
  std::vector<iec61850::SampledStream*> sampled_streams() const;

  const ArrivalClock& clock_;
  const Instant measured_at_;
  std::map<GroupId, bool> writes_;  // Empty unless it is one of a pair.
  std::deque<Tap> taps_;
  iec61850::Decoder decoder_;
  std::vector<iec61850::HeldSamples> left_;  // By the streams that it has closed.
  std::size_t left_count_ = 0;
  Instant read_through_;
  Uptime look_after_at_ = long_ago;
};

}  // namespace freezeframe::devices
