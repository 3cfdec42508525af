// What the door remembers of one group's sensors, by index.
//
// Between one record of a sensor and its next, thousands of others pass through the processor's
// cache. So what a record costs is the memory that it touches, and the usual one touches a `Hot`.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "gateway/door/sensor_state.h"
#include "gateway/door/window.h"
#include "gateway/records/draft.h"

namespace freezeframe::gateway {

// The clock is read before the sources, so a record may seem this much ahead and not be.
constexpr Duration ahead_slack = 500us;

// What is often written has bytes of its own: reading a word of which part was just stored would
// wait for every store before it.
struct alignas(32) Hot {
  // Open only while the sensor is ready, and waits for nothing but a gap.
  [[no_unique_address]] Window window;
  std::uint8_t spell = 0;  // In which its clock was last observed.
  bool trusted = false;    // Its times needed no correction then, and it is not `apart`.
  Link latest;
  std::uint32_t layout : 30 = 0;
  std::uint32_t reports : 1 = 0;  // It is rising.
  std::uint32_t apart : 1 = 0;    // It has had an untimed record, or is moving: see `Backlog`.
  std::uint32_t values_size = 0;
  RunEnd run;
};

static_assert(sizeof(Hot) == 96);

// A sensor on its way from one group to another.
struct Migrant {
  SensorState state;
  Stamper stamper;
  ClockTracker clock;
  std::vector<Held> waiting;
};

class Sensors {
 public:
  explicit Sensors(Context& context) : context_(context) {}

  // Gives its index. It must be new here, or have gone, and then it starts afresh.
  std::uint32_t add(const Sensor& sensor, SensorState::Presence presence);
  Migrant take_out(std::uint32_t index);
  void put_in(std::uint32_t index, Migrant migrant);
  void give_up(std::uint32_t index);
  void retime(std::uint32_t index, const Timing& timing);
  void shift_clocks(Duration by);

  std::uint32_t size() const { return static_cast<std::uint32_t>(states_.size()); }
  bool any_present() const { return present_ > 0; }
  std::optional<std::uint32_t> find(SensorId id) const {
    const auto entry = indexes_.find(raw(id));
    return entry != indexes_.end() ? std::optional(entry->second) : std::nullopt;
  }

  // Quicker if it has that index, as it mostly has for a walk in order of id.
  std::optional<std::uint32_t> find(SensorId id, std::uint32_t guess) const {
    return guess < ids_.size() && ids_[guess] == id ? std::optional(guess) : find(id);
  }

  // Nothing, unless its records belong in this group.
  std::optional<std::uint32_t> find_here(SensorId id) const {
    const std::optional<std::uint32_t> index = find(id);
    return index && states_[*index].is_here() ? index : std::nullopt;
  }

  SensorState& operator[](std::uint32_t index) { return states_[index]; }
  const SensorState& operator[](std::uint32_t index) const { return states_[index]; }
  Hot& hot(std::uint32_t index) { return hot_[index]; }
  ClockTracker& clock(std::uint32_t index) { return clocks_[index]; }
  const ClockTracker& clock(std::uint32_t index) const { return clocks_[index]; }

  // This closes the window, so that the stamper is up to date.
  Stamper& stamper(std::uint32_t index) {
    close_window(index);
    return stampers_[index];
  }

  // Every group that it may have left.
  std::vector<Stay> stays(std::uint32_t index) const;

  // ---- Keys. Those that are behind the count leave the window open ----

  // False if the key may have a verdict already.
  bool is_new(std::uint32_t index, const Key& key) const {
    const SeenKeys& seen = stampers_[index].seen();
    return hot_[index].window.has_passed(key) ? seen.is_skipped(key) : seen.surely_new(key);
  }

  // Whether the key, were it new, could be given a stamp above the seal.
  bool fits(std::uint32_t index, const Key& key, Instant seal) const;

  // Of its saved records.
  Instant latest_stamp(std::uint32_t index) const {
    const Window& window = hot_[index].window;
    return window.is_saving() ? window.through() : stampers_[index].latest_stamp();
  }

  // Whether a key before this one is still to come, with no saved record between the two.
  bool follows_gap(std::uint32_t index, const Key& key, Instant seal) const;

  // Takes in what an earlier writer left.
  void inherit(std::uint32_t index, SensorTail tail);

  // The key is about to be rejected.
  void pass(std::uint32_t index, const Key& key);

  // The same, if it is new and its sensor has gone on plainly without it. Otherwise false.
  bool pass_if_skipped(const Key& key, Instant base) {
    const std::optional<std::uint32_t> index = find(key.sensor);
    return index && hot_[*index].trusted && hot_[*index].window.is_saving() &&
           base > states_[*index].arrived_after && stampers_[*index].take_skipped(key);
  }

  // A key that cannot be looked up must not be denied, since another writer may have saved it.
  void refuse(std::uint32_t index, const Offer& offer) const {
    const bool first_attempt = is_automatic(offer.key) && is_new(index, offer.key);
    context_.refuse(offer, first_attempt ? Verdict::invalid : Verdict::unknown,
                    states_[index].denial);
  }

  // ---- Flow ----

  // Whether the stream is open, and will take more batches.
  void set_writable(bool writable);

  // Whether the sensor's tail is loaded, in such a stream; and whether its records may be judged.
  bool holds(std::uint32_t index) const {
    return writable_ && states_[index].claim == SensorState::Claim::held;
  }
  bool is_ready(std::uint32_t index) const {
    return holds(index) && states_[index].presence == SensorState::Presence::here;
  }

  void close_window(std::uint32_t index) { hot_[index].window.close(stampers_[index]); }
  void open_window(std::uint32_t index, Instant seal, Instant waited_out = beginning_of_time);
  void set_apart(std::uint32_t index) {
    hot_[index].apart = true;
    hot_[index].trusted = false;
  }

  // ---- The usual record ----

  // Fetch what a record will need: first its `Hot`, and once that has come, its clock.
  [[gnu::always_inline]] void prefetch_hot(std::uint32_t index) const {
    __builtin_prefetch(&hot_[index], 1);
    __builtin_prefetch(&hot_[index].run.count, 1);
    __builtin_prefetch(reported_.data() + index, 1);
  }
  [[gnu::always_inline]] void prefetch_clock(std::uint32_t index, SensorTime time) const {
    if (is_watched_enough(index, time)) return;
    for (std::size_t at = 0; at < sizeof(ClockTracker); at += 64) {
      __builtin_prefetch(reinterpret_cast<const char*>(clocks_.data() + index) + at, 1);
    }
  }

  bool has_right_size(std::uint32_t index, const Offer& offer) const {
    return offer.values.size() == hot_[index].values_size && offer.causes.size() <= causes_max;
  }

  // Whether it has that, and its flags can stay as they are.
  bool is_usual(std::uint32_t index, const Offer& offer) const {
    constexpr std::uint32_t unusual =
        flag::corrected | flag::lifted | flag::untimed | flag::leap_second | own_flags;
    return (offer.flags & unusual) == 0 && has_right_size(index, offer);
  }

  // Refuses the record if its values are not of that size, or it has too many causes.
  bool check_size(std::uint32_t index, const Offer& offer) const;

  // Notes an arrival and gives its base time. Adds to `flags` if that is corrected.
  Instant observe(std::uint32_t index, const Offer& offer, std::uint32_t& flags) {
    if (is_watched_enough(index, offer.time) && (flags & flag::unlocked) == 0) {
      return instant_of(offer.time);
    }
    return observe_clock(index, offer, flags);
  }

  // The one place where a timed record is found to have come early, which may change its key. If
  // that cannot be told yet, it is marked `unjudged` and given the uptime at which it came.
  void judge_arrival(std::uint32_t index, Offer& offer, Instant base) const;

  // The base time of a record that was kept with this stamp: less any lift, and with any correction
  // that has been inherited since. One that is `unjudged` is judged, if it now can be.
  Instant base_again(std::uint32_t index, Offer& offer, Instant stamp) const {
    const bool stands = hot_[index].trusted && (offer.flags & (flag::lifted | flag::untimed)) == 0;
    const Instant base = stands ? stamp : work_out_base(index, offer, stamp);
    if ((offer.flags & (unjudged | flag::untimed)) == unjudged) [[unlikely]]
      judge_arrival(index, offer, base);
    return base;
  }

  // The sensor's last writer corrected its clock by this line.
  void note_former_line(std::uint32_t index, const ClockLine& line);

  // Once all those are noted. Gives the most by which `base_again` may now raise a base time.
  Duration take_over_at(Instant floor);

  // True if the key is the next, and `base`, which is above the seal, can be its stamp as it is.
  [[gnu::always_inline]] bool save(std::uint32_t index, const Key& key, Instant base) {
    Hot& hot = hot_[index];
    if (!hot.window.save(key, base)) return false;
    if (hot.reports) set_reported(index, base + spacing_);
    return true;
  }

  // ---- Reports ----

  // The base time up to which it has reported without a gap.
  Instant reported(std::uint32_t index) const { return reported_[index]; }
  void set_reported(std::uint32_t index, Instant through) {
    reported_[index] = through;
    least_reported_.reset();
  }

  // The same after a record with this base time, given any spacing that the caller has promised.
  Instant reported_by(Instant base) const {
    return base == beginning_of_time ? base : base + spacing_;
  }

  void expect(std::uint32_t index, const Expectation& expectation);

  // P10. The other of a pair may hear a sensor that this gateway does not, so that has never
  // stopped. So one that is away is awaited as usual, until the other leaves it out of these.
  void await_for_the_other(std::span<const AskWriter::SensorRun> awaited, Instant as_of);

  // Its own, for what arrives after `drained`. It may be longer than its class's.
  Duration lateness(std::uint32_t index, Instant drained) const {
    return drained >= lateness_from_ ? lateness_[index] : no_own_lateness;
  }

  // Whether its next record need not wait for any that it skips.
  bool are_gaps_final(std::uint32_t index) const {
    if (!any_in_order_) return false;  // Its state would miss the cache.
    const std::optional<SensorTime>& from = states_[index].expected.in_order_from;
    return from && states_[index].rising && hot_[index].trusted &&
           reported_[index] >= instant_of(*from);
  }

  // The least base time up to which a sensor has either reported or had its own lateness, once the
  // input is read through `drained`. It is `beginning_of_time` if that is no further than `anyway`.
  Instant least_reported(Instant anyway, Instant drained);
  std::optional<std::uint32_t> slowest(Instant drained) const;

  // Whether most have reported just as far.
  bool is_in_step(std::uint32_t index) const;
  void set_rising(std::uint32_t index, bool rising);

  // Takes a rising sensor's word no longer, if this new record goes back on what it has reported.
  void check_rising(std::uint32_t index, const Key& key, Instant base);

 private:
  static constexpr Duration no_own_lateness = std::chrono::days(365);

  void set_lateness(std::uint32_t index);
  bool is_tracked(std::uint32_t index, const Offer& offer) const;
  void mark_if_before_due(std::uint32_t index, Offer& offer, Instant base, Instant came_from) const;
  bool is_early_to_all(std::uint32_t index, const Offer& offer) const;

  // A trusted clock is only watched, so one record in each spell is enough. Spells are staggered,
  // so that sensors in step do not all start one.
  std::uint8_t spell_of(std::uint32_t index, SensorTime time) const {
    return (time.time_since_epoch().count() + (std::int64_t{index} << 16)) >> spell_bits_;
  }

  // A straggler may be of the spell before.
  bool is_watched_enough(std::uint32_t index, SensorTime time) const {
    const Hot& hot = hot_[index];
    return hot.trusted && static_cast<std::uint8_t>(hot.spell - spell_of(index, time)) <= 1;
  }

  void note_rate(double rate);
  Instant observe_clock(std::uint32_t index, const Offer& offer, std::uint32_t& flags);
  Instant work_out_base(std::uint32_t index, Offer& offer, Instant stamp) const;
  Instant ease_from_the_other(std::uint32_t index, const Offer& offer, Instant base) const;

  Context& context_;
  Instant taken_over_at_ = beginning_of_time;
  Instant eased_until_ = beginning_of_time;
  std::vector<Hot> hot_;
  std::vector<SensorId> ids_;
  std::vector<Instant> reported_;
  std::vector<Duration> lateness_;
  std::size_t own_latenesses_ = 0;
  // What arrived before this may have counted on a longer one.
  Instant lateness_from_ = beginning_of_time;
  Instant least_reported_as_of_ = end_of_time;  // The `drained`, if any has a lateness of its own.
  std::vector<ClockTracker> clocks_;
  std::optional<Instant> least_reported_;
  Duration spacing_ = std::chrono::seconds(1);  // Half the least period of any sensor, at most.
  bool writable_ = false;
  bool any_in_order_ = false;  // Some sensor has been expected to be.
  unsigned spell_bits_ = 0;    // Of its length in nanoseconds.
  std::size_t search_from_ = 0;
  std::size_t present_ = 0;
  std::vector<Stamper> stampers_;
  std::vector<SensorState> states_;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> indexes_;  // By id.
};

// No instant names a leap second, so all of it is stamped at the midnight that ends it.
inline Instant end_of_leap_second(Instant base) {
  return std::chrono::round<std::chrono::minutes>(base);
}

}  // namespace freezeframe::gateway
