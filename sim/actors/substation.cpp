#include "actors/substation.h"

#include <algorithm>

#include "base/check.h"
#include "devices/absence.h"
#include "gateway/gateway_core.h"
#include "stream/opening.h"

namespace freezeframe::sim {
namespace {

constexpr Duration catalog_refresh = 30ms;
constexpr std::size_t offers_at_once = 8;
constexpr Duration caller_wakes_after = 10ms;
constexpr Duration slow_after = 20ms;  // A briefer wait is no reason to wait for the caller.
constexpr Duration caller_awaited_for = 100ms;  // Beyond `lateness`.
constexpr std::uint64_t impostors_ticket = 1;

// A gateway that is killed may lose what it was offered for so long before.
constexpr Duration unspooled = 200ms;

constexpr Duration clock_error_max = 70ms;

// A tracked clock's stamp may be so much before its record was taken.
constexpr Duration stamp_error_max = 1ms;

// A standby takes a device for silent after 200 ms, but notes only an arrival in each 68.
constexpr Duration silent_after = 132ms;

// A longer gap between two turns of a gateway is a pause.
constexpr Duration turn_gap_max = catalog_refresh + 1ms;

void trace(const World& world, const Process& process, const gateway::Event& event) {
  constexpr std::array names{"opens a stream", "loses its stream", "stands by", "takes a sensor"};
  if (event.kind > gateway::Event::Kind::sensor_moved) return;
  world.note("{} {} in group {}", process.name(), names.at(raw(event.kind)), raw(*event.group));
}

gateway::Setup setup_of(const GatewayOptions& options, Process& process, World& world) {
  const bool spools = !options.spool.empty();
  return {
      options,
      options.slot.empty() ? fmt::format("{} ({})", script_owner, process.name()) : process.name(),
      world.random().next(),
      std::bind_front(trace, std::cref(world), std::cref(process)),
      spools ? &process.drive() : nullptr,
      spools ? &process : nullptr};
}

bool is_failing(Cluster& cluster, Process* node) {
  return !node->up() || node->paused() || !cluster.fabric().blocks_of(*node).empty() ||
         node->job_time_max > Process::usual_job_time_max || node->time_per_batch > 0ns ||
         cluster.fabric().is_behind(*node) || node->drive().refuses();
}

}  // namespace

// One run of a gateway's process.
class Substation::Station final : public Machine, public gateway::CallersQueue {
 public:
  Station(Substation& site, Process& process, std::size_t index, const CatalogPtr& catalog)
      : site_(site),
        world_(site.cluster_.world()),
        process_(process),
        index_(index),
        core_(process, setup_of(counting_refusals(site.options_), process, world_), catalog,
              process.now()) {
    if (catalog != site.catalog_()) {
      const Duration away = world_.random().any_scale(10ms, 500ms);
      refresh_at_ = process.now().steady + away;
      site.outages_.on_directory_away(index, world_.now(), world_.now() + away);
    }
    // The shortest death may fall between two watches.
    if (process.starts() > 1) site.outages_.on_out(index, world_.now(), Outages::Kind::dead);
    REQUIRE(core_.adopt(site.sensors_, process.now()), "a gateway refuses its sensors");
    if (has_callers()) {
      core_.add_source(static_cast<CallersQueue&>(*this));
    } else {
      core_.add_source(static_cast<Source&>(*this));
    }
    for (const SensorId sensor : site.sensors_) site.on_away(index, sensor, false);
    if (core_.has_spool()) core_.on_lost_span_told();
    if (!site.replays_) {
      site.forgive_losses(index, core_.status());
      return;
    }
    for (const auto& [key, heard] : site.unanswered_) {
      if ((heard.by >> index & 1) != 0) arrive(key, heard.at);
    }
    // A sensor's order is causal too. By session, it would put effects before their causes.
    std::ranges::stable_sort(
        arrived_, {}, [](const Arrived& each) { return std::pair(each.key.sensor, each.at); });
  }

  void stop() {
    world_.note("{} is told to stop", process_.name());
    core_.remove_source(*this);
    core_.spool_all();
    stopping_ = true;
  }

  void arrive(const Key& key, Instant at, bool impostor = false) {
    has_blocked_ = has_blocked_ || (has_callers() && !arrived_.empty() && core_.full());
    (has_blocked_ || !kept_.empty() ? kept_ : arrived_).push_back({key, at, impostor});
  }

  void on_message(Peer from, Message&& message, Now now) override {
    core_.on_message(from, std::move(message), now);
  }
  void on_disconnect(Peer peer, Now now) override { core_.on_disconnect(peer, now); }

  Uptime on_turn(Now now) override {
    if (now.steady >= refresh_at_) {
      refresh_at_ = now.steady + catalog_refresh;
      core_.on_catalog_fetched(site_.catalog_());
    }
    // However briefly it runs between two outages, it may be heard, and have a new grace.
    if (std::exchange(site_.runs_[index_].was_paused, false) &&
        !site_.cluster_.fabric().blocks_what_it_sends(process_)) {
      site_.outages_.on_break(index_);
    }
    site_.runs_[index_].running +=
        std::min(world_.now() - std::exchange(last_turn_, world_.now()), turn_gap_max);
    // What seemed early is judged by the next reading of the clock, which a pause may put off.
    for (const auto& [key, waited] : std::exchange(just_offered_, {}))
      site_.samples_.on_offered(key, world_.now() - waited);
    const Uptime due = core_.on_turn(now);
    if (std::chrono::abs(core_.clock() - world_.now()) > clock_error_max)
      site_.samples_.on_wrong_clock();
    if (stopping_) site_.outages_.on_out(index_, world_.now(), Outages::Kind::stopping);
    if (stopping_ && core_.spooled_all()) exit();
    Run& run = site_.runs_[index_];
    run.spool_lagged |= process_.job_time_max > Process::usual_job_time_max;
    if (process_.drive().troubled() || site_.spool_decays_) {
      const std::uint64_t lost = core_.status().lost - refused_;
      run.counted_lost += lost - std::exchange(lost_, lost);
    }
    if (!site_.ready_) {
      const GatewayStatus status = core_.status();
      site_.ready_ = status.groups > 0 && status.groups_writing == status.groups;
    }
    return std::min(due, refresh_at_);
  }

 private:
  struct Arrived {
    Key key;
    Instant at;
    bool impostor = false;
  };

  GatewayOptions counting_refusals(GatewayOptions options) {
    options.on_verdicts = [this, listener = options.on_verdicts](const Verdicts& verdicts) {
      const Verdict first = verdicts.verdicts[0];
      if (first == Verdict::unknown || first == Verdict::overloaded) refused_ += verdicts.size();
      listener(verdicts);
    };
    return options;
  }

  void exit() {
    stopping_ = false;
    // Otherwise the stop fails with an error.
    const GatewayStatus status = core_.status();
    site_.runs_[index_].stopped_cleanly = !status.spool_trouble || status.pending == 0;
    world_.after(0ns, [&world = world_, &process = process_] {
      process.kill();
      world.after(world.random().any_scale(1ms, 300ms), [&process] { process.start(); });
    });
  }

  // A script's caller is blocked while the script is full, and keeps what comes meanwhile out of
  // its sight.
  bool has_callers() const { return site_.options_.slot.empty(); }
  bool has_blocked_a_caller() const override { return has_blocked_; }

  Duration longest_wait(Instant /*now*/, Duration /*age_max*/) const override {
    if (arrived_.empty()) return 0ns;
    return world_.now() - std::ranges::min(arrived_, {}, &Arrived::at).at + 1ns;
  }

  void hand_on() {
    RARE_PATH("sim: a caller hands on what it kept");
    caller_wakes_at_ = end_of_time;
    std::ranges::copy(std::exchange(kept_, {}), std::back_inserter(arrived_));
  }

  void tell(SensorId sensor, bool is_away, Intake& intake) {
    if (world_.traces_messages())
      world_.note("  {} {} {}", process_.name(), is_away ? "gives up" : "awaits", raw(sensor));
    site_.on_away(index_, sensor, is_away);
    intake.expect(sensor, {is_away ? std::optional<Duration>(0s) : std::nullopt});
  }

  void hear(const Sample& sample, Intake& intake) {
    const SensorId sensor = sample.key.sensor;
    if (sample.taken - stamp_error_max <= site_.absent_[sensor].for_all_until)
      site_.samples_.on_lost(sample.key);
    if ((sample.flags & flag::untimed) == 0 && absences_[sensor].on_heard())
      tell(sensor, false, intake);
  }

  void give_up_the_silent(Instant now, Intake& intake) {
    for (auto& [sensor, absence] : absences_) {
      const bool was_away = absence.is_away();
      absence.on_read(now, false, {.silence = *site_.give_up_after_});
      if (absence.is_away() && !was_away) tell(sensor, true, intake);
    }
  }

  Progress poll(Instant now, Intake& intake) override {
    if (world_.now() >= caller_wakes_at_) hand_on();
    std::vector<Offer> offers;
    std::deque<Bytes> other_values;
    while (!arrived_.empty() && !intake.full()) {
      for (; !arrived_.empty() && offers.size() < offers_at_once; arrived_.pop_front()) {
        const auto& [key, at, impostor] = arrived_.front();
        const Sample& sample = site_.samples_.at(key);
        if (site_.gives_up()) hear(sample, intake);
        if (const auto heard = site_.unanswered_.find(key);
            heard != site_.unanswered_.end() && !heard->second.offered[index_]) {
          heard->second.offered[index_] = Offered{now, site_.runs_[index_].running};
        }
        offers.push_back(
            {key, sample.time, sample.flags, sample.values, sample.causes, 0, world_.now() - at});
        site_.samples_.on_offered(key, at);
        just_offered_.emplace_back(key, world_.now() - at);
        if (!impostor) continue;
        other_values.emplace_back(sample.values).front() ^= 1;
        offers.back().values = other_values.back();
        offers.back().ticket = impostors_ticket;
      }
      intake.offer(std::exchange(offers, {}));
    }
    if (arrived_.empty()) give_up_the_silent(now, intake);
    if (arrived_.empty() && std::exchange(has_blocked_, false))
      caller_wakes_at_ = world_.now() + caller_wakes_after;
    Progress progress{.backlog = !arrived_.empty()};
    if (caller_wakes_at_ != end_of_time) progress.due = now + (caller_wakes_at_ - world_.now());
    return progress;
  }

  Substation& site_;
  World& world_;
  Process& process_;
  std::size_t index_;
  std::uint64_t refused_ = 0;  // These are counted as lost too, and excuse no other.
  gateway::Core core_;
  std::deque<Arrived> arrived_;
  std::deque<Arrived> kept_;
  std::map<SensorId, devices::Absence> absences_;
  bool has_blocked_ = false;
  Instant caller_wakes_at_ = end_of_time;
  std::vector<std::pair<Key, Duration>> just_offered_;  // With how long each had waited.
  Uptime refresh_at_ = long_ago;
  Instant last_turn_ = world_.now();
  std::uint64_t lost_ = 0;
  bool stopping_ = false;
};

Substation::Substation(Cluster& cluster, Samples& samples, Setup setup)
    : cluster_(cluster),
      samples_(samples),
      sensors_(std::move(setup.sensors)),
      options_(std::move(setup.options)),
      replays_(setup.replays),
      spool_decays_(setup.spool_decays),
      may_start_(!setup.starts_later),
      give_up_after_(setup.give_up_after),
      catalog_(std::move(setup.catalog)),
      outages_({options_.standby ? 2U : 1U, options_.slot.empty(), *options_.grace,
                options_.unawaited_period, options_.takeover_after, cluster.longest_lateness()}) {
  cluster.world().note(
      "a site: slot '{}'{}{}{}, grace {}, periods {} and {}, buffer {}, sensors from {}",
      options_.slot, is_pair() ? ", a pair" : "", options_.spool.empty() ? "" : ", a spool",
      replays_ ? ", replays" : "", show(start_of_run + *options_.grace),
      show(start_of_run + options_.batch_period), show(start_of_run + options_.unawaited_period),
      options_.buffer_bytes, raw(sensors_.front()));
  if (setup.has_former_run) {
    former_.emplace(cluster, options_, sensors_, catalog_, [this] { gateways_[0]->start(); });
  }
  options_.on_verdicts = [this](const Verdicts& verdicts) { on_verdicts(verdicts); };
  for (std::size_t index = 0; index < (is_pair() ? 2 : 1); ++index) {
    Process& process = cluster.add_client(fmt::format("g{}", cluster.clients().size()),
                                          [this, index](Process& self) -> std::unique_ptr<Machine> {
                                            if (!may_start_) return nullptr;
                                            before_start(index, self);
                                            return std::make_unique<Station>(
                                                *this, self, index, catalog_to_start_with());
                                          });
    if (!options_.spool.empty()) {
      process.on_stop = [&process] { static_cast<Station*>(process.machine())->stop(); };
    }
    gateways_.push_back(&process);
    if (!former_) process.start();
  }
}

void Substation::start() {
  may_start_ = true;
  for (Process* gateway : gateways_) gateway->start();
}

void Substation::before_start(std::size_t gateway, Process& process) {
  if (former_) former_->on_successor_started();
  Run& run = runs_.at(gateway);
  for (auto& [sensor, at] : run.heard_at) at = beginning_of_time;
  Drive& drive = process.drive();
  run.unmarked =
      !run.stopped_cleanly && drive.troubled() && !drive.open(gateway::MarkerFiles::running);
  if (options_.spool.empty() || process.starts() == 1) return;
  for (const SensorId sensor : sensors_) samples_.on_spool_reopened(sensor, cluster_.world().now());
  if (!spool_decays_) return;
  cluster_.world().note("{}'s spool is damaged", process.name());
  drive.flip_a_bit(false);
  run.spool_lagged = true;
}

// With the directory away, it may be from before the moves, and before their groups were made.
CatalogPtr Substation::catalog_to_start_with() {
  CatalogPtr latest = catalog_();
  const Dataset& dataset = *latest->find(options_.dataset);
  const auto has_moved = [&](SensorId id) { return !dataset.find(id)->former_groups.empty(); };
  if (std::ranges::none_of(sensors_, has_moved) || cluster_.world().random().one_in(3)) {
    return latest;
  }
  cluster_.world().note("a gateway starts with an old catalogue");
  const auto old = std::make_shared<Catalog>(*first_catalog_);
  std::erase_if(old->groups, [&](const auto& entry) {
    return std::ranges::none_of(
        sensors_, [&](SensorId id) { return dataset.find(id)->home() == entry.first; });
  });
  return old;
}

void Substation::arrive(const Key& key, Hearers hearers) {
  const Instant now = cluster_.world().now();
  if (cluster_.world().traces_messages()) {
    cluster_.world().note("  {} arrives{}", describe(samples_.at(key)),
                          hearers == everyone  ? ""
                          : (hearers & 1) != 0 ? " at the first"
                                               : " at the second");
  }
  unanswered_.try_emplace(key, Heard{now}).first->second.by |= hearers & (is_pair() ? everyone : 1);
  for (std::size_t index = 0; index < gateways_.size(); ++index) {
    if ((hearers >> index & 1) == 0) continue;
    if ((samples_.at(key).flags & flag::untimed) == 0) runs_.at(index).heard_at[key.sensor] = now;
    Process* gateway = gateways_[index];
    gateway->post([=] { static_cast<Station*>(gateway->machine())->arrive(key, now); });
  }
}

void Substation::arrive_again(const Key& key, bool impostor) {
  if (unanswered_.contains(key)) return;
  const Instant now = cluster_.world().now();
  if (cluster_.world().traces_messages()) {
    cluster_.world().note("  {} arrives again{}", show(key), impostor ? ", with other values" : "");
  }
  for (Process* gateway : gateways_) {
    gateway->post([=] { static_cast<Station*>(gateway->machine())->arrive(key, now, impostor); });
  }
}

void Substation::on_away(std::size_t gateway, SensorId sensor, bool is_away) {
  auto& [for_some, for_all_until] = absent_[sensor];
  for_some = is_away ? for_some | 1U << gateway : for_some & ~(1U << gateway);
  if (for_some == (is_pair() ? everyone : 1)) for_all_until = end_of_time;
  if (for_some == 0) for_all_until = std::min(for_all_until, cluster_.world().now());
}

Instant Substation::own_seal() const {
  Instant least = end_of_time;
  for (const auto& [group, checker] : cluster_.checkers()) {
    for (const SensorId sensor : sensors_) {
      if (const Stream* claimant = claimant_of(checker.latest(), sensor))
        least = std::min(least, checker.seal_of(*claimant));
    }
  }
  return least;
}

Instant Substation::watch(Instant sealed) {
  outages_.on_sealed(sealed, own_seal());
  const Instant now = cluster_.world().now();
  if (std::ranges::any_of(cluster_.nodes(), std::bind_front(is_failing, std::ref(cluster_))))
    outages_.on_storage_fault(now);
  for (std::size_t index = 0; index < gateways_.size(); ++index) {
    const Process& gateway = *gateways_[index];
    const std::vector<Fabric::BlockId> blocks = cluster_.fabric().blocks_of(gateway);
    if (std::exchange(runs_.at(index).blocks, blocks) != blocks) outages_.on_break(index);
    // On-time records that it has yet to read back from a stalled disk hold its seal.
    if (!options_.spool.empty() && gateway.job_time_max > Process::usual_job_time_max) {
      reads_slowly_until_ = std::max(reads_slowly_until_, now + gateway.job_time_max);
    }
    // P10. A caller that an outage has pushed back keeps on-time records, and is waited for as
    // limits.md says. No push that begins after the outage counts.
    const gateway::CallersQueue* queue = static_cast<Station*>(gateways_[index]->machine());
    if (now > outages_.held_until()) unheld_at_ = now;
    if (queue != nullptr && now - unheld_at_ >= slow_after && queue->has_blocked_a_caller()) {
      awaits_caller_until_ =
          outages_.held_until() + cluster_.shortest_lateness() + caller_awaited_for;
    }
    const auto is_silent = [now](const auto& each) { return now > each.second + silent_after; };
    if (is_pair() && std::ranges::any_of(runs_.at(index).heard_at, is_silent))
      outages_.on_device_silent(index, now);
    runs_.at(index).was_paused |= gateway.paused();
    if (gateway.up() && !gateway.paused() && !cluster_.fabric().blocks_what_it_sends(gateway)) {
      runs_.at(index).could_send_at = now;
    }
    outages_.on_heard(index, std::min(sealed, runs_.at(index).could_send_at));
    // To the replicas, a dead run whose request was held up is one that has only just died.
    if (cluster_.fabric().take_word_of_the_dead(gateway)) {
      outages_.on_out(index, now, Outages::Kind::dead);
    }
    if (!gateway.up() || gateway.paused() || !blocks.empty()) {
      outages_.on_out(index, now, gateway.up() ? Outages::Kind::silent : Outages::Kind::dead);
    }
  }
  return std::max({outages_.held_until(), reads_slowly_until_, awaits_caller_until_});
}

// P11. A new run owes all that its predecessor was offered, but for the span that it reports as
// lost.
void Substation::forgive_losses(std::size_t gateway, const GatewayStatus& successor) {
  Run& run = runs_.at(gateway);
  const bool clean = std::exchange(run.stopped_cleanly, false);
  const bool spool_sufficed = !gateways_.at(gateway)->drive().troubled() && !run.spool_lagged &&
                              options_.spool_bytes == GatewayOptions().spool_bytes;
  for (auto& [key, heard] : unanswered_) {
    const std::optional<Offered> offered = heard.offered.at(gateway);
    const bool reported = run.unmarked || (offered && successor.lost_span &&
                                           successor.lost_span->from <= offered->at);
    if (offered &&
        (!reported || (spool_sufficed && (clean || offered->running < run.running - unspooled))))
      continue;
    heard.by &= ~(1U << gateway);
    heard.offered.at(gateway).reset();
    if ((heard.by & everyone) == 0) samples_.on_lost(key);
  }
  std::erase_if(unanswered_, [](const auto& entry) { return (entry.second.by & everyone) == 0; });
}

void Substation::on_verdicts(const Verdicts& verdicts) {
  for (std::size_t row = 0; row < verdicts.size(); ++row) {
    const Record record = verdicts.records[row];
    const Verdict verdict = verdicts.verdicts[row];
    if (cluster_.world().traces_messages()) {
      cluster_.world().note("  {} is {} at {} {}", show(record.key), name_of(verdict),
                            show(record.stamp.instant), verdicts.why);
    }
    const auto finished = [](const auto& entry) { return entry.second.latest().finished(); };
    const bool refused = verdict == Verdict::invalid || verdict == Verdict::unknown;
    if (!refused || std::ranges::none_of(cluster_.checkers(), finished)) {
      samples_.on_verdict(record, verdict, verdicts.tickets[row] == impostors_ticket,
                          cluster_.world().now());
    }
    unanswered_.erase(record.key);
    saved_ += verdict == Verdict::saved ? 1 : 0;
  }
}

// A standby gives no verdict for what the group has.
std::optional<Key> Substation::unanswered_before(Instant instant) const {
  std::uint64_t unreadable = runs_[0].counted_lost + runs_[1].counted_lost;
  for (const auto& [key, heard] : unanswered_) {
    const bool owed = !is_pair() || cluster_.truth().find(key) == nullptr;
    if (heard.at < instant && owed && unreadable-- == 0) return key;
  }
  return std::nullopt;
}

}  // namespace freezeframe::sim
