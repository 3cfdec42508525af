// Reads a scenario from TOML.
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <set>

#include "base/fail.h"
#include "bench/load/scenario.h"
#include "runtime/cluster/toml_fields.h"
#include "text/time_text.h"

#include "wire/collector_id.h"

namespace freezeframe::bench {
namespace {

// In the order of their enums.
constexpr auto fault_names = std::to_array<std::string_view>(
    {"pause",     "stutter",    "kill",         "power_loss", "reset",       "wipe",   "old_disk",
     "corrupt",   "slow_disk",  "disk_full",    "slow_link",  "narrow_link", "cut",    "replace",
     "add_group", "clock_step", "clock_unlock", "burst",      "hold",        "silence"});
constexpr auto target_names = std::to_array<std::string_view>(
    {"replica", "group", "rack", "survivor", "gateway", "all", "collector"});

constexpr Duration duration_max = std::chrono::days{30};
constexpr Between<Duration> any_duration{-duration_max, duration_max};
constexpr Between<Duration> not_negative{0ns, duration_max};
constexpr Between<Duration> positive{1us, duration_max};
constexpr Between<double> share{0, 1};
constexpr Between<double> drift_ppm{-1e5, 1e5};

std::string text_of(Duration value) { return format_duration(value); }
std::string text_of(double value) { return fmt::format("{}", value); }

// One table. It keeps the first error of the whole file, and reads on harmlessly after it.
class Keys {
 public:
  Keys(const toml::table& table, const std::string& origin, std::optional<Error>& error)
      : table_(table), origin_(origin), error_(error) {}

  bool has(std::string_view key) const { return table_.contains(key); }
  bool says(std::string_view key, std::string_view word) {
    known_.insert(key);
    return table_[key].value<std::string_view>() == word;
  }

  template <class T>
  void get(std::string_view key, T& value, Between<T> allowed) {
    if (const toml::node* node = find(key)) convert(key, *node, value, allowed);
  }

  template <class T>
  void get(std::string_view key, std::optional<T>& value, Between<T> allowed) {
    if (const toml::node* node = find(key)) convert(key, *node, value.emplace(), allowed);
  }

  // A pair, or one value that stands for both ends.
  template <class T>
  void get(std::string_view key, Between<T>& value, Between<T> allowed) {
    const toml::node* node = find(key);
    if (node == nullptr) return;
    const toml::array* pair = node->as_array();
    if (pair != nullptr && pair->size() != 2) return refuse(key, "a range has two values");
    convert(key, pair != nullptr ? pair->front() : *node, value.least, allowed);
    convert(key, pair != nullptr ? pair->back() : *node, value.most, allowed);
    if (value.most < value.least) refuse(key, "the lesser value of a range comes first");
  }

  void get(std::string_view key, std::string& value) { get_exact(key, value, "a string"); }
  void get(std::string_view key, bool& value) { get_exact(key, value, "true or false"); }

  template <class Enum, class Names = std::initializer_list<std::string_view>>
  void choose(std::string_view key, Enum& value, const Names& names) {
    if (find(key) == nullptr) return;
    const auto found = std::ranges::find(names, table_[key].value_or(std::string_view{}));
    if (found == names.end()) {
      return refuse(key, fmt::format("expected \"{}\"", fmt::join(names, "\", \"")));
    }
    value = static_cast<Enum>(found - names.begin());
  }

  template <class T>
  void table(std::string_view key, T& value, void (*read)(Keys&, T&)) {
    if (const toml::node* node = find(key)) read_table(key, *node, value, read);
  }

  template <class T>
  void tables(std::string_view key, std::vector<T>& values, void (*read)(Keys&, T&)) {
    const toml::node* node = find(key);
    if (node == nullptr) return;
    if (!node->is_array()) return refuse(key, fmt::format("write it as [[{}]]", key));
    values.clear();
    for (const toml::node& item : *node->as_array()) {
      read_table(key, item, values.emplace_back(), read);
    }
  }

  void refuse(std::string_view key, std::string_view why) {
    if (error_) return;
    const toml::node* node = table_.get(key);
    const auto line = (node != nullptr ? node->source() : table_.source()).begin.line;
    error_ = Error{ErrorCode::invalid, fmt::format("{}:{}: {}: {}", origin_, line, key, why)};
  }

  void refuse_unknown_keys() {
    for (const auto& [key, node] : table_) {
      if (known_.contains(key.str())) continue;
      refuse(key.str(), fmt::format("unknown key; this table has {}", fmt::join(known_, ", ")));
    }
  }

 private:
  const toml::node* find(std::string_view key) {
    known_.insert(key);
    return table_.get(key);
  }

  template <class T>
  void get_exact(std::string_view key, T& value, std::string_view expected) {
    const toml::node* node = find(key);
    if (node == nullptr) return;
    if (!node->is<T>()) return refuse(key, fmt::format("expected {}", expected));
    value = node->ref<T>();
  }

  template <class T>
  void read_table(std::string_view key, const toml::node& node, T& value, void (*read)(Keys&, T&)) {
    if (!node.is_table()) return refuse(key, "expected a table");
    Keys keys(*node.as_table(), origin_, error_);
    read(keys, value);
    keys.refuse_unknown_keys();
  }

  template <class T>
  void convert(std::string_view key, const toml::node& node, T& value, Between<T> allowed) {
    std::optional<T> given;
    if constexpr (std::is_same_v<T, Duration>) {
      if (!node.is_string()) return refuse(key, "expected a duration in quotes, such as \"2ms\"");
      const Result<Duration> parsed = parse_duration(node.ref<std::string>());
      if (!parsed) return refuse(key, parsed.error().message);
      given = *parsed;
    } else if (node.is_number()) {
      given = node.value<T>();
    }
    if (!given || !(*given >= allowed.least && *given <= allowed.most)) {
      return refuse(key, fmt::format("expected {} from {} to {}",
                                     std::is_integral_v<T> ? "a whole number" : "a value",
                                     text_of(allowed.least), text_of(allowed.most)));
    }
    value = *given;
  }

  const toml::table& table_;
  const std::string& origin_;
  std::optional<Error>& error_;
  std::set<std::string_view> known_;
};

void read_cluster(Keys& keys, ClusterShape& cluster) {
  keys.get("groups", cluster.groups, {1, 2000});
  keys.get("spares", cluster.spares, {0, 2000});
  keys.get("gateways", cluster.gateways, {1, 2000});
  keys.get("collectors", cluster.collectors, Between<std::uint32_t>{0, collectors_max});
  keys.get("standby", cluster.standby);
  keys.get("tls", cluster.tls);
  keys.choose("frontier", cluster.majority_frontier, {"members", "majority"});
  keys.get("gateway_skew", cluster.gateway_skew, {0, 100});
  keys.get("lateness", cluster.lateness, not_negative);
  if (!keys.says("batch_period", "auto")) keys.get("batch_period", cluster.batch_period, positive);
  if (keys.says("retention", "forever")) {
    cluster.retention.reset();
  } else {
    keys.get("retention", cluster.retention, positive);
  }
  keys.get("rewrite", cluster.rewrite);
  keys.get("clock_offset", cluster.clock_offset, any_duration);
}

void read_sensors(Keys& keys, SensorClass& kind) {
  keys.get("name", kind.name);
  keys.get("count", kind.count, {1, 10'000'000});
  keys.get("rate", kind.rate, {1e-6, 1e6});
  keys.choose("timing", kind.timing, {"aligned", "offset", "poisson"});
  keys.get("channels", kind.channels, {0, fields_max - 1});
  keys.get("blob", kind.blob, {0, values_size_max});
  keys.choose("clock", kind.locked, {"unlocked", "locked"});
  keys.get("clock_offset", kind.clock_offset, any_duration);
  keys.get("clock_drift_ppm", kind.clock_drift_ppm, drift_ppm);
  keys.get("delay", kind.delay, not_negative);
  keys.get("jitter", kind.jitter, not_negative);
  keys.get("delay_known", kind.delay_known);
  keys.get("loss", kind.loss, share);
  keys.get("duplicates", kind.duplicates, share);
  keys.get("lateness", kind.lateness, not_negative);
  if (kind.lateness && kind.name == "default")
    keys.refuse("lateness", "that of the default class is set in [cluster]");
  if (kind.values_size() == 0) keys.refuse("channels", "a sensor needs a channel or a blob");
  if (kind.values_size() > values_size_max) {
    keys.refuse("blob", fmt::format("a record holds at most {} bytes", values_size_max));
  }
}

void read_chains(Keys& keys, ChainClass& kind) {
  keys.get("rate", kind.rate, {0, 1e6});
  keys.get("hops", kind.hops, {1, 1000});
  keys.get("gap", kind.gap, not_negative);
  keys.get("sensors", kind.sensors);
}

void read_readers(Keys& keys, ReaderClass& kind) {
  keys.get("count", kind.count, {0, 1000});
  keys.get("rate", kind.rate, {0, 1e6});
  keys.choose("kind", kind.kind, {"picture", "range", "digest"});
  keys.get("age", kind.age, not_negative);
  keys.get("window", kind.window, positive);
  keys.get("sensors", kind.sensors);
  keys.get("subset", kind.subset, {0, 10'000'000});
  keys.get("subset_skew", kind.subset_skew, {0, 100});
  keys.get("wait", kind.wait, not_negative);
  keys.get("recheck", kind.recheck, share);
  keys.get("ahead", kind.ahead, {0ns, 1s});
  keys.get("with_late", kind.with_late);
  if (kind.with_late && kind.kind == ReadKind::digest)
    keys.refuse("with_late", "a digest is of the final view");
  keys.get("class", kind.dataset_class);
  if (!kind.dataset_class.empty() && kind.kind == ReadKind::digest)
    keys.refuse("class", "only the digest of all classes is checked");
  keys.get("subscribe", kind.subscribe);
  if (kind.subscribe && (kind.kind != ReadKind::picture || !kind.live() || kind.subset > 0)) {
    keys.refuse("subscribe", "it is for live pictures, with no `age`, `subset` or `with_late`");
  }
  if (kind.subscribe && kind.rate > 1000) keys.refuse("rate", "a subscription's is at most 1000");
}

void read_target(Keys& keys, Event& event) {
  const Fault fault = event.fault;
  const bool needs_sensors = fault == Fault::clock_unlock || fault == Fault::burst ||
                             fault == Fault::hold || fault == Fault::silence;
  const bool needs_replicas =
      (fault >= Fault::reset && fault <= Fault::disk_full) || fault == Fault::replace;
  std::string target = needs_sensors ? "*" : "replica";
  keys.get("target", target);
  const auto* process = std::ranges::find(target_names, target);
  if (fault == Fault::add_group) {
    event.target = Target::none;
  } else if (needs_sensors || (fault == Fault::clock_step && process == target_names.end())) {
    event.target = Target::sensors;
    event.sensors = target == "all" ? "*" : target;
  } else if (process == target_names.end()) {
    keys.refuse("target", fmt::format("expected \"{}\"", fmt::join(target_names, "\", \"")));
  } else {
    event.target = static_cast<Target>(process - target_names.begin());
  }
  if (needs_replicas && (event.target == Target::gateway || event.target == Target::collector)) {
    keys.refuse("target", fmt::format("{} is for replicas, not {}s", name_of(fault), target));
  }
  keys.get("count", event.count, {1, event.target == Target::group ? 3U : 1'000'000U});
}

void read_event(Keys& keys, Event& event) {
  keys.get("at", event.at, not_negative);
  keys.get("for", event.lasts, not_negative);
  keys.get("every", event.every, not_negative);
  if (event.every > 0s && event.every < 1ms)
    keys.refuse("every", "expected \"0s\", or 1ms or more");
  keys.choose("do", event.fault, fault_names);
  read_target(keys, event);
  switch (event.fault) {
    case Fault::stutter:
      keys.get("stop", event.stop, positive);
      keys.get("period", event.period, positive);
      if (event.stop >= event.period) keys.refuse("stop", "must be shorter than the period");
      break;
    case Fault::old_disk:
      return keys.get("age", event.age, not_negative);
    case Fault::slow_disk:
    case Fault::slow_link:
      return keys.get("delay", event.delay, not_negative);
    case Fault::narrow_link:
      return keys.get("width", event.width, {1e-2, 1e4});
    case Fault::cut:
      keys.choose("direction", event.direction, {"both", "in", "out"});
      return keys.choose("from", event.from, {"all", "replicas", "gateways"});
    case Fault::clock_step:
      return keys.get("by", event.by, any_duration);
    case Fault::clock_unlock:
      return keys.get("ppm", event.ppm, drift_ppm);
    case Fault::burst:
      return keys.get("factor", event.factor, {1e-3, 1e4});
    default:
      break;
  }
}

void read_scenario(Keys& keys, Scenario& scenario) {
  keys.get("seed", scenario.seed, {0, std::numeric_limits<std::int64_t>::max()});
  keys.get("warmup", scenario.warmup, not_negative);
  keys.get("duration", scenario.duration, positive);
  keys.get("read_back_rate", scenario.read_back_rate, Between<double>{0, 1e12});
  keys.get("stall_max", scenario.stall_max, positive);
  keys.get("must_answer", scenario.must_answer);
  keys.table("cluster", scenario.cluster, read_cluster);
  keys.tables("sensors", scenario.sensors, read_sensors);
  keys.tables("chains", scenario.chains, read_chains);
  keys.tables("readers", scenario.readers, read_readers);
  keys.tables("events", scenario.events, read_event);
  keys.refuse_unknown_keys();

  if (scenario.cluster.collectors.value_or(0) == 0 &&
      std::ranges::count(scenario.events, Target::collector, &Event::target) > 0) {
    keys.refuse("events", "one aims at a collector, so set `collectors` in [cluster]");
  }
  std::set<std::string> names;
  for (const SensorClass& kind : scenario.sensors) {
    if (names.insert(kind.name).second) continue;
    keys.refuse("sensors", fmt::format("two classes have the name \"{}\"", kind.name));
  }
  if (names.empty()) keys.refuse("sensors", "there must be at least one class");
  for (const ReaderClass& kind : scenario.readers) {
    if (kind.dataset_class.empty() || scenario.records_per_second(kind.dataset_class) > 0) continue;
    keys.refuse("readers", fmt::format("no sensor is in the class \"{}\"; only those with a "
                                       "`lateness` have a class of their name",
                                       kind.dataset_class));
  }
  // An instant must outlast the slowest class's wait for it.
  if (scenario.cluster.retention) *scenario.cluster.retention += scenario.class_lateness_max();
}

}  // namespace

std::string_view name_of(Fault fault) { return fault_names.at(raw(fault)); }

Result<Scenario> parse_scenario(std::string_view text, const std::string& origin) {
  const toml::table table = TRY(toml_fields::parse_table(text, origin));
  Scenario scenario;
  std::optional<Error> error;
  Keys keys(table, origin, error);
  read_scenario(keys, scenario);
  if (error) return fail(*error);
  return scenario;
}

Result<Scenario> load_scenario(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  std::getline(file, text, '\0');
  if (!file.is_open() || file.bad()) {
    return fail(ErrorCode::not_found, "cannot read {}: {}", path, std::strerror(errno));
  }
  if (!file.eof()) return fail(ErrorCode::invalid, "{} is not UTF-8 text", path);
  // All the defaults make 300 nodes, which a failed copy should not start.
  if (text.find_first_not_of(" \t\r\n") == text.npos)
    return fail(ErrorCode::invalid, "{} is empty", path);
  return parse_scenario(text, path);
}

}  // namespace freezeframe::bench
