#include "actors/grid.h"

#include <algorithm>

#include "stream/opening.h"
#include "wire/counts.h"

namespace freezeframe::sim {
namespace {

constexpr Duration path_delay = 200us;
constexpr Duration jitter_max = 300us;

// A tracked clock is given this many prompt records to be measured before all must be on time.
constexpr std::uint64_t first_spell = 24;

// Effects that wait for each other are on time, and hold the seal until their cycle is found.
constexpr Duration cycle_time_max = 200ms;

// An outage leaves chains of causes, and P5 lets each link go only once the last is delivered. That
// takes a question, a batch, a sync and their answers.
constexpr Duration link_time = 1ms;

// What a tracked clock's correction may be off by.
constexpr Duration tracking_error = 1ms;

// A script's devices may fall silent then, for long enough that it lets go of them.
constexpr Instant idle_from = start_of_run + 30ms;

// How often a device whose gateways give devices up falls silent, for some or all of them.
constexpr Duration silence_every = 250ms;

bool may_have_expired(Cluster& cluster, Instant first, Instant last) {
  constexpr Duration clock_offset_max = 10ms;
  const Instant from = std::max(first, start_of_run - 1000h) - clock_offset_max;
  return std::ranges::any_of(cluster.checkers(), [&](const auto& entry) {
    return entry.second.may_have_expired(from, last + clock_offset_max);
  });
}

}  // namespace

Grid::Grid(Cluster& cluster, const Faults& faults, Faults::Reach reach, bool has_many_writers)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random()),
      reach_(reach),
      lateness_(cluster.longest_lateness()),
      batch_period_max_(random_.any_scale(2ms, 32ms)),
      stall_max_(2 * lateness_ + 30ms + batch_period_max_),
      samples_(cluster.truth(),
               {lateness_, cluster.checker(GroupId{0}).latest().settings.kind == DatasetKind::live,
                std::bind_front(may_have_expired, std::ref(cluster)),
                [&faults] { return faults.had_several_wild_clocks(); }}),
      cause_odds_(random_.pick<std::uint64_t>({0, 3, 20})),
      mishap_odds_(random_.pick<std::uint64_t>({0, 10, 100})) {
  cluster.truth().on_added = [this](const BatchContent& content) {
    samples_.on_delivered(content, world_.now());
  };
  dataset().name = "live";
  dataset().state = Dataset::State::open;
  for (const auto& [group, checker] : cluster.checkers()) {
    dataset().archive = checker.latest().settings.kind == DatasetKind::archive;
    dataset().retention = checker.latest().settings.retention;
    dataset().groups.push_back(group);
    catalog_.groups[group] = {group, "live", Group::State::ready};
    const Settings& settings = checker.latest().settings;
    if (settings.sensor_class.empty()) continue;
    dataset().lateness = cluster.checker(GroupId{0}).latest().settings.lateness;
    dataset().classes = {{settings.sensor_class, settings.lateness}};
    dataset().group_classes[group] = settings.sensor_class;
  }
  world_.note("lateness {}, and no stall past {}", show(start_of_run + lateness_),
              show(start_of_run + stall_max_));
  for (int sites = random_.pick({1, 1, 2}); sites > 0; --sites) add_site(SiteKind::drawn);
  if (has_many_writers) add_many_writers();
  for (std::size_t site = 0; site < sites_.size(); ++site) {
    if (sites_[site].may_start()) start_reporting(site);
  }
  moves_sensors_ = dataset().groups.size() > 1 && !dataset().archive && random_.one_in(2);
  if (moves_sensors_) move_a_sensor();
  if (reach == Faults::Reach::gateways_only || reach == Faults::Reach::both) watch_gateways();
  // The first must keep its sensors, or it would rightly refuse their records.
  if (reach == Faults::Reach::storage_only && !dataset().archive && random_.one_in(4)) {
    add_second_slot();
  }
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
  // A tracked clock goes by its sensor's count.
  if (device.clock_offset == 0ns && random_.one_in(3)) {
    device.keys = random_.pick({Keys::in_sessions, Keys::automatic, Keys::mixed});
    device.timing.rising = false;
  }
  return device;
}

void Grid::start_reporting(std::size_t site) {
  for (Device& device : devices_) {
    if (device.site != site) continue;
    world_.after(device.in_step ? 5ms : random_.between(0ms, 10ms), [&] { report(device); });
  }
}

void Grid::add_many_writers() {
  for (std::size_t added = 0; added < many_writers; ++added) add_site(SiteKind::fixed_rates);
  add_site(SiteKind::newcomer);
  world_.after(random_.between(300ms, 500ms), [this] {
    sites_.back().start();
    start_reporting(sites_.size() - 1);
  });
}

void Grid::add_site(SiteKind kind) {
  const std::size_t site = sites_.size();
  const bool fixed_rates = kind == SiteKind::fixed_rates;
  std::vector<SensorId> sensors;
  const bool in_step = fixed_rates || random_.one_in(3);
  Device model = fixed_rates ? Device{{{}, 1, 0}, site, 8ms} : draw_device(site);
  model.has_fixed_rate = fixed_rates;
  model.promises_rate = fixed_rates && !random_.one_in(5);
  if (fixed_rates) model.timing = {.rate = 125, .rising = true, .path_delay = path_delay};
  for (int count = fixed_rates ? 2 : random_.pick({1, 2, 3}) + (in_step ? 1 : 0); count > 0;
       --count) {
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
         .group =
             kind != SiteKind::drawn ? dataset().groups.front() : random_.pick(dataset().groups)});
    sensors.push_back(id);
  }

  GatewayOptions options{.grace = random_.any_scale(30ms, 500ms)};
  options.unawaited_period = random_.between(batch_period_max_ / 2, batch_period_max_);
  options.batch_period =
      std::clamp<Duration>(options.unawaited_period / random_.pick({1, 4}), 1ms, 8ms);
  if (fixed_rates) {
    options.slot = fmt::format("site-{}", site);
    options.grace = std::max<Duration>(*options.grace, 100ms);
    options.evenly_spaced = options.fixed_rates = model.promises_rate;
  } else if (kind == SiteKind::newcomer || !random_.one_in(6)) {
    options.slot = fmt::format("site-{}", site);
    options.standby = !dataset().archive && random_.one_in(3);
    options.takeover_after = 10 * options.batch_period;
  } else {
    const Instant until = idle_from + (random_.one_in(2) ? random_.between(1s, 1300ms) : 0ns);
    for (const SensorId id : sensors) devices_[raw(id)].idles_until = until;
  }
  if (random_.one_in(8)) options.buffer_bytes = (options.slot.empty() ? 16 : 64) << 10;
  if (!options.slot.empty() && !dataset().archive && !random_.one_in(3)) {
    options.spool = "spool";
    if (random_.one_in(8)) options.spool_bytes = 16 << 10;
  }
  const bool replays =
      options.spool.empty() || reach_ == Faults::Reach::beyond_model || random_.one_in(3);
  published_.reset();
  const bool lone =
      !options.slot.empty() && !options.standby && !dataset().archive && kind == SiteKind::drawn;
  std::optional<Duration> give_up_after;
  if (!options.slot.empty() && !dataset().archive && kind == SiteKind::drawn &&
      random_.one_in(options.standby ? 2 : 4)) {
    give_up_after = random_.between(25ms, 60ms);
  }
  sites_.emplace_back(cluster_, samples_,
                      Substation::Setup{.sensors = sensors,
                                        .options = options,
                                        .replays = replays,
                                        .catalog = [this] { return catalog(); },
                                        .has_former_run = lone && random_.one_in(4),
                                        .spool_decays = !replays && random_.one_in(4),
                                        .starts_later = kind == SiteKind::newcomer,
                                        .give_up_after = give_up_after});
}

// A gateway with a slot of its own that hears some of the first site's devices too.
void Grid::add_second_slot() {
  std::vector<SensorId> sensors;
  for (const Device& device : devices_) {
    if (device.site == 0 && device.flags != flag::untimed && device.idles_until <= idle_from) {
      sensors.push_back(device.last.sensor);
    }
  }
  if (sensors.empty()) return;
  Substation& second = second_slot_.emplace(
      cluster_, samples_,
      Substation::Setup{.sensors = sensors,
                        .options = {.slot = "second", .grace = 500ms, .spool = "spool"},
                        .catalog = [this] { return catalog(); },
                        .starts_later = true});
  for (const SensorId id : sensors) devices_[raw(id)].overheard_by = &second;
  start_second_slot();
}

// Its machine is there from the first, or it would escape the cuts that are made meanwhile.
void Grid::start_second_slot() {
  if (sites_[0].ready()) return second_slot_->start();
  world_.after(5ms, [this] { start_second_slot(); });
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

Key Grid::next_key(Device& device) {
  if (device.keys == Keys::automatic || (device.keys == Keys::mixed && random_.one_in(4))) {
    return {device.last.sensor, 0,
            static_cast<std::uint64_t>(world_.now().time_since_epoch().count())};
  }
  if (device.keys == Keys::in_sessions && random_.one_in(20)) {
    ++device.session;
    device.count = 0;
    device.first_arrival = end_of_time;
  }
  return {device.last.sensor, device.session, ++device.count};
}

void Grid::retry_later(const Device& device, Sample& sample) {
  world_.after(random_.any_scale(10ms, 1s), [this, &device, &sample] {
    if (sample.logged_at == end_of_time) return;
    const bool impostor = random_.one_in(2);
    sample.has_impostor = impostor;
    sites_[device.site].arrive_again(sample.key, impostor);
  });
}

Substation::Hearers Grid::draw_hearers(Device& device) {
  const Substation& site = sites_[device.site];
  if (site.gives_up() && site.ready() && device.flags != flag::untimed &&
      random_.one_in(silence_every / device.period)) {
    device.unheard_until = world_.now() + random_.any_scale(30ms, 480ms);
    device.heard_by = site.is_pair() ? random_.pick({0, 1, 2}) : 0;
  }
  if (world_.now() < device.unheard_until) return device.heard_by;
  // Its first records take long, so a seal that has not waited for them will have passed them.
  if (std::exchange(device.unheard_until, beginning_of_time) != beginning_of_time)
    device.held_until = world_.now() + random_.between(0ms, lateness_);
  return Substation::everyone;
}

void Grid::report(Device& device) {
  const bool is_early = std::exchange(
      device.is_early, device.has_fixed_rate && random_.one_in(device.promises_rate ? 1000 : 100));
  world_.after(device.is_early ? random_.between(1ms, device.period) : device.period,
               [this, &device] { report(device); });
  if (world_.now() >= idle_from && world_.now() < device.idles_until) return;
  // A gateway does not seal ahead while an effect waits.
  const std::uint64_t cause_odds = cause_odds_ * (device.has_fixed_rate ? 30 : 1);
  std::vector<Token> causes = random_.one_in(cause_odds) ? draw_causes() : std::vector<Token>();
  const Key key = next_key(device);
  const Substation::Hearers hearers = draw_hearers(device);
  if (random_.one_in(mishap_odds_) || hearers == 0) return;  // It is lost on its way.
  device.last = key;
  const Instant now = world_.now();
  const auto drift =
      std::chrono::duration_cast<Duration>((now - start_of_run) * device.clock_drift);
  Sample& sample = samples_.add(
      {device.last, SensorTime(now.time_since_epoch() + device.clock_offset + drift), device.flags,
       Bytes(size_of(dataset().find(device.last.sensor)->schema->layout))});
  for (std::uint8_t& byte : sample.values) byte = static_cast<std::uint8_t>(random_.next());
  // Now and then a trusted clock is ahead for one record, mostly by about `max_skew`.
  const bool wild = device.flags == 0 && device.timing.clock != ClockKind::tracked &&
                    !device.timing.rising && random_.one_in(10 * mishap_odds_);
  if (wild) sample.time += random_.between(80ms, random_.one_in(3) ? 600ms : 140ms);
  // Keys are made in order, but their times may go back, or repeat.
  const SensorTime last_time = std::exchange(device.last_time, wild ? SensorTime{} : sample.time);
  const bool falls = is_automatic(key) && !wild && random_.one_in(8) &&
                     last_time > sample.time - 2 * device.period;
  if (falls) sample.time = last_time - random_.pick({0, 1}) * random_.between(0ms, device.period);
  sample.stamped_by_own_time = device.flags != flag::untimed;
  sample.may_be_late = device.flags != flag::untimed;
  sample.may_be_corrected = device.clock_offset != 0ns;
  sample.heard_by_two = sites_[device.site].is_pair() || device.overheard_by != nullptr;
  sample.causes = std::move(causes);
  sample.taken = now;
  send(device, sample, hearers);
  sample.on_time &= !wild && !falls && !(is_early && device.promises_rate);
  if (random_.one_in(2 * mishap_odds_)) retry_later(device, sample);
}

void Grid::send(Device& device, Sample& sample, Substation::Hearers hearers) {
  Substation& site = sites_[device.site];
  const Instant now = world_.now();
  if (random_.one_in(30 * mishap_odds_)) device.held_until = now + random_.any_scale(5ms, 300ms);
  const Duration jitter = device.in_step ? 0ns : random_.between(0ms, jitter_max);
  Duration delay =
      std::max(path_delay + (random_.one_in(mishap_odds_) ? random_.any_scale(1ms, 40ms) : jitter),
               std::max(device.held_until, now) - now);
  const auto deliver = [&](Duration after, Substation::Hearers to) {
    world_.after(after, [&site, to, key = sample.key] { site.arrive(key, to); });
  };
  if (random_.one_in(mishap_odds_)) {
    deliver(delay + random_.any_scale(10us, 300ms), Substation::everyone);
  }
  // The paths to the two of a pair may differ.
  sample.first_heard = now + delay;
  if (hearers != Substation::everyone) return deliver(delay, hearers);
  Substation::Hearers rest = Substation::everyone;
  if (site.is_pair() && random_.one_in(mishap_odds_)) {
    const Substation::Hearers first = random_.pick({1, 2});
    deliver(delay, first);
    if (random_.one_in(2)) return;
    delay += random_.any_scale(100us, 100ms);
    rest = ~first;
  }
  deliver(delay, rest);
  // Nothing shows that a record is missing before a sensor's first, or how long one with no time
  // of its own has been on its way.
  const bool may_be_overtaken =
      delay > path_delay + jitter && (device.first_arrival > now || device.flags == flag::untimed);
  if (Substation* second = device.overheard_by; second != nullptr && second->may_start()) {
    world_.after(delay, [second, key = sample.key] { second->arrive(key, Substation::everyone); });
  }
  if (!is_automatic(sample.key)) device.first_arrival = std::min(device.first_arrival, now + delay);

  if (reach_ >= Faults::Reach::within_model || !site.ready()) return;
  // Until a correction is in the stream, a gateway that restarts must measure it again.
  const Instant restart = site.outages().last_restart();
  if (restart >= device.spell_from &&
      (device.spell <= first_spell || device.measured_by->logged_at > restart)) {
    device.spell = 0;
    device.spell_from = now;
  }
  // A clock cannot be measured by any other.
  if (delay <= path_delay + jitter && ++device.spell <= first_spell) device.measured_by = &sample;
  const bool corrected =
      device.timing.clock == ClockKind::tracked || device.flags == flag::unlocked;
  sample.outages = &site.outages();
  sample.arrival = now + delay;
  sample.lateness = lateness_assured(sample.key.sensor);
  sample.on_time = !may_be_overtaken &&
                   delay < sample.lateness - (corrected ? tracking_error : 0ns) &&
                   (!corrected || device.spell > first_spell);
}

// A sensor may have moved to the quickest class by the time that its record arrives.
Duration Grid::lateness_assured(SensorId sensor) {
  if (!moves_sensors_)
    return cluster_.checker(dataset().find(sensor)->group).latest().settings.lateness;
  Duration shortest = lateness_;
  for (const auto& each : cluster_.checkers())
    shortest = std::min(shortest, each.second.latest().settings.lateness);
  return shortest;
}

// P12, and the bound on stalls: no traffic and no gateway that comes back holds the frontier.
void Grid::watch_gateways() {
  world_.after(Outages::watch_period, [this] { watch_gateways(); });
  Instant held_until = start_of_run;
  Instant sealed = world_.now();
  for (const auto& each : cluster_.checkers()) sealed = std::min(sealed, each.second.sealed());
  for (Substation& site : sites_) held_until = std::max(held_until, site.watch(sealed));
  std::set<std::size_t> unclaimed;  // Sites.
  for (const Sensor& sensor : dataset().sensors) {
    std::set<GroupId> groups(sensor.former_groups.begin(), sensor.former_groups.end());
    groups.insert(sensor.group);
    if (claimant_of(cluster_.checker(sensor.group).latest(), sensor.id) == nullptr)
      unclaimed.insert(devices_[raw(sensor.id)].site);
    for (const GroupId group : groups) {
      const Stream* claimant = claimant_of(cluster_.checker(group).latest(), sensor.id);
      const StreamId stream = claimant != nullptr ? claimant->id : StreamId{};
      if (std::exchange(claimants_[{sensor.id, group}], stream) != stream || claimant == nullptr)
        samples_.on_lapse(sensor.id, world_.now());
    }
  }
  for (std::size_t site = 0; site < sites_.size() && reach_ == Faults::Reach::both; ++site) {
    sites_[site].outages().await_storage(world_.now(), !unclaimed.contains(site));
  }
  if (checks_stalls_ && !dataset().archive) check_stalls(held_until);
}

void Grid::check_stalls(Instant held_until) {
  for (const auto& [group, checker] : cluster_.checkers()) {
    // The clock stream steps seldom while nobody reads, so a first writer's floor may be old.
    if (checker.sealed() == end_of_time) no_writer_at_[group] = world_.now();
    const Instant since = std::max({checker.sealed(), held_until, no_writer_at_[group]});
    // Only a cause or a move lets one class wait for another.
    const bool is_apart = cause_odds_ == 0 && !moves_sensors_;
    const Duration quicker_by = is_apart ? lateness_ - checker.latest().settings.lateness : 0ns;
    const Instant least = world_.now() - *stall_max() + 2 * quicker_by;
    REQUIRE(
        since >= least || held_until + samples_.links_pending_at(held_until) * link_time >= least,
        "P12: at {}, group {} is sealed only to {}, and outages account for it up to {}\n{}",
        show(world_.now()), raw(group), show(checker.sealed()), show(held_until),
        cluster_.survey());
  }
}

std::optional<Duration> Grid::stall_max() const {
  return stall_max_ + (names_later_records_ ? cycle_time_max : 0ns);
}

void Grid::review() {
  checks_stalls_ = false;
  samples_.check_rejected_effects();
}

// Mostly records that exist already; seldom one that never will, or that is yet to be taken.
std::vector<Token> Grid::draw_causes() {
  std::vector<Token> causes;
  for (int count = random_.pick({1, 1, 2}); count > 0; --count) {
    Key key = random_.pick(devices_).last;
    if (key.seq == 0 || random_.one_in(8)) {
      causes.push_back(Token::of_read(world_.now() - random_.between(0ms, 2ms)));
      continue;
    }
    const Sample& last = samples_.at(key);
    if (random_.one_in(100)) key.session = UINT16_MAX;
    if (names_later_records_ && random_.one_in(4)) key.seq += 1 + random_.below(2);
    Token& token = causes.emplace_back(Token::of_record(key, dataset().find(key.sensor)->group));
    // Half are as `append` gives them. But a pair awaits an untimed cause of such a token for
    // longer than `stall_max`, which is a known issue.
    const bool is_awaited_long = last.flags == flag::untimed && last.heard_by_two;
    if (key == last.key && last.values.back() % 2 == 0 && !is_awaited_long)
      token.content = Token::content_of(last.time, last.flags, last.values);
  }
  return causes;
}

void Grid::move_a_sensor() {
  world_.after(random_.any_scale(20ms, 400ms), [this] {
    Sensor& sensor = dataset().sensors.edit(random_.below(dataset().sensors.size()));
    sites_[devices_[raw(sensor.id)].site].on_move();
    sensor.former_groups.push_back(sensor.group);
    sensor.group =
        GroupId{(raw(sensor.group) + 1) % static_cast<std::uint32_t>(catalog_.groups.size())};
    // No read has yet been asked for an instant so far ahead. The move may come before or after it.
    const std::string_view former = dataset().class_of(sensor.former_groups.back());
    if (dated_classes() != nullptr && former != dataset().class_of(sensor.group)) {
      dataset().label_changes.push_back({.sensor = sensor.id,
                                         .after = world_.now() + 4ms + raw(sensor.id) % 4 * 20ms,
                                         .former_class = std::string(former)});
    }
    world_.note("sensor {} is to move to group {}", raw(sensor.id), raw(sensor.group));
    published_.reset();
    if (!random_.one_in(3)) move_a_sensor();
  });
}

void Grid::place_sensors(reads::Placement& placement) const {
  for (const Sensor& sensor : catalog_.find("live")->sensors)
    placement.place(sensor.id, sensor.home());
}

// The other runs change classes as release 0.8.0 did.
const Dataset* Grid::dated_classes() const {
  return devices_.size() % 4 != 0 ? catalog_.find("live") : nullptr;
}

std::function<std::string()> Grid::expect_progress() {
  std::vector<std::uint64_t> saved;
  saved.reserve(sites_.size());
  for (const Substation& site : sites_) saved.push_back(site.saved());
  return [this, saved, since = world_.now()]() -> std::string {
    for (std::size_t site = 0; site < sites_.size(); ++site) {
      if (sites_[site].saved() < saved[site] + 3)
        return fmt::format("site {} to save records", site);
      if (const auto key = sites_[site].unanswered_before(since))
        return "a verdict on " + show(*key);
    }
    const auto key = second_slot_ ? second_slot_->unanswered_before(since) : std::nullopt;
    return key ? "the second slot's verdict on " + show(*key) : "";
  };
}

}  // namespace freezeframe::sim
