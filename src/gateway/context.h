// What the parts of a gateway share.
#pragma once

#include <random>

#include "base/fail.h"
#include "base/host.h"
#include "freezeframe/gateway.h"
#include "gateway/clock/clock_tracker.h"
#include "gateway/held.h"
#include "gateway/layouts.h"
#include "wire/message.h"

namespace freezeframe::gateway {

// Something that an operator may want in the log.
struct Event {
  enum class Kind {
    stream_opened,
    stream_closed,  // Not at this gateway's request.
    standing_by,
    sensor_moved,
    sensor_clock_estimated,
    sensor_not_rising,
    own_clock_moved,
    catalog_needed,  // A token names a group that is not known yet.
  };

  Kind kind{};
  std::optional<GroupId> group;
  std::optional<SensorId> sensor;
  std::optional<Duration> by;
};

struct Setup {
  GatewayOptions options;
  std::string owner;       // Names this gateway in others' errors, and in `status`.
  std::uint64_t seed = 0;  // Random, and different at each start.
  std::function<void(const Event&)> on_event;
};

// Where a draft is spread out in columns, to be encoded or reported. All share it, so it stays in
// the processor's cache.
struct Scratch {
  BatchContent content;
  std::vector<std::uint64_t> tickets;
  std::vector<Verdict> all_saved;
};

struct Context {
  Context(Network& host_network, Setup given, CatalogPtr first_catalog);

  void set_catalog(CatalogPtr latest);
  bool is_script() const { return setup.options.slot.empty(); }
  Duration grace() const { return setup.options.grace.value_or(is_script() ? 100ms : 500ms); }
  void log(const Event& event) const;

  // Empty if the group is not known to be of this dataset.
  Nodes roster_of(GroupId group) const;

  // Every group that may hold records of the sensor, as far as the catalogue shows.
  std::vector<GroupId> groups_of(SensorId sensor) const;

  // The seal has to stay below this while the record waits.
  Instant hold_for(const Held& held, Instant seal) const {
    // The other of a pair drops what the frontier has passed, so there every record holds it.
    if (setup.options.standby) return std::max(held.base, seal + 1ns);
    return !is_untimed(held.flags) && held.base > seal ? held.base : end_of_time;
  }

  // What the clock showed then, had it never been moved.
  Instant clock_at(Uptime then) const { return clock - (clock_read_at - then); }

  void report(const Verdicts& verdicts);

  // Answers an offer that will be in no batch.
  void refuse(const Offer& offer, Verdict verdict, std::string_view why);

  Network& network;
  Setup setup;
  std::mt19937_64 random;
  Slot slot{};
  CatalogPtr catalog;
  std::uint64_t catalog_fetches = 0;
  const Dataset* dataset = nullptr;
  ClockLimits limits;
  Layouts layouts;
  Scratch scratch;

  Now now;
  Instant clock;  // The gateway's own, as of the last turn.
  Uptime clock_read_at;
  Instant drained;  // Every record that had arrived by then has been offered.
  std::optional<Instant> leap_midnight;

  std::size_t held_bytes = 0;
  GatewayStatus counts;
  std::uint64_t answered = 0;  // Offers that got a verdict, or were left to the other of a pair.
};

}  // namespace freezeframe::gateway
