// What the parts of a gateway share.
#pragma once

#include <boost/container/flat_map.hpp>
#include <random>

#include "base/fail.h"
#include "base/host.h"
#include "freezeframe/gateway.h"
#include "gateway/clock/clock_tracker.h"
#include "gateway/door/key_maker.h"
#include "gateway/policy.h"
#include "gateway/records/parcel.h"
#include "gateway/registrations.h"
#include "gateway/standby/stalls.h"
#include "wire/message.h"

namespace freezeframe::gateway {

class ClockDoubts;
class Spool;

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
    catalog_needed,  // A token names a group that is not known yet, or `sensor` is not held.
    spool_failed,
    spool_recovered,
    name_passed,  // Unknown to this gateway, so the sensor may have records of another.
  };

  Kind kind{};
  std::optional<GroupId> group;
  std::optional<SensorId> sensor;
  std::optional<Duration> by;
  std::string why;
};

struct Setup {
  GatewayOptions options;
  std::string owner;       // Names this gateway in others' errors, and in `status`.
  std::uint64_t seed = 0;  // Random, and different at each start.
  std::function<void(const Event&)> on_event;
  Disk* spool_disk = nullptr;        // With no disk there is no spool.
  Workers* workers = nullptr;        // For that disk.
  std::optional<Instant> lost_from;  // Its sources' earlier runs may have lost all from then on.
  Uptime listens_since = never;      // Its sources do, if they began before it.
  std::function<void(std::span<const SensorId>)> on_leftovers;  // Of those that its spool names.
};

// Where a draft is spread out in columns, to be encoded or reported. All share it, so it stays in
// the processor's cache.
struct Scratch {
  BatchContent content;
  SheetWriter sheets;
  std::vector<std::uint64_t> tickets;
  Records acked;  // Unlike those of `content`, its layouts are numbered by its batch.
  std::vector<Verdict> all_saved;
  std::vector<SavedRun> saved_runs;
};

// The work that backlogs have taken. A step judges a whole run, or one record.
struct Replayed {
  std::uint64_t records = 0;
  std::uint64_t steps = 0;
};

// The first multiple of `period` after `time`. What is timed so shares turns and messages.
inline Uptime next_multiple(Uptime time, Duration period) {
  const Duration past = time.time_since_epoch() % period;
  return time - past + (past < 0ns ? 0ns : period);
}

struct Context {
  Context(Network& host_network, Setup given, CatalogPtr first_catalog, Now start = {});

  void set_catalog(CatalogPtr latest);
  Duration grace() const;
  void log(const Event& event) const;

  // The least hold, or else the clock.
  SealHold least_of(const SealHolds& list) const { return list.least(now.steady, {.at = clock}); }

  // Empty if the group is not known to be of this dataset.
  Nodes roster_of(GroupId group) const;

  // Whether the dataset has this sensor, but the catalogue holds only others. It is then asked for.
  bool must_fetch(SensorId sensor) const;

  // Every group that may hold records of the sensor, as far as the catalogue shows.
  std::vector<GroupId> groups_of(SensorId sensor) const;

  // A caller is told that a spooled record is safe, and it may be saved much later. So with a spool
  // an untimed record has the time of its arrival, and otherwise that at which it is stamped.
  bool dates_untimed() const { return spool != nullptr; }

  // Whether some of these records are from an earlier run's spool.
  bool is_left(const Arrival& arrival) const { return arrival.earliest < started_at; }

  // Of a record that is being offered.
  Arrival arrival() const { return {now.steady, now.steady, now.steady}; }

  // What the clock showed then, had it never been moved.
  Instant clock_at(Uptime then) const { return clock - (clock_read_at - then); }

  // In a leap second the clock repeats instants, and records of their first time are still coming.
  bool is_ahead(std::uint32_t flags, Instant base, Instant of) const {
    return base > of + dataset->max_skew + ((flags & flag::leap_second) != 0 ? 1s : 0s) &&
           (!leap_midnight || base > *leap_midnight);
  }

  // The same, but as it really stood before a leap second set it back. During that second no
  // instant up to its midnight is ahead of it.
  Instant shown_at(Uptime then) const {
    if (then >= leapt_at + 1s) return clock_at(then);
    if (then < leapt_at) return clock_at(then) + 1s;
    const Instant midnight = std::chrono::round<std::chrono::days>(clock_at(leapt_at));
    return std::max(clock_at(then), midnight - dataset->max_skew);
  }

  // When an offer reached its source: one that is being made, or one that is kept `unjudged`.
  Uptime came(const Offer& offer) const {
    return (offer.flags & unjudged) != 0 ? came_of(offer) : clock_read_at - offer.waited;
  }
  bool came_ahead(const Offer& offer, Instant base) const {
    return is_ahead(offer.flags, base, shown_at(came(offer)));
  }

  // Quicker, for an offer that is being made. False leaves it open.
  bool surely_came_in_time(const Offer& offer, Instant base) const {
    return base <= clock - offer.waited + dataset->max_skew;
  }

  // Whether it names a record of another dataset, or of another life of this one.
  bool is_foreign(const Token& token) const;

  // Records that were further ahead than this when they came would have been `future`.
  Instant greatest_base_of(const Parcel& parcel) const {
    return std::min(parcel.greatest_base, shown_at(parcel.arrival.latest) + dataset->max_skew);
  }

  // An empty table, perhaps with the memory of one that was given back.
  std::unique_ptr<RunTable> new_table();
  void give_back(std::unique_ptr<RunTable> table);

  void report(const Verdicts& verdicts);
  void report(const RunTable& unsaved, std::span<const Verdict> verdicts, GroupId group,
              Instant seal, bool repeats, std::string_view why = {});

  // Answer offers that will be in no batch.
  void refuse(const Offer& offer, Verdict verdict, std::string_view why) {
    refuse(std::span(&offer, 1), verdict, why);
  }
  void refuse(std::span<const Offer> offers, Verdict verdict, std::string_view why);
  void refuse(const RunTable& offers, Verdict verdict, std::string_view why);

  Network& network;
  Setup setup;
  const Policy policy = policy_for(setup.options);
  std::mt19937_64 random;
  KeyMaker keys;
  Slot slot{};
  std::uint64_t run = 0;  // Higher for a later run of the slot. Zero for a script or a pair.
  Uptime started_at;
  CatalogPtr catalog;
  std::uint64_t catalog_fetches = 0;
  const Dataset* dataset = nullptr;
  ClockLimits limits;
  Layouts layouts;
  Scratch scratch;
  std::vector<std::unique_ptr<RunTable>> spare_tables;
  std::uint32_t tables_begun = 0;
  std::size_t fetches = 0;  // Of sensors' clocks and lines, since the last span of offers began.
  std::size_t acked_verdict_bytes = 0;  // Of all its groups.

  boost::container::flat_map<NodeId, Uptime> heard_at;
  std::optional<Duration> round_trip;  // The shortest to any node.

  Stalls stalls;
  Now now;
  Instant clock;  // The gateway's own, as of the last turn.
  Uptime clock_read_at;
  bool clock_confirmed = false;  // By the nodes. Until then nothing is stamped or sealed.
  Uptime leapt_at = long_ago;
  SealHolds holds;                      // On every stream.
  SealHolds unread;                     // On `drained`, as of the last poll.
  Instant drained = beginning_of_time;  // Every record that had arrived by then has been offered.
  bool sources_go_first = false;        // In this turn, no backlog is replayed.
  Uptime records_awaited_at = never;  // Until then, no record could let a picture go. Of this turn.
  bool input_ended = false;
  bool has_memory_to_spare = false;  // Most of its buffer is free.
  bool is_out_of_memory = false;     // It has read on for causes, far past its buffer.
  bool seeks_sensors = false;  // It holds a frontier until it has reached some group of theirs.
  std::optional<Instant> leap_midnight;

  Spool* spool = nullptr;
  ClockDoubts* clock_doubts = nullptr;
  Registrations registrations;

  // Records that seem `future`, and their sensors' later ones. The process may have been paused
  // between reading its clock and taking them, or a step of the clock may yet be followed.
  std::vector<Held> doubted;

  // Takes a record that was kept for one group, whose sensor has since gone to another.
  std::function<void(Held)> reroute;

  // Whether a source expects records of the sensor, in whichever group this gateway has it.
  std::function<bool(SensorId)> awaits;

  GatewayStatus counts;
  Replayed replayed;
  std::uint64_t answered = 0;  // Offers that got a verdict, or were left to the other of a pair.
};

}  // namespace freezeframe::gateway
