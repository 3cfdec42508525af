#include "actors/grid.h"

#include <algorithm>

namespace freezeframe::sim {
namespace {

constexpr Duration path_delay = 200us;
constexpr Duration jitter_max = 300us;

// A tracked clock is given this many records to be measured before they must all be on time.
constexpr std::uint64_t first_spell = 40;

}  // namespace

Grid::Grid(Cluster& cluster, bool only_storage_fails)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random()),
      only_storage_fails_(only_storage_fails),
      samples_(cluster.truth()),
      cause_odds_(random_.pick<std::uint64_t>({0, 3, 20})),
      mishap_odds_(random_.pick<std::uint64_t>({0, 10, 100})) {
  cluster.truth().on_added = [this](const BatchContent& content) {
    samples_.on_delivered(content);
  };
  dataset().name = "live";
  dataset().state = Dataset::State::open;
  for (const auto& [group, checker] : cluster.checkers()) {
    dataset().archive = checker.latest().settings.kind == DatasetKind::archive;
    dataset().retention = checker.latest().settings.retention;
    dataset().groups.push_back(group);
    catalog_.groups[group] = {group, "live", Group::State::ready};
  }
  const std::size_t sites = random_.pick({1, 1, 2});
  for (std::size_t site = 0; site < sites; ++site) add_site(site);
  for (Device& device : devices_) {
    world_.after(device.in_step ? 5ms : random_.between(0ms, 10ms), [&] { report(device); });
  }
  if (dataset().groups.size() > 1 && !dataset().archive && random_.one_in(2)) move_a_sensor();
}

Grid::Device Grid::draw_device(std::size_t site) {
  Device device{{{}, 1, 0}, site, random_.any_scale(2ms, 16ms)};
  device.timing = {.rate = 1e9 / static_cast<double>(device.period.count()),
                   .rising = random_.one_in(2),
                   .path_delay = path_delay};
  if (random_.one_in(8)) {
    device.flags = flag::untimed;
    device.timing = {};
  } else if (random_.one_in(3)) {
    device.timing.clock = random_.pick({ClockKind::tracked, ClockKind::trusted});
    device.flags = device.timing.clock == ClockKind::trusted ? flag::unlocked : 0;
    device.clock_offset = random_.between(-10ms, 10ms);
    device.clock_drift = 1e-6 * (static_cast<double>(random_.below(101)) - 50);
  }
  return device;
}

void Grid::add_site(std::size_t site) {
  std::vector<SensorId> sensors;
  const bool in_step = random_.one_in(3);
  const Device model = draw_device(site);
  for (int count = random_.pick({1, 2, 3}) + (in_step ? 1 : 0); count > 0; --count) {
    const SensorId id{static_cast<std::uint32_t>(devices_.size())};
    Device& device = devices_.emplace_back(in_step ? model : draw_device(site));
    device.last.sensor = id;
    device.in_step = in_step;
    const Field field = field_of(ChannelType::blob, in_step ? 8 : random_.pick({4, 8, 300}));
    dataset().sensors.push_back(
        {.id = id,
         .name = fmt::format("sensor-{}", raw(id)),
         .schema = std::make_shared<Schema>(Schema{{{"value", field}}, {field}}),
         .timing = device.timing,
         .group = random_.pick(dataset().groups)});
    sensors.push_back(id);
  }

  GatewayOptions options{.batch_period = random_.any_scale(1ms, 8ms)};
  options.unawaited_period = options.batch_period * (random_.one_in(2) ? 4 : 1);
  // A script's stream is never taken over, and in an archive nothing else would close it.
  if (dataset().archive || !random_.one_in(6)) {
    options.slot = fmt::format("site-{}", site);
    options.standby = !dataset().archive && random_.one_in(3);
    options.takeover_after = 10 * options.batch_period;
  }
  if (!only_storage_fails_) options.grace = random_.any_scale(30ms, 500ms);
  if (random_.one_in(8) && cause_odds_ == 0) options.buffer_bytes = 64 << 10;
  published_.reset();
  sites_.emplace_back(cluster_, samples_, sensors, options, [this] { return catalog(); });
}

CatalogPtr Grid::catalog() {
  for (auto& [id, group] : catalog_.groups) {
    const Nodes& roster = cluster_.checker(id).latest().roster;
    if (!std::ranges::equal(roster, group.roster)) published_.reset();
    group.roster.assign(roster.begin(), roster.end());
  }
  if (!published_) {
    ++catalog_.version;
    published_ = std::make_shared<Catalog>(catalog_);
  }
  return published_;
}

void Grid::report(Device& device) {
  world_.after(device.period, [this, &device] { report(device); });
  std::vector<Token> causes = random_.one_in(cause_odds_) ? draw_causes() : std::vector<Token>();
  ++device.count;
  if (random_.one_in(mishap_odds_)) {  // One is lost on its way.
    if (device.in_step) return;
    ++device.count;
  }
  device.last.seq = device.count;
  const Instant now = world_.now();
  const auto drift =
      std::chrono::duration_cast<Duration>((now - start_of_run) * device.clock_drift);
  const bool corrected =
      device.timing.clock == ClockKind::tracked || device.flags == flag::unlocked;
  Sample& sample = samples_.add(
      {device.last, SensorTime(now.time_since_epoch() + device.clock_offset + drift), device.flags,
       Bytes(size_of(dataset().find(device.last.sensor)->schema->layout))});
  for (std::uint8_t& byte : sample.values) byte = static_cast<std::uint8_t>(random_.next());
  sample.stamped_by_own_time = device.flags != flag::untimed;
  sample.causes = std::move(causes);

  Substation& site = sites_[device.site];
  const bool delayed = random_.one_in(mishap_odds_);
  sample.on_time = only_storage_fails_ && site.ready() && !delayed &&
                   (!corrected || device.last.seq > first_spell);
  const auto send = [&](Duration delay) {
    world_.after(path_delay + delay, [&site, key = sample.key] { site.arrive(key); });
  };
  const Duration jitter = device.in_step ? 0ns : random_.between(0ms, jitter_max);
  const Duration delay = delayed ? random_.any_scale(1ms, 40ms) : jitter;
  send(delay);
  if (random_.one_in(mishap_odds_)) send(delay + random_.any_scale(10us, 300ms));
}

// Only records that exist already, so that there is no cycle; or, seldom, one that never will.
std::vector<Token> Grid::draw_causes() {
  std::vector<Token> causes;
  for (int count = random_.pick({1, 1, 2}); count > 0; --count) {
    Key key = random_.pick(devices_).last;
    if (key.seq == 0 || random_.one_in(8)) {
      causes.push_back(Token::of_read(world_.now() - random_.between(0ms, 2ms)));
      continue;
    }
    if (random_.one_in(300)) key.session = 0;
    causes.push_back(Token::of_record(key, dataset().find(key.sensor)->group));
  }
  return causes;
}

void Grid::move_a_sensor() {
  world_.after(random_.any_scale(20ms, 400ms), [this] {
    Sensor& sensor = dataset().sensors.edit(random_.below(dataset().sensors.size()));
    sensor.former_groups.push_back(sensor.group);
    sensor.group =
        GroupId{(raw(sensor.group) + 1) % static_cast<std::uint32_t>(catalog_.groups.size())};
    world_.note("sensor {} is to move to group {}", raw(sensor.id), raw(sensor.group));
    published_.reset();
    if (!random_.one_in(3)) move_a_sensor();
  });
}

void Grid::place_sensors(reads::Placement& placement) const {
  for (const Sensor& sensor : catalog_.find("live")->sensors)
    placement.place(sensor.id, sensor.home());
}

std::function<std::string()> Grid::expect_progress() {
  std::vector<std::uint64_t> saved;
  for (const Substation& site : sites_) saved.push_back(site.saved());
  return [this, saved, since = world_.now()]() -> std::string {
    for (std::size_t site = 0; site < sites_.size(); ++site) {
      if (sites_[site].saved() < saved[site] + 3)
        return fmt::format("site {} to save records", site);
      if (const auto key = sites_[site].unanswered_before(since))
        return "a verdict on " + show(*key);
    }
    return {};
  };
}

}  // namespace freezeframe::sim
