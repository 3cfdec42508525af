// Turns one merging unit's samples into records. A sample carries only its count within the second,
// so its time needs the stream's rate, and its refrTm or its arrival to say which second that is.
#pragma once

#include <array>

#include "formats/iec61850/sample_rate.h"
#include "formats/iec61850/stall.h"
#include "formats/iec61850/stated_second.h"
#include "formats/iec61850/stream.h"

namespace freezeframe::formats::iec61850 {

// These two are stored, so new fields go at the end.
struct HeldSample {
  std::uint32_t count = 0;
  std::uint32_t synch = 0;
  Arrival arrival;
  std::optional<Duration> lead;  // Of its own clock, if that was known by then.
  std::uint32_t network = 0;
  std::uint32_t rate = 0;  // Zero if that is what it waits for.
  std::optional<Stall::Bounds> bounds;
  SensorTime refreshed;  // Its refrTm, or zero.
};

// Of one stream, for a later listener that learns its rate.
struct HeldSamples {
  Identity identity;
  std::string id;
  std::uint32_t own_rate = 0;  // As in a `Sample`, and likewise its unit.
  std::uint32_t own_rate_unit = 0;
  std::vector<HeldSample> samples;
  Bytes data;
  std::uint64_t destination = 0;
};

// Some units give refrTm in TAI, GPS or local time. A clock that is checked is not so far off.
constexpr Duration stated_lead_max = std::chrono::seconds(10);

class SampledStream final : public Stream {
 public:
  // `held_bytes` counts what all streams hold until they know their rates.
  SampledStream(Identity given, std::string_view name, Port& first_port, std::size_t& held_bytes)
      : Stream(given, name, first_port), held_bytes_(held_bytes) {}

  void take(const Sample& sample, Arrival arrival, const Port& came_by);
  void tick(Arrival now) override;
  void finish() override;

  // At the end of a capture, or of its wait for proof. True if its rate is not known, or is belied,
  // and its pace suggests one.
  bool guess_rate();

  // How far its refrTm last was ahead of its arrival, if it gives one; and whether that is used.
  std::optional<Duration> stated_lead() const { return stated_lead_; }
  bool believes_stated_lead() const;

  // What gave the second of the record that its sink is being given.
  struct Basis {
    enum class Kind : std::uint8_t {
      stated,   // Its refrTm.
      nearest,  // Its arrival, by the listener's clock.
      held_up,  // The same, but its path has held it up past that second.
    };
    Kind kind = Kind::stated;
    Duration lead{};  // Of the listener's clock.
  };
  Basis basis() const { return basis_; }

  // ---- held_samples.cpp ----

  // When the first sample came that waits for the rate or its second, or the first of which there
  // is no copy. Otherwise `end_of_time`.
  Instant held_from() const;
  Instant uncopied_from() const;

  // Those of which there is no copy yet, if the first that waits had come by then.
  std::optional<HeldSamples> copy_held(Instant arrived_by);
  std::size_t copied() const;

  // Forgets those of which there is a copy. They do not count as dropped.
  void leave_copied();

  // An earlier listener's copy. They become records before this one's own.
  void inherit(HeldSamples copy);

 private:
  using Held = HeldSample;

  // Each of two redundant networks has a queue of its own, and so its own doubts.
  struct Network {
    std::uint32_t number = 0;
    RateFinder finder;
    Stall stall;
    StatedSecond stated;
    std::uint32_t last_count = 0;

    // Those that wait for their second. They came before any that waits for the rate.
    std::vector<Held> unplaced;
    Bytes data;
    std::size_t copied = 0;

    // Up to its latest sample, it has had no silence since the first of these, and no loss since
    // the second. They are by a clock with this lead.
    SensorTime heard_from;
    SensorTime whole_from;
    SensorTime latest;
    Duration lead{};

    bool has_brought(const Held& sample, Stall::Placed placed) const;
  };

  Network& network_of(const Held& sample);
  Network& add_network(std::uint32_t number);
  void release_inherited();
  void drop_inherited();

  std::uint32_t stated_rate() const;
  void follow_clock(const Sample& sample, Arrival arrival, bool follows_on);
  void on_rate_seen(std::uint32_t seen, Arrival arrival);
  bool may_go_by_rate();
  void describe();
  bool name_channels(const std::vector<Attribute>& attributes);
  void hold(const Held& sample, ByteSpan data);
  void release_held();
  void drop_held();
  void forget_held();
  std::optional<SensorTime> stated_time_of(const Held& sample, SensorTime nearest);
  bool take_stray(Network& network, const Held& sample, ByteSpan data, SensorTime nearest);
  void doubt_seconds(SensorTime from, SensorTime to);
  SensorTime time_of(std::uint32_t count, Arrival arrival);
  void give(const Held& sample, ByteSpan data);
  void restart_seconds();
  void give_placed(Network& network);
  void forget_unplaced(Network& network, std::size_t count);
  void note_brought(Network& network, const Held& sample, Stall::Placed placed) const;
  void record(const Held& sample, ByteSpan data, Stall::Placed placed, bool is_stated = false);

  std::uint32_t rate_ = 0;
  bool rate_was_seen_ = false;  // What is stated then no longer counts.
  bool is_guessed_ = false;
  std::uint32_t own_rate_ = 0;  // As in a `Sample`, and likewise its unit.
  std::uint32_t own_rate_unit_ = 0;
  Duration delay_{};  // Of the last sample.
  Instant last_taken_ = beginning_of_time;
  bool doubts_rate_ = true;  // As at its start, and after a silence in which it may have been set.
  Instant doubted_until_ = beginning_of_time;
  std::size_t unproven_ = 0;  // Records that it has given since its count last showed its rate.
  SensorTime unproven_from_;

  SensorTime refreshed_;
  Duration renewed_every_ = Duration::max();  // The least step of that.
  std::optional<Duration> stated_lead_;
  std::optional<Duration> lead_;  // That, if it is believed.

  std::vector<std::uint32_t> values_at_;     // Where each value lies in a sample,
  std::vector<std::uint32_t> qualities_at_;  // and each quality word.
  bool is_eight_pairs_ = false;

  std::vector<Held> held_;
  Bytes held_data_;
  std::size_t& held_bytes_;
  std::size_t copied_ = 0;     // Of those.
  bool held_in_vain_ = false;  // The last were dropped, so no more are copied.
  std::vector<HeldSamples> inherited_;

  std::vector<Network> networks_;
  StraySamples strays_;
  SensorTime doubted_from_;  // The last span that its sink was told may be in the wrong second.
  SensorTime doubted_to_;
  Basis basis_;
  bool knew_second_ = true;  // Of the last record.

  // Hashes of the last samples, by their counts. A redundant network delivers each twice.
  std::array<std::uint64_t, 128> recent_{};
};

}  // namespace freezeframe::formats::iec61850
