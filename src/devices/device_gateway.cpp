#include "devices/device_gateway.h"

#include "client/catalog_copy.h"
#include "devices/device_wishes.h"
#include "devices/gap_check.h"
#include "devices/reload_check.h"
#include "devices/timing.h"
#include "runtime/files/whole_file.h"
#include "runtime/monitoring/log.h"
#include "runtime/scheduling.h"
#include "runtime/threads.h"
#include "text/time_text.h"

namespace freezeframe::devices {
namespace {

// Records that wait for a sensor: a minute of 1,000 PMUs at 60 a second.
constexpr std::size_t queued_bytes_max = 256 << 20;

// A quiet run never writes there, so otherwise only an outage would show this.
Result<> check_spool(const std::filesystem::path& folder) {
  if (make_folders(folder) && ::access(folder.c_str(), W_OK) == 0) return {};
  return fail(
      ErrorCode::failed,
      "its spool {} cannot be written, so a stop during an outage would lose records: set `spool`",
      folder.string());
}

GatewayStatus added(const GatewayStatus& earlier, GatewayStatus status) {
  status.saved += earlier.saved;
  status.rejected += earlier.rejected;
  status.lost += earlier.lost;
  status.pending += earlier.pending;
  if (const auto& span = earlier.shed_span)
    status.shed_span = gateway::widest(*span, status.shed_span.value_or(*span));
  return status;
}

void add(LinkLosses& sum, const LinkLosses& more) {
  sum = {sum.damaged + more.damaged, sum.undescribed + more.undescribed, sum.foreign + more.foreign,
         sum.kernel + more.kernel};
}

bool has_unstored_hearsay(Feed::State& state) {
  return state.router.queued_bytes() > 0 &&
         std::ranges::any_of(state.router.routes(), &Route::awaits_the_disk);
}

void await_config3s(Feed& feed, const SensorChooser& chooser,
                    const std::set<std::string>& running = {}) {
  const std::set<std::string> labels = chooser.scaled_by_config3();
  feed.visit([&](Feed::State& state) {
    for (const auto& device : state.devices) {
      if (labels.contains(device->label) && !running.contains(device->label))
        device->link.need_config3();
    }
  });
}

std::optional<Duration> correction_max_of(const GatewaySettings& settings, const Dataset* dataset) {
  if (settings.correction_max ||
      std::ranges::count(settings.taps, iec61850::Protocol::sv, &TapSettings::protocol) == 0)
    return settings.correction_max;
  return std::max(timing::free_sample_error_max, dataset != nullptr ? dataset->max_skew : 0s);
}

}  // namespace

Result<std::unique_ptr<DeviceGateway>> DeviceGateway::open(const std::string& cluster_file,
                                                           GatewaySettings settings) {
  const runtime::StartingPriority priority;
  auto self = std::make_unique<DeviceGateway>();
  self->cluster_file_ = cluster_file;
  self->settings_ = std::move(settings);
  const GatewaySettings& own = self->settings_;
  self->former_ = std::make_unique<FormerRuns>(own, TRY(read_cluster_file(cluster_file)).id);
  self->had_dataset_ = self->former_->had_dataset();
  TRY(self->open_admin());
  if (const Result<> usable = check_spool(own.spool); !usable)
    log_event(Level::error, "spool_failed", {{"why", usable.error().message}});
  self->trace_ = std::make_unique<RunTrace>(cluster_file, self->former_->waiting_folders().back());
  self->feed_ = TRY(Feed::open({}, {timing::measuring_time, queued_bytes_max, own.standby}));
  self->feed_->listen_to(own.devices, own.taps);
  self->hooks_.listens_since = steady_now();
  self->hooks_.offers_no_effects = true;
  if (self->former_->left_no_spool()) {
    log_event(Level::info, "spool_begun",
              {{"spool", own.spool.string()},
               {"vouches_from", format_instant(wall_now())},
               {"why", "it found no spool, so it cannot tell what any earlier run left unsent"}});
  }
  self->files_ = std::make_unique<WaitingFiles>(self->former_->waiting_folders(), *self->feed_,
                                                self->trace_.get());
  self->doubts_ = std::make_unique<DoubtedValues>(self->former_->waiting_folders(), *self->feed_);
  self->opened_ = steady_now();
  self->keeper_ = TRY(
      start_thread([gateway = self.get()](const std::stop_token& stop) { gateway->keep(stop); }));
  return self;
}

// An `Admin` keeps to the first dataset and cluster that it has seen. There is none while the
// credential is unfit, as when it has expired: that may be renewed, and meanwhile frames are kept.
Result<> DeviceGateway::open_admin() {
  auto opened = Admin::connect(cluster_file_, Role::writer, settings_.dataset);
  if (!opened && opened.error().code == ErrorCode::denied && had_dataset_) {
    log_event(Level::error, "cluster_unreachable", {{"why", opened.error().message}});
    connect_at_ = steady_now() + timing::look_for_credential_every;
    admin_.reset();
    return {};
  }
  admin_ = TRY(std::move(opened));
  admin_->set_patience(timing::directory_patience);
  hooks_.wishes = std::make_shared<directory::Wishes>(CatalogUse::selected);
  admin_->hold_only(hooks_.wishes);
  admin_->wish(settings_.dataset, wish_for_own(settings_, former_->gateways()));
  return {};
}

// P10. A device is known by its tags, so it gets no other's sensor however old the copy is.
Result<CatalogPtr> DeviceGateway::find_catalog() {
  const GatewayOptions options{
      .dataset = settings_.dataset, .slot = settings_.slot, .spool = settings_.spool};
  gateway::CatalogCopy copy(options, *admin_);
  hooks_.directory_is_silent = copy.recall();
  // It gives up sooner than the gateway would, and so does a stop.
  const bool has_copy = gateway::has_catalog_copy(options, admin_->cluster().id);
  Result<CatalogPtr> fetched = admin_->catalog(hooks_.directory_is_silent ? 0s : 1s, has_copy);
  const bool is_silent = fetched ? admin_->stale() : fetched.error().code == ErrorCode::unavailable;
  if (is_silent && !hooks_.directory_is_silent && copy.recall(true)) {
    hooks_.directory_is_silent = true;
    fetched = admin_->cached();
  } else if (is_silent && !fetched && has_copy) {
    fetched = admin_->catalog(1s);  // The copy is of no use.
  }
  if (hooks_.directory_is_silent) {
    log_event(
        Level::warning, "cluster_unreachable",
        {{"why", "the directory does not answer, so it goes by its own copy of the catalogue"}});
  }
  by_old_catalog_ = is_silent || hooks_.directory_is_silent;
  return fetched;
}

Result<> DeviceGateway::connect() {
  const runtime::StartingPriority priority;
  const CatalogPtr known = TRY(find_catalog());
  TRY(known->check_not_restoring());
  if (!by_old_catalog_) TRY(known->dataset(settings_.dataset));
  const bool spool_is_gone =
      former_->spool_was_removed() || (former_->left_no_spool() && trace_->expects_a_spool());
  bool has_no_spool = false;
  if (const Dataset* dataset = known->find(settings_.dataset)) {
    const std::set<std::string> names = former_->gateways();
    const SensorChooser chooser(*dataset, settings_, names);
    await_config3s(*feed_, chooser);
    // The sensors of a pair may have been heard only by the other.
    has_no_spool = former_->left_no_spool() && !settings_.standby && chooser.has_own_sensors();
  }
  const bool is_first = connected_ == never;
  hooks_.lost_from =
      is_first && (spool_is_gone || has_no_spool) ? gateway::any_time : files_->lost_from();
  hooks_.has_no_spool = is_first && has_no_spool && !spool_is_gone && !files_->lost_from() &&
                        !former_->was_killed_elsewhere();
  if (settings_.standby) {
    hooks_.has_no_gap =
        [check = std::make_shared<GapCheck>(cluster_file_, settings_.dataset, former_->gateways())](
            Instant from, Instant to) { return check->finds_none(from, to); };
  }
  hooks_.newly_lost_from = [this] { return files_->take_newly_lost(); };
  hooks_.has_successor = false;
  hooks_.metrics = [this](Metrics& page) {
    const std::lock_guard lock(metrics_mutex_);
    page.include(metrics_);
  };
  hooks_.alarms = [this] {
    std::vector<std::string> alarms = alarms_of(report_devices(*feed_, settings_));
    if (const Result<> usable = check_spool(settings_.spool); !usable)
      alarms.push_back(usable.error().message);
    if (polled_) std::ranges::move(former_->describe_unsent(), std::back_inserter(alarms));
    return alarms;
  };
  hooks_.path_delay = [this](SensorId sensor) { return delays_.greatest_of(sensor); };
  hooks_.on_spool_safe = [this](Uptime through, bool clock_confirmed) {
    files_->on_spool_safe(through, clock_confirmed);
  };
  hooks_.on_role = [this](GroupId group, bool writes) {
    const std::lock_guard lock(rejected_mutex_);
    if (settings_.standby) roles_.emplace_back(group, writes);
  };
  hooks_.on_leftovers = [this](std::span<const SensorId> sensors) {
    const std::lock_guard lock(inherited_mutex_);
    inherited_.insert(inherited_.end(), sensors.begin(), sensors.end());
  };
  former_->take_over_spools();
  inherited_.clear();
  gateway_ = TRY(Gateway::open(cluster_file_, {.dataset = settings_.dataset,
                                               .slot = settings_.slot,
                                               .standby = settings_.standby,
                                               .correction_max = correction_max_of(
                                                   settings_, known->find(settings_.dataset)),
                                               .on_verdicts =
                                                   [this](const Verdicts& verdicts) {
                                                     note_rejected(verdicts);
                                                     log_rejections(verdicts);
                                                   },
                                               .metrics_address = settings_.metrics,
                                               .hooks = &hooks_,
                                               .spool = settings_.spool,
                                               .spool_bytes = settings_.spool_bytes,
                                               .evenly_spaced = true,
                                               .fixed_rates = settings_.fixed_rates,
                                               .session_of = session_of_frame,
                                               .on_saved = [](const SavedRuns& /*saved*/) {}}));
  explainer_ = gateway_.get();
  had_dataset_ = true;
  const CatalogPtr catalog = gateway_->catalog();
  if (TRY(catalog->dataset(settings_.dataset))->archive) {
    return fail(ErrorCode::unsafe, "'{}' is an archive, and devices need a live dataset",
                settings_.dataset);
  }
  TRY(gateway_->add_source(*feed_));
  polled_ = true;
  for (const std::string& why : former_->describe_unsent())
    log_event(Level::error, "records_unsent", {{"why", why}});
  admission_ = std::make_unique<Admission>(settings_, former_->gateways(), cluster_file_, *feed_,
                                           *admin_, *gateway_, delays_, *doubts_);
  unheard_ =
      std::make_unique<UnheardPublishers>(cluster_file_, settings_, former_->gateways(), *feed_);
  past_changes_ = std::make_unique<PastChanges>(cluster_file_, settings_.dataset, *feed_);
  past_successions_ =
      std::make_unique<PastSuccessions>(cluster_file_, settings_, former_->gateways(), *admin_);
  connected_ = steady_now();
  return {};
}

// A dataset that it has had may be made again or restored, and a credential renewed, so meanwhile
// it listens. One that it has never had is more likely a mistake in its file.
Result<> DeviceGateway::try_to_connect() {
  if (steady_now() < connect_at_) return {};
  if (!admin_) return open_admin();
  Result<> connected = connect();
  if (connected || gateway_) return connected;
  const ErrorCode code = connected.error().code;
  const bool is_gone =
      code == ErrorCode::not_found || code == ErrorCode::lost || code == ErrorCode::denied;
  if (is_gone ? !had_dataset_ : code != ErrorCode::unavailable) return connected;
  log_event(Level::error, "cluster_unreachable", {{"why", connected.error().message}});
  if (!is_gone && admin_->cached()->restoring == 0) return {};
  connect_at_ = steady_now() + timing::look_for_dataset_every;
  return open_admin();
}

Result<> DeviceGateway::on_stopped(const Error& why) {
  if (why.code == ErrorCode::denied) {
    return fail(ErrorCode::unsafe,
                "another gateway has taken the slot '{}': give each its own slot, or set standby = "
                "true on both",
                settings_.slot);
  }
  if (!by_old_catalog_) return fail(why);
  log_event(Level::warning, "reopening",
            {{"why", "it started from an old catalogue, and since that " + why.message}});
  std::ignore = close_gateway();  // It fails for the same reason.
  return open_admin();
}

Result<> DeviceGateway::step() {
  if (!admission_) return try_to_connect();
  const GatewayStatus status = gateway_->status();
  if (status.stopped) return on_stopped(*status.trouble);
  TRY(let_go_of_departed(status));
  if (!admission_) return {};

  tell_bus_of_rejections();
  past_changes_->step();
  if (feed_->visit(has_unstored_hearsay)) keeper_wanted_.notify_one();
  if (status.groups_standing_by == 0 || status.groups_writing > 0)
    unheard_->step(*gateway_->catalog());

  const Uptime now = steady_now();
  if (now - opened_ < timing::first_frames_wait &&
      !all_devices([](const Device& device) { return device.frames > 0; })) {
    return {};
  }
  // These are read first, so that the step has dealt with whatever they show.
  const bool measured =
      ready_ || (all_devices([](const Device& each) { return each.measured(); }) &&
                 feed_->visit([](Feed::State& state) { return state.bus.measured(); }));
  const std::size_t sensors = admission_->sensors();
  admission_->step();
  if (ready_) past_successions_->step(*gateway_->catalog());
  const bool writing = sensors == admission_->sensors() &&
                       status.groups_writing + status.groups_standing_by == status.groups;
  // What needs a silent directory may take as long as the outage, and its frames are kept
  // meanwhile.
  const bool settled =
      admission_->settled() || (admin_->stale() && now - connected_ >= timing::start_wait_max);
  ready_ = ready_ || (settled && now >= admission_->on_time_from() &&
                      ((measured && writing) || now - connected_ >= timing::start_wait_max));
  return {};
}

Result<> DeviceGateway::reload(GatewaySettings changed) {
  if (!changed.bad_devices.empty())
    return fail(ErrorCode::invalid, "{}", changed.bad_devices.front().why);
  // A default slot follows from the devices, and the next start finds its former self anyway.
  const bool names_slot = changed.names_slot || settings_.names_slot;
  for (const auto& [key, differs] :
       {std::pair("dataset", changed.dataset != settings_.dataset),
        {"slot", names_slot && changed.slot != settings_.slot},
        {"standby", changed.standby != settings_.standby},
        {"fixed_rates", changed.fixed_rates != settings_.fixed_rates},
        {"metrics", changed.metrics != settings_.metrics},
        {"correction_max", changed.correction_max != settings_.correction_max},
        {"spool", changed.spool != settings_.spool},
        {"spool_bytes", changed.spool_bytes != settings_.spool_bytes}}) {
    if (differs) return fail(ErrorCode::invalid, "only a restart can change `{}`", key);
  }
  const auto check = [&](const CatalogPtr& catalog) {
    return check_reload(settings_, changed, *feed_, *catalog, former_->gateways());
  };
  if (!admin_) TRY(check(std::make_shared<Catalog>()));
  const directory::Wish own = wish_for_own(changed, former_->gateways());
  if (gateway_) {
    std::ignore = admin_->catalog_with(settings_.dataset, own);
    const CatalogPtr held = gateway_->catalog();
    if (!lacking(*held->find(settings_.dataset), own).empty())
      std::ignore = gateway_->fetch_catalog();
  } else if (admin_) {
    admin_->wish(settings_.dataset, own);
  }
  // Its class may have been made just now.
  if (admin_ && !check(admin_->cached())) TRY(check(admin_->catalog().value_or(admin_->cached())));
  feed_->listen_to(changed.devices, changed.taps);
  feed_->visit([&](Feed::State&) {
    settings_.devices.swap(changed.devices);
    settings_.taps.swap(changed.taps);
    settings_.bad_devices.clear();
  });
  const CatalogPtr catalog = gateway_ ? gateway_->catalog() : nullptr;
  if (const Dataset* dataset = catalog ? catalog->find(settings_.dataset) : nullptr) {
    std::set<std::string> running;
    for (const DeviceSettings& former : changed.devices) running.insert(former.label());
    await_config3s(*feed_, SensorChooser(*dataset, settings_, former_->gateways()), running);
  }
  return {};
}

// Verdicts may come while the feed is locked, so the bus is told later.
void DeviceGateway::note_rejected(const Verdicts& verdicts) {
  const Records& records = verdicts.records;
  for (std::size_t row = 0; row < verdicts.size(); ++row) {
    if (verdicts.verdicts[row] == Verdict::saved ||
        std::cmp_not_equal(records.seq[row], records.time[row].time_since_epoch().count()))
      continue;
    const std::lock_guard lock(rejected_mutex_);
    rejected_.emplace_back(records.sensor[row], records.time[row]);
  }
}

void DeviceGateway::tell_bus_of_rejections() {
  std::unique_lock lock(rejected_mutex_);
  const auto rejected = std::exchange(rejected_, {});
  const auto roles = std::exchange(roles_, {});
  lock.unlock();
  for (const auto& role : roles)
    feed_->visit([&](Feed::State& state) { state.bus.on_role(role.first, role.second); });
  const CatalogPtr catalog = gateway_->catalog();
  const Dataset* dataset = catalog->find(settings_.dataset);
  for (const auto& record : rejected) {
    const Sensor* sensor = dataset != nullptr ? dataset->find(record.first) : nullptr;
    if (sensor == nullptr || sensor->timing.rate > 0) continue;
    feed_->visit([&](Feed::State& state) { state.bus.on_rejected(record.first, record.second); });
  }
}

// A stream keeps its sensors until it closes, and meanwhile no other gateway can write them. So
// this one starts afresh, once its spool has nothing more of theirs. Frames wait on their routes.
Result<> DeviceGateway::let_go_of_departed(const GatewayStatus& status) {
  if (const std::lock_guard lock(inherited_mutex_); !inherited_.empty())
    admission_->note_inherited(std::exchange(inherited_, {}));
  if (status.spooled_bytes > 0 || !ready_ || !admission_->settled() ||
      !admission_->holds_departed() || status.spool_trouble)
    return {};
  log_event(Level::info, "reopening", {{"why", "to let go of sensors that it no longer hears"}});
  return close_gateway();
}

// Frames wait on their routes until there is another. What it leaves in its spool is counted by the
// next, unless that is of another dataset.
Result<> DeviceGateway::close_gateway() {
  hooks_.has_successor = true;
  feed_->visit([](Feed::State& state) {
    for (const RoutePtr& route : state.router.routes()) {
      if (route->state == Route::State::admitted) state.router.suspend(route);
    }
  });
  polled_ = false;
  Result<> finished = gateway_->finish();
  GatewayStatus status = gateway_->status();
  if (!status.stopped) status.pending = 0;
  earlier_ = added(earlier_, status);
  unheard_.reset();
  past_changes_.reset();
  past_successions_.reset();
  admission_.reset();
  explainer_ = nullptr;
  gateway_.reset();
  return finished;
}

bool DeviceGateway::all_devices(bool (*test)(const Device&)) {
  return feed_->visit([&](Feed::State& state) {
    return std::ranges::all_of(
        state.devices, [&](const auto& device) { return !device->listed || test(*device); });
  });
}

std::size_t DeviceGateway::devices_admitted() {
  const auto is_admitted = [](const RoutePtr& route) {
    return route->state == Route::State::admitted;
  };
  return feed_->visit([&](Feed::State& state) {
    std::set<const Tap*> taps;
    for (const HeardStream* heard : state.bus.streams()) {
      if (std::ranges::any_of(heard->routes(), is_admitted)) taps.insert(&heard->tap());
    }
    return std::ssize(taps) + std::ranges::count_if(state.devices, [&](const auto& device) {
             return std::ranges::any_of(device->routes(), is_admitted);
           });
  });
}

void DeviceGateway::keep(const std::stop_token& stop) {
  std::mutex own;
  std::unique_lock resting(own);
  Uptime store_at = long_ago;
  Uptime write_metrics_at = settings_.metrics.empty() ? never : long_ago;
  while (!stop.stop_requested()) {
    if (!polled_) feed_->listen();
    if (const Uptime now = steady_now(); now >= store_at) {
      store_at = now + timing::store_every;
      store_waiting(timing::store_after);
    }
    if (const Uptime now = steady_now(); now >= write_metrics_at) {
      const std::vector<DeviceReport> reports = report_devices(*feed_, settings_);
      write_metrics_at =
          now + std::max(timing::store_every, timing::metrics_age_per_device * std::ssize(reports));
      Metrics page;
      add_metrics(page, reports);
      const std::lock_guard lock(metrics_mutex_);
      std::swap(page, metrics_);
    }
    const Duration rest = polled_ ? timing::store_every : timing::listen_every;
    if (keeper_wanted_.wait_for(resting, rest) == std::cv_status::no_timeout) store_at = long_ago;
  }
}

void DeviceGateway::store_waiting(Duration waited) {
  // The doubts come first, since the configuration that is stored next would not raise them again.
  if (const Result<> noted = doubts_->store(); !noted)
    log_event(Level::error, "spool_failed", {{"why", noted.error().message}});
  const Result<> stored = files_->store(waited);
  if (!std::exchange(storing_fails_, !stored) && !stored)
    log_event(Level::error, "spool_failed", {{"why", stored.error().message}});
}

void DeviceGateway::stop_keeper() { keeper_ = {}; }

// Once in a while for each sensor and verdict, so that one bad device does not drown out the rest.
void DeviceGateway::log_rejections(const Verdicts& verdicts) {
  const Gateway* gateway = explainer_;
  for (std::size_t row = 0; gateway != nullptr && row < verdicts.size(); ++row) {
    const Verdict verdict = verdicts.verdicts[row];
    if (verdict == Verdict::saved) continue;
    Uptime& quiet_until = quiet_until_[{verdicts.records.sensor[row], verdict}];
    if (steady_now() < quiet_until) continue;
    quiet_until = steady_now() + timing::log_rejections_every;
    log_event(
        Level::warning, "record_rejected",
        {{"verdict", std::string(name_of(verdict))}, {"why", gateway->explain(verdicts, row)}});
  }
}

DeviceGateway::Totals DeviceGateway::finish() {
  // A later run could not read those frames without their device.
  const Uptime close_by = steady_now() + timing::possible_config3_wait + timing::ask_again_after;
  while (!all_devices([](const Device& each) { return !each.link.is_learning_of_config3(); }) &&
         steady_now() < close_by)
    std::this_thread::sleep_for(timing::listen_every);
  if (past_changes_) past_changes_->finish_by(steady_now() + timing::hearsay_checked_within);
  feed_->close();
  Totals totals{.records = earlier_};
  if (admission_) {
    if (!gateway_->status().stopped) {
      const Uptime stored_by = steady_now() + timing::hearsay_stored_within;
      while (feed_->visit(has_unstored_hearsay) && steady_now() < stored_by)
        std::this_thread::sleep_for(timing::listen_every);
      admission_->step();
    }
    const auto drained = [](Feed::State& state) { return state.router.drained(); };
    const Uptime give_up_at = steady_now() + timing::handed_over_after;
    while (!feed_->visit(drained) && steady_now() < give_up_at)
      std::this_thread::sleep_for(timing::listen_every);
    totals.finished = gateway_->finish();
    totals.records = added(earlier_, gateway_->status());
  }
  (totals.records.spool_trouble ? totals.records.lost : totals.kept) += totals.records.pending;
  stop_keeper();
  store_waiting(0s);
  files_->close();
  totals.kept += files_->count_left_frames();
  feed_->visit([&](Feed::State& state) {
    totals.unoffered = state.inherited;
    totals.frames.undescribed = state.undescribed;
    for (const RoutePtr& route : state.router.routes())
      (storing_fails_ ? totals.unoffered.lost : totals.kept) +=
          route->queued().size() / route->stride() + (route->hearsay ? 1 : 0);
    for (const auto& device : state.devices) {
      add(totals.frames, device->link.losses());
      (storing_fails_ ? totals.frames.undescribed : totals.kept) += device->link.frames_held();
      totals.unoffered.lost += device->losses.lost;
      totals.unoffered.retired += device->losses.retired;
      totals.missing_frames += device->missing.count();
    }
    (storing_fails_ ? totals.frames.undescribed : totals.kept) += state.bus.held().copied;
    for (const Tap& tap : state.bus.taps()) {
      add(totals.frames, losses_of(tap));
      totals.unoffered.lost += tap.losses.lost;
      totals.unoffered.retired += tap.losses.retired;
      totals.missing_frames += tap.missing;
    }
  });
  // Only a run that has reached the cluster has reported what earlier ones may have lost.
  if (connected_ != never) trace_->close(totals.kept > 0);
  return totals;
}

}  // namespace freezeframe::devices
