#include "devices/device_gateway.h"

#include <algorithm>
#include <set>

#include "formats/c37/capture.h"
#include "formats/c37/data.h"
#include "runtime/clock.h"
#include "runtime/log.h"
#include "text/time_text.h"

namespace freezeframe::devices {
namespace {

constexpr Duration measuring_time = 1s;
constexpr Duration start_wait_max = 4s;  // For devices that say nothing. They may join later.
constexpr Duration retry_after = 2s;
constexpr Duration log_rejections_every = 10s;

// What makes a PMU the same sensor as one in the catalogue. The rate is part of it, since keys
// count reports.
bool continues(const SensorSpec& spec, const std::vector<Channel>& channels,
               const std::vector<Tag>& tags, const Timing& timing) {
  return std::ranges::equal(spec.channels, channels, &Channel::agrees_with) &&
         spec.timing.rate == timing.rate && std::ranges::count(tags, spec.tags.front()) > 0;
}

SensorSpec describe(const DeviceSettings& device, const c37::StreamConfig& config,
                    const c37::Pmu& pmu) {
  SensorSpec spec = sensor_of(pmu, config.rate());
  if (!device.name.empty())
    spec.name = device.name + (config.pmus.size() == 1 ? "" : "/" + spec.name);
  spec.tags.insert(spec.tags.end(), device.tags.begin(), device.tags.end());
  spec.timing.clock = device.clock;
  spec.timing.path_delay = device.path_delay;
  return spec;
}

}  // namespace

Result<std::unique_ptr<DeviceGateway>> DeviceGateway::open(const std::string& cluster_file,
                                                           GatewaySettings settings) {
  auto self = std::make_unique<DeviceGateway>();
  self->admin_ = TRY(Admin::connect(cluster_file, Role::writer));
  self->feed_ = TRY(Feed::open(settings.devices));
  self->gateway_ = TRY(Gateway::open(
      cluster_file,
      {.dataset = settings.dataset,
       .slot = settings.slot,
       .standby = settings.standby,
       .correction_max = settings.correction_max,
       .on_verdicts =
           [gateway = self.get()](const Verdicts& verdicts) { gateway->log_rejections(verdicts); },
       .metrics_address = settings.metrics}));
  const CatalogPtr catalog = self->gateway_->catalog();
  const Dataset* dataset = TRY(catalog->dataset(settings.dataset));
  if (dataset->archive) {
    return fail(ErrorCode::unsafe, "'{}' is an archive, and devices need a live dataset",
                dataset->name);
  }
  self->lateness_ = dataset->lateness;
  self->admitted_.resize(settings.devices.size());
  self->retry_at_.resize(settings.devices.size(), long_ago);
  self->settings_ = std::move(settings);
  self->opened_ = steady_now();
  TRY(self->gateway_->add_source(*self->feed_));
  return self;
}

Result<> DeviceGateway::step() {
  const GatewayStatus status = gateway_->status();
  if (status.stopped) {
    return fail(ErrorCode::unsafe,
                "another gateway has taken the slot '{}': give each its own slot, or set standby = "
                "true on both",
                settings_.slot);
  }
  const std::vector<Candidate> waiting = candidates();
  if (!ready_at_) {
    if (waiting.size() < settings_.devices.size() && steady_now() - opened_ < start_wait_max)
      return {};
    ready_at_ = wall_now();
    return admit(waiting);
  }
  for (const Candidate& candidate : waiting) {
    const Result<> admitted = admit({candidate});
    if (admitted) continue;
    retry_at_[candidate.device] = steady_now() + retry_after;
    log_event(Level::error, "device_refused",
              {{"device", settings_.devices[candidate.device].label()},
               {"why", admitted.error().message}});
  }
  return {};
}

bool DeviceGateway::ready() const { return ready_at_ && wall_now() >= *ready_at_; }

std::size_t DeviceGateway::devices_admitted() const { return std::ranges::count(admitted_, true); }

std::vector<DeviceGateway::Candidate> DeviceGateway::candidates() {
  std::vector<Candidate> found;
  const Uptime now = steady_now();
  feed_->visit([&](std::size_t index, const Device& device) {
    const bool measured =
        device.measurement.span() + 2 * (device.config ? device.config->period() : 0s) >=
            measuring_time &&
        device.measurement.frames() > 0;
    if (device.wants_admission() && measured && now >= retry_at_[index])
      found.push_back({index, device.config, device.measurement});
  });
  return found;
}

Result<> DeviceGateway::admit(const std::vector<Candidate>& candidates) {
  if (candidates.empty()) return {};
  const CatalogPtr catalog = TRY(admin_->catalog());
  const Dataset& dataset = *TRY(catalog->dataset(settings_.dataset));
  std::vector<SensorSpec> specs;
  std::set<std::string> names;
  for (const Candidate& candidate : candidates) {
    for (const c37::Pmu& pmu : candidate.config->pmus) {
      const std::string& name = specs.emplace_back(sensor_for(dataset, candidate, pmu)).name;
      if (names.insert(name).second &&
          owners_.try_emplace(name, candidate.device).first->second == candidate.device)
        continue;
      return fail(ErrorCode::invalid,
                  "{} has a PMU '{}' with the name, id and channels of one at {}: give one of the "
                  "devices a name",
                  settings_.devices[candidate.device].label(), name,
                  settings_.devices[owners_.at(name)].label());
    }
  }
  // The slowest first, so that the lateness is raised once, or not at all if it is refused.
  std::vector<const Candidate*> fresh;
  for (const Candidate& candidate : candidates) {
    if (!admitted_[candidate.device]) fresh.push_back(&candidate);
  }
  std::ranges::sort(fresh, std::greater(),
                    [](const Candidate* each) { return each->measurement.lateness_needed(); });
  lateness_ = dataset.lateness;
  for (const Candidate* candidate : fresh) TRY(fit_lateness(dataset, *candidate));

  const std::vector<SensorId> ids = TRY(gateway_->declare(specs));
  if (!fresh.empty()) TRY(gateway_->wait_until_ready());

  std::map<std::size_t, Admission> admissions;
  std::size_t next = 0;
  for (const Candidate& candidate : candidates) {
    const bool first = !admitted_[candidate.device];
    // The frontier may have reached this instant. Frames stamped before it are still on their way.
    const Instant from =
        first ? wall_now() + std::min(lateness_, candidate.measurement.lateness_advised())
              : beginning_of_time;
    ready_at_ = std::max(ready_at_.value_or(from), from);
    Admission& admission = admissions[candidate.device] = {candidate.config, {}, from};
    for (; admission.targets.size() < candidate.config->pmus.size(); ++next) {
      admission.targets.push_back(
          {ids[next], size_of(layout_of(specs[next].channels)), specs[next].timing.rising});
      log_event(
          Level::info, first ? "sensor_admitted" : "configuration_changed",
          {{"device", settings_.devices[candidate.device].label()}, {"sensor", specs[next].name}});
    }
    admitted_[candidate.device] = true;
  }
  feed_->visit([&](std::size_t index, Device& device) {
    if (admissions.contains(index)) device.admit(std::move(admissions[index]));
  });
  return {};
}

Result<> DeviceGateway::fit_lateness(const Dataset& dataset, const Candidate& candidate) {
  const Measurement& measured = candidate.measurement;
  const std::string device = settings_.devices[candidate.device].label();
  const Duration middle = measured.delay(0.5);
  if (!settings_.correction_max && (measured.wild() || middle < -dataset.max_skew)) {
    log_event(Level::warning, "clock_wild",
              {{"device", device},
               {"why", fmt::format("its clock is {} {}, so its records will be rejected: mend it, "
                                   "or set clock = \"tracked\" and correction_max",
                                   describe_duration(std::chrono::abs(middle)),
                                   middle > 0s ? "behind" : "ahead")}});
    return {};  // One bad device must not hold everyone's frontier back.
  }
  const Duration advised = measured.lateness_advised();
  if (advised <= lateness_) return {};
  const std::string why = fmt::format("{} sends up to {} after its stamps", device,
                                      describe_duration(measured.lateness_needed()));
  if (!dataset.lateness_pinned) {
    TRY(admin_->raise_lateness(dataset.name, advised));
    log_event(Level::info, "lateness_raised",
              {{"dataset", dataset.name},
               {"from", format_duration(lateness_)},
               {"to", format_duration(advised)},
               {"why", why}});
    lateness_ = advised;
  } else if (measured.lateness_needed() > lateness_) {
    return fail(ErrorCode::unsafe,
                "{0}, but an operator set the lateness of '{1}' to {2}, which would reject its "
                "records: run `freezeframe dataset set {1} --lateness {3}`",
                why, dataset.name, format_duration(lateness_), format_duration(advised));
  }
  return {};
}

SensorSpec DeviceGateway::sensor_for(const Dataset& dataset, const Candidate& candidate,
                                     const c37::Pmu& pmu) {
  SensorSpec spec = describe(settings_.devices[candidate.device], *candidate.config, pmu);
  spec.timing.rising = candidate.measurement.regular() && candidate.config->data_rate != 0;
  const std::string station = spec.name;
  for (std::size_t number = 1;; ++number) {
    spec.name = c37::numbered_name(station, number);
    if (const Sensor* known = dataset.find(spec.name)) {
      if (known->retired || !continues(spec, known->schema->channels, known->tags, known->timing))
        continue;
      // Times are larger numbers than counts, and keys must not fall.
      spec.timing.rising = spec.timing.rising && known->timing.rising;
    } else if (const auto planned = specs_.find(spec.name); planned != specs_.end()) {
      if (!continues(spec, planned->second.channels, planned->second.tags, planned->second.timing))
        continue;
    }
    return specs_[spec.name] = spec;
  }
}

// Once in a while for each sensor and verdict, so that one bad device does not drown out the rest.
void DeviceGateway::log_rejections(const Verdicts& verdicts) {
  for (std::size_t row = 0; row < verdicts.size(); ++row) {
    const Verdict verdict = verdicts.verdicts[row];
    if (verdict == Verdict::saved) continue;
    Uptime& quiet_until = quiet_until_[{verdicts.records.sensor[row], verdict}];
    if (steady_now() < quiet_until) continue;
    quiet_until = steady_now() + log_rejections_every;
    log_event(
        Level::warning, "record_rejected",
        {{"verdict", std::string(name_of(verdict))}, {"why", gateway_->explain(verdicts, row)}});
  }
}

Result<DeviceGateway::Totals> DeviceGateway::finish() {
  TRY(gateway_->finish());
  Totals totals{gateway_->status()};
  feed_->visit([&](std::size_t, const Device& device) {
    totals.damaged_frames += device.link->damaged();
    totals.dropped_frames += device.link->undescribed() + device.unadmitted;
  });
  return totals;
}

}  // namespace freezeframe::devices
