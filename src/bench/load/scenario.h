// A scenario: a cluster, its sensors, its readers and its faults. docs/scenarios.md has the keys.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/host.h"

namespace freezeframe::bench {

// A uniform range.
template <class T>
struct Between {
  T least{};
  T most{};

  T at(double share) const {
    return least + static_cast<T>(static_cast<double>(most - least) * share);
  }
};

template <>
inline Duration Between<Duration>::at(double share) const {
  return least + std::chrono::duration_cast<Duration>((most - least) * share);
}

struct ClusterShape {
  std::uint32_t groups = 100;
  std::uint32_t spares = 0;
  std::uint32_t gateways = 20;
  std::optional<std::uint32_t> collectors;  // None: as `init` advises.
  // These three are off as in the product. `GatewayOptions`, `LocalPlan` and `Dataset` say what
  // each gains and costs, and name its journal entry. Turn one on to measure it.
  bool standby = false;  // Each gateway has a second process that hears the same sensors.
  bool tls = false;
  bool majority_frontier = true;
  double gateway_skew = 0;
  Duration lateness = 2ms;
  std::optional<Duration> batch_period;
  std::optional<Duration> retention = 2s;  // None: for ever.
  Between<Duration> clock_offset;
  bool rewrite = false;  // `HistoryShape::rewrites_all` says when to turn it on.
  std::string tier;      // A URL, if the dataset has one.

  std::uint32_t nodes() const { return groups * 3 + spares; }
};

enum class Cadence : std::uint8_t { aligned, offset, poisson };

struct SensorClass {
  std::string name = "pmu";
  std::uint32_t count = 40'000;
  double rate = 1000;
  Cadence timing = Cadence::aligned;
  std::uint32_t channels = 6;
  std::uint32_t blob = 0;
  bool locked = true;
  Between<Duration> clock_offset;
  Between<double> clock_drift_ppm;
  Between<Duration> delay;
  Between<Duration> jitter;
  bool delay_known = false;  // The gateway is configured with each sensor's path delay.
  double loss = 0;
  double duplicates = 0;
  std::optional<Duration> lateness;  // With one, they are a class of the dataset, by their name.

  std::string dataset_class() const { return lateness ? name : "default"; }
  std::size_t values_size() const { return channels * sizeof(float) + blob; }
  std::size_t record_size() const { return values_size() + 14; }  // With id, time and flags.
};

struct ChainClass {
  double rate = 0;
  std::uint32_t hops = 3;
  Duration gap = 200us;
  std::string sensors = "*";
};

enum class ReadKind : std::uint8_t { picture, range, digest };

struct ReaderClass {
  std::uint32_t count = 1;
  double rate = 100;
  ReadKind kind = ReadKind::picture;
  Between<Duration> age;
  Duration window = 10ms;
  std::string sensors = "*";
  std::uint32_t subset = 0;
  double subset_skew = 0;
  Duration wait = 1s;
  double recheck = 0.05;
  Duration ahead = 3ms;  // How long before T a live read is sent.

  bool with_late = false;
  bool subscribe = false;     // At its rate, in place of asking for instants of its own.
  std::string dataset_class;  // The only one that it reads, if any.

  bool live() const { return age.most == 0ns && !with_late; }
  bool watches_all() const { return kind == ReadKind::picture && subset == 0 && sensors == "*"; }
};

enum class Fault : std::uint8_t {
  pause,
  stutter,
  kill,
  power_loss,
  reset,
  wipe,
  old_disk,
  corrupt,
  slow_disk,
  disk_full,
  slow_link,
  narrow_link,
  cut,
  replace,
  add_group,
  clock_step,
  clock_unlock,
  burst,
  hold,
  silence,
};

std::string_view name_of(Fault fault);

constexpr bool kills(Fault fault) { return fault >= Fault::kill && fault <= Fault::corrupt; }

enum class Target : std::uint8_t {
  replica,
  group,
  rack,
  survivor,
  gateway,
  all,
  collector,
  sensors,
  none
};
enum class Direction : std::uint8_t { both, in, out };
enum class Counterpart : std::uint8_t { all, replicas, gateways };

struct Event {
  Duration at = 10s;
  std::optional<Duration> lasts;  // None: never undone.
  Duration every = 0s;
  Fault fault = Fault::pause;
  Target target = Target::replica;
  std::string sensors;  // The glob, if the target is sensors.
  std::uint32_t count = 1;

  // Each of these belongs to one or two faults.
  Duration stop = 5ms;
  Duration period = 20ms;
  Duration age = 1s;
  Duration delay = 20ms;
  double width = 1.5;
  Direction direction = Direction::both;
  Counterpart from = Counterpart::all;
  Duration by = 10ms;
  double ppm = 100;
  double factor = 10;
};

// Time since the sensors started, which is the start of the warm-up.
using Elapsed = Duration;
constexpr Elapsed forever = end_of_time.time_since_epoch();

// One time that an event happens.
struct Occurrence {
  std::size_t event = 0;
  Elapsed from{};
  Elapsed until{};
};

struct Scenario {
  std::uint64_t seed = 1;
  Duration warmup = 3s;
  Duration duration = 30s;
  std::optional<double> read_back_rate;  // Records a second from each position, away from faults.
  std::optional<Duration> stall_max;     // A longer stall fails the run.
  bool must_answer = false;              // So does a refusal that no outage excuses.
  ClusterShape cluster;
  std::vector<SensorClass> sensors{1};
  std::vector<ChainClass> chains;
  std::vector<ReaderClass> readers{1};
  std::vector<Event> events;

  Elapsed end() const { return warmup + duration; }
  Elapsed first_read() const { return warmup / 2; }  // Gateways first get over their start.
  bool measures(Elapsed time) const { return time >= warmup && time < end(); }
  double records_per_second() const;
  double records_per_second(std::string_view dataset_class) const;
  Duration lateness_of(const SensorClass& kind) const {
    return kind.lateness.value_or(cluster.lateness);
  }
  Duration class_lateness_max() const;  // Zero if all the sensors are in the default class.
  bool has(Fault fault) const;

  // Fails if it asks for more than the simulator can count.
  Result<> check_limits() const;

  // In order of their starts.
  std::vector<Occurrence> occurrences() const;

  Scenario without_chains() const;

  // Changes the sensor counts and the gateways in proportion.
  void scale_to(std::uint32_t groups);
};

// `origin` names the text in errors, which also give the line and the key.
Result<Scenario> parse_scenario(std::string_view text, const std::string& origin);
Result<Scenario> load_scenario(const std::string& path);

}  // namespace freezeframe::bench
