// An outlet's sensors, by index.
//
// Between one record of a sensor and its next, thousands of others pass through the processor's
// cache. So what a record costs is the memory that it touches, and the usual one touches a `Lane`.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "gateway/draft.h"
#include "gateway/sensor_state.h"
#include "gateway/window.h"

namespace freezeframe::gateway {

// The clock is read before the sources, so a record may seem this much ahead and not be.
constexpr Duration ahead_slack = 500us;

struct alignas(64) Lane {
  Window window;  // Open only while the sensor is flowing.
  Link latest;
  std::uint32_t layout : 22 = 0;
  std::uint32_t spell : 8 = 0;    // In which its clock was last observed.
  std::uint32_t trusted : 1 = 0;  // Its times needed no correction then.
  std::uint32_t reports : 1 = 0;  // It is rising, and has no gap but in its window.
};

static_assert(sizeof(Lane) == 64);

// A sensor on its way from one outlet to another.
struct Migrant {
  SensorState state;
  Stamper stamper;
  ClockTracker clock;
};

class Sensors {
 public:
  explicit Sensors(Context& context) : context_(context) {}

  // Gives its index, and whether it is new here. One that had gone starts afresh.
  std::pair<std::uint32_t, bool> add(const Sensor& sensor, SensorState::Presence presence);
  Migrant take_out(std::uint32_t index);
  void put_in(std::uint32_t index, Migrant migrant);
  void give_up(std::uint32_t index);
  void retime(std::uint32_t index, const Timing& timing);
  void shift_clocks(Duration by);

  std::uint32_t size() const { return static_cast<std::uint32_t>(states_.size()); }
  bool any_present() const { return present_ > 0; }
  std::optional<std::uint32_t> find(SensorId id) const;
  std::uint32_t index_of(SensorId id) const { return indexes_.at(raw(id)); }

  SensorState& operator[](std::uint32_t index) { return states_[index]; }
  const SensorState& operator[](std::uint32_t index) const { return states_[index]; }
  Lane& lane(std::uint32_t index) { return lanes_[index]; }
  ClockTracker& clock(std::uint32_t index) { return clocks_[index]; }
  const ClockTracker& clock(std::uint32_t index) const { return clocks_[index]; }

  // This closes the window, so that the stamper is up to date.
  Stamper& stamper(std::uint32_t index) {
    close_window(index);
    return stampers_[index];
  }

  // A retry that cannot be looked up must not be denied, since its first attempt may be saved.
  Verdict refusal_of(std::uint32_t index, const Key& key) {
    return stamper(index).surely_new(key) ? Verdict::invalid : Verdict::unknown;
  }

  // ---- Flow ----

  // Whether the stream is open, and will take more batches.
  void set_writable(bool writable);

  // Whether the sensor's tail is loaded, in such a stream.
  bool holds(std::uint32_t index) const;

  // Whether its records may be judged; and whether as they come, since none is queued.
  bool is_ready(std::uint32_t index) const;
  bool is_flowing(std::uint32_t index) const;

  // Whoever stops a sensor flowing must close its window.
  void close_window(std::uint32_t index) { lanes_[index].window.close(stampers_[index]); }
  void open_window(std::uint32_t index, Instant seal);

  // ---- The usual record ----

  // Fetch what a record will need: first its lane, and once that has come, its clock.
  [[gnu::always_inline]] void prefetch_lane(std::uint32_t index) const {
    __builtin_prefetch(lanes_.data() + index, 1);
    __builtin_prefetch(reported_.data() + index, 1);
  }
  [[gnu::always_inline]] void prefetch_clock(std::uint32_t index, SensorTime time) const {
    if (is_watched_enough(index, time)) return;
    for (std::size_t at = 0; at < sizeof(ClockTracker); at += 64) {
      __builtin_prefetch(reinterpret_cast<const char*>(clocks_.data() + index) + at, 1);
    }
  }

  // Notes an arrival and gives its base time. Adds to `flags` if that is corrected.
  Instant observe(std::uint32_t index, const Offer& offer, std::uint32_t& flags) {
    if (is_watched_enough(index, offer.time) && (flags & flag::unlocked) == 0) {
      return Instant{offer.time.time_since_epoch()};
    }
    return observe_clock(index, offer, flags);
  }

  // How many of a frame, which starts with this sensor, are of the next sensors here and need no
  // correction.
  std::size_t trusted_in(std::uint32_t index, Frame frame) const;

  // Notes the arrival of those, and gives their number.
  std::size_t observe(std::uint32_t index, Frame frame);

  // True if the key is new and `base`, which is above the seal, can be its stamp as it is.
  [[gnu::always_inline]] bool save(std::uint32_t index, const Key& key, Instant base,
                                   Instant seal) {
    Lane& lane = lanes_[index];
    if (!lane.reports) return seal < gap_ends_[index] && lane.window.save(key, base, seal);
    // The stamp that the window opened with may have been lifted, and so says nothing.
    const Instant before = lane.window.through();
    if (!lane.window.save(key, base, seal)) return false;
    if (lane.window.through() != before) set_reported(index, lane.window.through());
    return true;
  }

  // The same for as many of an observed frame as can be. Gives their number.
  std::size_t save(std::uint32_t index, Frame frame, Instant seal);

  // ---- Reports ----

  // The base time up to which it has reported without a gap.
  Instant reported(std::uint32_t index) const { return reported_[index]; }
  void set_reported(std::uint32_t index, Instant through) {
    reported_[index] = through;
    least_reported_.reset();
  }

  // The least of those, or `beginning_of_time` if that is no further than `anyway`.
  Instant least_reported(Instant anyway);
  std::optional<std::uint32_t> slowest() const;
  void set_rising(std::uint32_t index, bool rising);

 private:
  // A trusted clock is only watched, so one record in each spell of 34 ms is enough: it is all that
  // a slow sensor gives. Spells are staggered, so that a frame's sensors do not all start one.
  static std::uint8_t spell_of(std::uint32_t index, SensorTime time) {
    return ((time.time_since_epoch().count() >> 20) + index / 16) >> 5;
  }

  // A straggler may be of the spell before.
  bool is_watched_enough(std::uint32_t index, SensorTime time) const {
    const Lane& lane = lanes_[index];
    return lane.trusted && static_cast<std::uint8_t>(lane.spell - spell_of(index, time)) <= 1;
  }

  template <class Visit>
  std::size_t visit_trusted(std::uint32_t index, Frame frame, Visit visit) const;
  Instant observe_clock(std::uint32_t index, const Offer& offer, std::uint32_t& flags);

  Context& context_;
  std::vector<Lane> lanes_;
  std::vector<SensorId> ids_;
  std::vector<Instant> reported_;
  std::vector<Instant> gap_ends_;  // The seal from which a lane that does not report may do so.
  std::vector<ClockTracker> clocks_;
  std::optional<Instant> least_reported_;
  bool writable_ = false;
  std::size_t search_from_ = 0;
  std::size_t present_ = 0;
  std::vector<Stamper> stampers_;
  std::vector<SensorState> states_;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> indexes_;  // By id.
};

}  // namespace freezeframe::gateway
