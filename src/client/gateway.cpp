#include "freezeframe/gateway.h"

#include <unistd.h>

#include <array>
#include <future>
#include <set>
#include <thread>

#include "admin/admin.h"
#include "client/catalog_copy.h"
#include "client/former_sensors.h"
#include "client/gateway_doubts.h"
#include "client/gateway_thread.h"
#include "client/kept_doubts.h"
#include "client/last_writers.h"
#include "client/timing.h"
#include "directory/health.h"
#include "directory/scope.h"
#include "runtime/clock.h"
#include "runtime/monitoring/log.h"
#include "runtime/threads.h"
#include "stream/opening.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

using gateway::Core;
using gateway::Event;

// A start waits no longer to learn who last wrote the former sensors.
constexpr Duration first_look_wait = 100ms;

// Well within the time after which a script is idle.
constexpr Duration wake_every = 250ms;

std::string owner_name(const GatewayOptions& options) {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  const std::string_view script = options.adopts_retired ? mover_owner : script_owner;
  return fmt::format("{} (process {} on {})", options.slot.empty() ? script : options.slot,
                     getpid(), host.data());
}

// The network's hook is for the CoreThread to place.
Hooks hooks_of(const GatewayOptions& options) {
  if (options.hooks == nullptr) return {};
  return {.wall_clock = options.hooks->wall_clock, .cpu = options.hooks->cpu};
}

Result<> check(const GatewayOptions& options) {
  if (options.standby && options.slot.empty()) {
    return fail(ErrorCode::usage, "a standby needs the name of the slot that it shares");
  }
  if (!options.spool.empty() && options.slot.empty()) {
    return fail(ErrorCode::usage, "a spool needs a slot, by whose name the next run finds it");
  }
  if (options.batch_period < 50us || options.batch_period > 1s) {
    return fail(ErrorCode::usage, "the batch period must be from 50us to 1s");
  }
  // An idle stream may go one period of each kind without a batch, and must not seem silent.
  const Duration least =
      2 * (options.batch_period + std::max(options.batch_period, options.unawaited_period));
  if (options.grace.value_or(options.slot.empty() ? 100ms : 500ms) < least ||
      (options.standby && options.takeover_after < least)) {
    return fail(ErrorCode::usage,
                "the grace, and a standby's wait, must be at least {} with these batch periods",
                format_duration(least));
  }
  return {};
}

void log_gateway_event(const Event& event, const Dataset& dataset) {
  constexpr std::array names{"stream_opened",   "stream_closed",   "standing_by",
                             "sensor_moved",    "clock_estimated", "sensor_not_rising",
                             "own_clock_moved", "catalog_needed",  "spool_failed",
                             "spool_recovered", "name_passed"};
  const bool routine =
      event.kind == Event::Kind::stream_opened || event.kind == Event::Kind::standing_by ||
      event.kind == Event::Kind::sensor_moved || event.kind == Event::Kind::spool_recovered;
  const Sensor* sensor = event.sensor ? dataset.find(*event.sensor) : nullptr;
  log_event(routine ? Level::info : Level::warning, names.at(raw(event.kind)),
            {{"group", event.group ? std::to_string(raw(*event.group)) : ""},
             {"sensor", sensor != nullptr ? sensor->name : ""},
             {"by", event.by ? format_duration(*event.by) : ""},
             {"why", event.why}});
}

// A catalogue that did not come from the directory's writer, or not all of it in time, does not
// show that something is missing. So the one returned has what is `wanted`, or else is up to date.
Result<CatalogPtr> fetch_catalog_with(Admin& admin, Duration patience,
                                      const std::function<bool(const CatalogPtr&)>& wanted) {
  CatalogPtr catalog = admin.cached();
  if (!wanted(catalog)) catalog = TRY(admin.catalog(patience));
  if (wanted(catalog) || !admin.stale()) return catalog;
  return fail(ErrorCode::unavailable,
              "the directory does not answer, and the catalogue at hand is too old to go by");
}

// Keys are made before any group has confirmed the clock, so the directory's nodes are asked. Gives
// their time, if they agree that this clock is wrong.
std::optional<Instant> time_unless_right(Admin& admin, const std::function<Instant()>& own) {
  constexpr Duration slack = 50ms;
  const Group* group = admin.cached()->find(directory_group);
  if (group == nullptr) return std::nullopt;
  const Nodes nodes = replicas_of(*group);
  std::vector<Instant> shown;
  for (const Duration wait : {10ms, 500ms}) {  // One that is away seldom costs the longer.
    const Instant asked = own();
    shown.clear();
    ClusterStatus status = admin.ask_replicas({{directory_group, nodes}}, AskStatus{}, wait);
    for (const auto& [node, replica] : status[directory_group]) {
      if (replica.config) shown.push_back(replica.clock);
    }
    std::ranges::sort(shown);
    if (!shown.empty() && shown.front() <= own() + slack && shown.back() >= asked - slack)
      return std::nullopt;
    if (shown.size() == nodes.size()) break;
  }
  return shown.size() < 2 ? std::nullopt : std::optional(shown[(shown.size() - 1) / 2]);
}

ClusterStatus ask_groups_of(Admin& admin, const std::vector<const Sensor*>& sensors,
                            Duration wait) {
  std::set<GroupId> groups;
  for (const Sensor* sensor : sensors) {
    groups.insert(sensor->group);
    groups.insert(sensor->former_groups.begin(), sensor->former_groups.end());
  }
  const CatalogPtr catalog = admin.cached();
  std::map<GroupId, Nodes> asked;
  for (const GroupId each : groups) {
    if (const Group* group = catalog->find(each)) asked[each] = replicas_of(*group);
  }
  return admin.ask_replicas(asked, AskStatus{}, wait);
}

}  // namespace

// Adds to the core's thread the one that keeps in touch with the directory.
class Gateway::Impl {
 public:
  Impl(std::unique_ptr<Admin> admin, gateway::CatalogCopy copy,
       std::unique_ptr<gateway::FormerSensors> former, std::unique_ptr<EventLoop> loop,
       ClusterFile cluster, GatewayOptions options)
      : admin_(std::move(admin)),
        copy_(std::move(copy)),
        former_(std::move(former)),
        cluster_(std::move(cluster)),
        spool_{.dataset = options.dataset,
               .slot = options.slot,
               .spool = options.hooks == nullptr ? options.spool : ""},
        dataset_(options.dataset),
        class_of_new_(options.sensor_class),
        patience_(options.patience),
        is_script_(options.slot.empty()),
        adopts_on_arrival_(is_script_ || options.adopts_on_arrival),
        follows_names_(options.catalog != CatalogUse::whole),
        doubts_(options, *admin_),
        thread_(std::move(loop), setup_of(std::move(options)), admin_->cached(), cluster_.id) {}

  ~Impl() { stop_liaison(); }

  Result<> start(const std::string& metrics_address) {
    TRY(thread_.start(metrics_address));
    thread_.call([this](Core& core, Now /*now*/) {
      core.doubts()->set_keeper([this] { on_catalog_needed({}); });
    });
    if (adopts_on_arrival_) {
      thread_.call([](Core& core, Now /*now*/) { core.watch_names(); });
      pass_on_catalog();
      store_doubts();
    }
    if (const auto time = time_unless_right(*admin_, [this] { return thread_.wall_clock(); })) {
      thread_.call([&](Core& core, Now now) { core.start_keys_at({*time, now.steady}); });
    }
    former_->recall(dataset_in(catalog()));
    TRY(take_former_sensors_on(first_look_wait));
    liaison_ = TRY(start_thread([this] { keep_in_touch(); }));
    return {};
  }

  gateway::CoreThread& thread() { return thread_; }
  CatalogPtr catalog() const { return admin_->cached(); }
  Result<CatalogPtr> fetch_catalog(std::vector<std::string> names) {
    directory::Wish wish{.names = std::move(names)};
    admin_->wish(dataset_, wish);
    return keeping_room([&]() -> Result<CatalogPtr> {
      const CatalogPtr fetched = TRY(admin_->catalog());
      const Dataset& dataset = dataset_in(fetched);
      std::erase_if(wish.names, [&](const auto& name) { return dataset.find(name) != nullptr; });
      return admin_->catalog_with(dataset_, wish, patience_);
    });
  }
  const Dataset& dataset_in(const CatalogPtr& catalog) const { return *catalog->find(dataset_); }

  Result<std::vector<SensorId>> declare(std::vector<SensorSpec> sensors, double rate) {
    CatalogPtr known = catalog();
    directory::Wish unknown;
    for (const SensorSpec& spec : sensors) {
      if (dataset_in(known).find(spec.name) == nullptr) unknown.names.push_back(spec.name);
    }
    if (!class_of_new_.empty() || !lacking(dataset_in(known), unknown).empty())
      known = TRY(fetch_catalog(std::move(unknown.names)));
    for (SensorSpec& spec : sensors) {
      if (spec.sensor_class.empty() && dataset_in(known).find(spec.name) == nullptr)
        spec.sensor_class = class_of_new_;
    }
    gateway::keep_doubts(dataset_in(known), sensors);
    const auto kept =
        thread_.call([](Core& core, Now /*now*/) { return core.group_for_new_sensors(); });
    if (kept) admin_->prefer_groups(dataset_, {*kept});
    return keeping_room([&]() -> Result<std::vector<SensorId>> {
      std::vector<SensorId> ids = TRY(admin_->register_sensors(dataset_, sensors, rate));
      TRY(adopt(ids));
      return ids;
    });
  }

  Result<> adopt(std::span<const SensorId> sensors) {
    admin_->wish(dataset_, {.ids{sensors.begin(), sensors.end()}});
    const CatalogPtr known =
        TRY(fetch_catalog_with(*admin_, patience_, [&](const CatalogPtr& held) {
          const Dataset& dataset = dataset_in(held);
          return std::ranges::all_of(sensors,
                                     [&](SensorId id) { return dataset.find(id) != nullptr; });
        }));
    if (follows_names_) follow_names_of(sensors, dataset_in(known));
    TRY(hire_carriers(sensors));
    former_->add(dataset_in(known), sensors);
    return thread_.call([&](Core& core, Now now) {
      core.set_time(now);
      core.set_catalog(catalog());
      if (std::exchange(has_waited_, false)) adopted_.clear();
      adopted_.insert(sensors.begin(), sensors.end());
      return core.adopt(sensors, now);
    });
  }

  // A script with nothing to write would go idle meanwhile, and want no stream.
  Result<> wait_until_ready(std::optional<std::span<const SensorId>> only = {}) {
    const auto wake = [](Core& core, Now now) { core.wake(now); };
    const std::vector<SensorId> sensors = thread_.call([&](Core& core, Now now) {
      wake(core, now);
      if (only) return std::vector(only->begin(), only->end());
      has_waited_ = true;
      return std::vector(adopted_.begin(), adopted_.end());
    });
    const auto is_ready = [&](Core& core) -> std::optional<Result<>> {
      if (const std::optional<Error> denial = core.denial(sensors)) return fail(*denial);
      if (only) return core.is_ready_for(sensors) ? std::optional(Result<>{}) : std::nullopt;
      const GatewayStatus status = core.status();
      if (status.groups_writing + status.groups_standing_by < status.groups) return std::nullopt;
      return Result<>{};
    };
    std::promise<Result<>> outcome;
    std::future<Result<>> ready = outcome.get_future();
    const std::jthread waiter =
        TRY(start_thread([&] { outcome.set_value(thread_.wait_for(is_ready)); }));
    while (ready.wait_for(wake_every) != std::future_status::ready) thread_.call(wake);
    return ready.get();
  }

  Result<> finish() {
    Result<> finished = thread_.finish();
    stop_liaison();
    former_->sync(dataset_in(catalog()));
    tell_of_doubts();
    send_report(true);
    return finished;
  }

 private:
  // Of the sensors taken on.
  struct Load {
    std::mutex mutex;
    std::vector<bool> counted;  // By id.
    double rate = 0;
    std::set<GroupId> groups;
    std::size_t carriers = 0;
  };

  // P10. The caller may have a new sensor's record in hand while it waits for the directory.
  template <class Ask>
  std::invoke_result_t<Ask> keeping_room(Ask ask) {
    if (!adopts_on_arrival_) return ask();
    const Uptime began_at = thread_.call([](Core& core, Now now) {
      core.begin_registration(now);
      return now.steady;
    });
    auto answer = ask();
    thread_.call([&](Core& core, Now now) { core.end_registration(began_at, now); });
    return answer;
  }

  // Its caller knows them by name, and a name may pass to another sensor.
  void follow_names_of(std::span<const SensorId> sensors, const Dataset& dataset) {
    directory::Wish wish;
    for (const SensorId id : sensors) {
      if (const Sensor* sensor = dataset.find(id)) wish.names.push_back(sensor->name);
    }
    admin_->wish(dataset_, wish);
  }

  // The core's thread must not wait for the lock of the wishes.
  void on_catalog_needed(std::optional<SensorId> sensor) {
    const std::lock_guard lock(mutex_);
    if (sensor) needed_.insert(*sensor);
    refresh_wanted_ = true;
    nudged_.notify_all();
  }

  void wish_for_needed() {
    std::unique_lock lock(mutex_);
    const std::set<SensorId> needed = std::exchange(needed_, {});
    lock.unlock();
    admin_->wish(dataset_, {.ids{needed.begin(), needed.end()}});
  }

  gateway::Setup setup_of(GatewayOptions options) {
    std::string owner = owner_name(options);
    return {std::move(options), std::move(owner), random_seed(), [this](const Event& event) {
              if (event.kind == Event::Kind::catalog_needed) return on_catalog_needed(event.sensor);
              log_gateway_event(event, dataset_in(catalog()));
            }};
  }

  Result<> hire_carriers(std::span<const SensorId> sensors) {
    const CatalogPtr held = catalog();
    const Dataset& dataset = dataset_in(held);
    const std::lock_guard lock(load_.mutex);
    load_.counted.resize(std::max(load_.counted.size(), dataset.sensors.size()));
    for (const SensorId id : sensors) {
      const Sensor* sensor = dataset.find(id);
      if (sensor == nullptr || load_.counted[raw(id)]) continue;
      load_.counted[raw(id)] = true;
      load_.rate += sensor->timing.rate;
      load_.groups.insert(sensor->group);
    }
    const std::size_t wanted = gateway::Carriers::wanted_for(load_.rate, load_.groups.size(),
                                                             std::thread::hardware_concurrency());
    for (; load_.carriers < wanted; ++load_.carriers) {
      thread_.add_carrier(
          TRY(EventLoop::create(cluster_, {.role = Role::writer, .must_be_heard = !is_script_})));
    }
    return {};
  }

  void stop_liaison() {
    std::unique_lock lock(mutex_);
    stopping_ = true;
    nudged_.notify_all();
    lock.unlock();
    std::call_once(joined_, [&] {
      if (liaison_.joinable()) liaison_.join();
    });
  }

  // False once it is time to stop.
  bool rest() {
    std::unique_lock lock(mutex_);
    nudged_.wait_for(lock, timing::refresh_every, [&] { return stopping_ || refresh_wanted_; });
    refresh_wanted_ = false;
    return !stopping_;
  }

  // Without the directory this is the old catalogue, which shows nothing to be missing.
  void pass_on_catalog() {
    const auto tell = admin_->stale() ? &Core::set_catalog : &Core::on_catalog_fetched;
    thread_.call([&](Core& core, Now now) {
      core.set_time(now);
      (core.*tell)(catalog());
    });
  }

  void keep_in_touch() {
    for (note(copy_.keep()); rest(); note(copy_.keep())) {
      store_doubts();
      former_->sync(dataset_in(catalog()));
      wish_for_needed();
      const Uptime asked_at = steady_now();
      Result<CatalogPtr> fetched = admin_->catalog(timing::refresh_wait);
      // An answer from before a pause of this process says nothing of the names since.
      if (fetched && !admin_->stale() && steady_now() > asked_at + timing::refresh_every)
        fetched = admin_->catalog(timing::refresh_wait);
      if (!fetched && fetched.error().code == ErrorCode::not_found) {
        thread_.call([&](Core& core, Now /*now*/) { core.stop(fetched.error()); });
      } else if (fetched) {
        pass_on_catalog();
      }
      std::ignore = take_former_sensors_on(timing::refresh_wait);  // The next turn tries again.
      tell_of_doubts();
      send_report(false);
    }
    const auto fatal = thread_.call([](Core& core, Now /*now*/) { return core.fatal(); });
    note(fatal && fatal->code != ErrorCode::denied ? copy_.set_aside() : copy_.keep());
  }

  void note(const Result<>& copied) {
    if (!std::exchange(copy_failed_, !copied) && !copied)
      gateway::log_spool_failure(copied.error());
  }

  // Those that no source has taken. Records wait until `keep` gives true.
  void take_doubts(const std::function<bool()>& keep) {
    const std::lock_guard lock(doubts_mutex_);
    doubts_.add(thread_.call([](Core& core, Now /*now*/) {
      return core.doubts() != nullptr ? core.doubts()->take() : std::vector<gateway::ClockDoubt>();
    }));
    if (!keep()) return;
    thread_.call([](Core& core, Now /*now*/) {
      if (core.doubts() != nullptr) core.doubts()->on_kept();
    });
  }

  void store_doubts() {
    take_doubts([this] { return doubts_.store(); });
  }

  void tell_of_doubts() {
    store_doubts();
    take_doubts([this] { return doubts_.tell(); });
  }

  // Only those that this slot was the last to write. Any whose group does not say wait until it
  // does.
  Result<> take_former_sensors_on(Duration wait) {
    using Who = gateway::LastWriters::Who;
    const CatalogPtr held = catalog();
    std::vector<const Sensor*> sensors;
    for (const SensorId id : former_->undecided()) {
      if (const Sensor* sensor = dataset_in(held).find(id)) sensors.push_back(sensor);
    }
    if (sensors.empty()) return {};
    const gateway::LastWriters last(ask_groups_of(*admin_, sensors, wait), spool_.slot);
    std::map<Who, std::vector<SensorId>> by_writer;
    for (const Sensor* sensor : sensors)
      by_writer[sensor->retired ? Who::another : last.of(*sensor)].push_back(sensor->id);
    former_->forget(by_writer[Who::another]);
    const std::vector<SensorId>& own = by_writer[Who::this_slot];
    TRY(hire_carriers(own));
    TRY(thread_.call([&](Core& core, Now now) { return core.adopt(own, now); }));
    former_->on_taken(own);
    return {};
  }

  // Another writer has them now, and must not lose them to this one at its next restart.
  void give_up_former_sensors() {
    const std::vector<SensorId> taken = former_->taken_unasked();
    if (taken.empty()) return;
    former_->forget(
        thread_.call([&](Core& core, Now /*now*/) { return core.release_denied(taken); }));
  }

  // Another writer that shares the folder may be just starting, so each is named at its second
  // sighting, or the last.
  void name_other_spools(std::vector<std::string>& alarms, bool last) {
    const std::lock_guard lock(spools_mutex_);
    std::map<std::string, int> before = std::exchange(unused_spools_, {});
    for (const std::string& why : gateway::describe_other_spools(spool_, cluster_.id)) {
      const int sightings = unused_spools_[why] = std::min(before[why] + (last ? 2 : 1), 3);
      if (sightings >= 2 && before[why] < 2)
        log_event(Level::error, "records_unsent", {{"why", why}});
      if (sightings >= 2) alarms.push_back(why);
    }
  }

  // A report that is lost is made up for by the next, so only the last waits for a slow directory.
  void send_report(bool last) {
    const CatalogPtr held = catalog();
    GatewayReport report = thread_.report(dataset_in(held));
    if (last) report.laggards.clear();
    if (!report.alarms.empty()) give_up_former_sensors();
    if (!spool_.spool.empty()) name_other_spools(report.alarms, last);
    const bool has_news = !report.clocks.empty() || !report.rejections.empty() ||
                          !report.laggards.empty() || !report.alarms.empty();
    const Duration wait = last && !admin_->stale() ? timing::status_patience : timing::refresh_wait;
    if (reported_.exchange(has_news) || has_news) std::ignore = admin_->report(report, wait);
  }

  std::unique_ptr<Admin> admin_;
  gateway::CatalogCopy copy_;
  bool copy_failed_ = false;
  std::unique_ptr<gateway::FormerSensors> former_;
  ClusterFile cluster_;
  GatewayOptions spool_;  // Only where it is. Empty if the program names unused spools itself.
  std::mutex spools_mutex_;
  std::map<std::string, int> unused_spools_;  // With how often in a row each has been seen.
  std::string dataset_;
  std::string class_of_new_;
  Duration patience_;
  bool is_script_;
  bool adopts_on_arrival_;
  bool follows_names_;
  Load load_;
  // On the core's thread: the sensors that the next wait is about, or that the last was.
  std::set<SensorId> adopted_;
  bool has_waited_ = false;
  std::mutex doubts_mutex_;
  gateway::KeptDoubts doubts_;
  std::atomic<bool> reported_ = false;
  std::mutex mutex_;
  std::condition_variable nudged_;
  bool stopping_ = false;
  bool refresh_wanted_ = false;
  std::set<SensorId> needed_;  // By the core, which does not hold them.
  std::once_flag joined_;
  gateway::CoreThread thread_;
  std::jthread liaison_;
};

Result<std::unique_ptr<Gateway>> Gateway::open(const std::string& cluster_file,
                                               GatewayOptions options) {
  // A script sends each record at once, and is mostly idle. A read asks for the seals that it
  // needs.
  if (options.slot.empty() && options.unawaited_period == GatewayOptions().unawaited_period) {
    options.unawaited_period =
        std::max(options.unawaited_period, options.grace.value_or(100ms) / 4);
  }
  TRY(check(options));
  ClusterFile cluster = TRY(read_cluster_file(cluster_file));
  auto loop = TRY(EventLoop::create(
      cluster,
      {.role = Role::writer, .hooks = hooks_of(options), .must_be_heard = !options.slot.empty()}));
  std::unique_ptr<Admin> admin = TRY(Admin::connect(cluster_file, Role::writer, options.dataset));
  admin->set_patience(options.patience);
  if (options.hooks != nullptr && options.hooks->wishes) {
    admin->hold_only(options.hooks->wishes);
  } else if (options.catalog != CatalogUse::whole) {
    admin->hold_only(std::make_shared<directory::Wishes>(options.catalog));
  }
  auto former = std::make_unique<gateway::FormerSensors>(options, cluster.id);
  admin->wish(options.dataset, {.ids = former->listed()});
  gateway::CatalogCopy copy(options, *admin);
  copy.recall(options.hooks != nullptr && options.hooks->directory_is_silent);
  const CatalogPtr catalog =
      TRY(fetch_catalog_with(*admin, options.patience, [&](const CatalogPtr& held) {
        return held->find(options.dataset) != nullptr;
      }));
  const Dataset* dataset = TRY(catalog->dataset(options.dataset));
  if (dataset->state >= Dataset::State::finishing) {
    return fail(ErrorCode::unsafe,
                "the archive '{}' is finished, and so final; import with --keep-open to add to an "
                "archive later",
                dataset->name);
  }
  if (!options.sensor_class.empty()) TRY(dataset->lateness_of_class(options.sensor_class));
  const std::string metrics_address = options.metrics_address;
  auto impl = std::make_unique<Impl>(std::move(admin), std::move(copy), std::move(former),
                                     std::move(loop), std::move(cluster), std::move(options));
  TRY(impl->start(metrics_address));
  return std::unique_ptr<Gateway>(new Gateway(std::move(impl)));
}

Gateway::Gateway(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Gateway::~Gateway() = default;

Result<std::vector<SensorId>> Gateway::declare(const std::vector<SensorSpec>& sensors,
                                               double dataset_rate) {
  return impl_->declare(sensors, dataset_rate);
}

Result<> Gateway::adopt(std::span<const SensorId> sensors) { return impl_->adopt(sensors); }

void Gateway::release(std::span<const SensorId> sensors) {
  impl_->thread().call([&](Core& core, Now /*now*/) { core.release(sensors); });
}

Result<> Gateway::wait_until_ready() { return impl_->wait_until_ready(); }

Result<> Gateway::wait_until_ready(std::span<const SensorId> sensors) {
  return impl_->wait_until_ready(sensors);
}

CatalogPtr Gateway::catalog() const { return impl_->catalog(); }

Result<CatalogPtr> Gateway::fetch_catalog(std::vector<std::string> names) {
  return impl_->fetch_catalog(std::move(names));
}

Key Gateway::next_key(SensorId sensor) { return impl_->thread().next_key(sensor); }

Token Gateway::token(Key key) const {
  const CatalogPtr held = catalog();
  const Dataset& dataset = impl_->dataset_in(held);
  const Sensor* sensor = dataset.find(key.sensor);
  return Token::of_record(key, sensor != nullptr ? sensor->group : dataset.groups.front(),
                          beginning_of_time, dataset.life);
}

Result<Token> Gateway::append(const Offer& offer) {
  TRY(append(std::span(&offer, 1)));
  Token appended = token(offer.key);
  appended.content = Token::content_of(offer.time, offer.flags, offer.values);
  return appended;
}

Result<> Gateway::append(std::span<const Offer> offers) { return impl_->thread().append(offers); }
Result<> Gateway::add_source(Source& source) { return impl_->thread().add_source(source); }
void Gateway::remove_source(Source& source) { impl_->thread().remove_source(source); }
Result<> Gateway::flush() { return impl_->thread().flush(); }
Result<> Gateway::sync() { return impl_->thread().sync(); }
Result<> Gateway::finish() { return impl_->finish(); }

GatewayStatus Gateway::status() const {
  return impl_->thread().call([](Core& core, Now /*now*/) { return core.status(); });
}

std::string Gateway::explain(const Verdicts& verdicts, std::size_t row) const {
  const CatalogPtr held = catalog();
  gateway::Rejection rejection(verdicts, row);
  rejection.now = wall_now();
  rejection.path_delay = impl_->thread().path_delay(rejection.key.sensor);
  return gateway::explain(rejection, impl_->dataset_in(held));
}

}  // namespace freezeframe
