#include "devices/device_report.h"

#include <fmt/format.h>

namespace freezeframe::devices {
namespace {

constexpr std::size_t alarms_max = 12;

void add_troubles(DeviceReport& report, const Heard& device, const std::string& trouble) {
  bool retired = !device.routes().empty();
  for (const RoutePtr& route : device.routes()) {
    if (route->state == Route::State::refused) report.refusal = route->refusal;
    retired = retired && route->state == Route::State::retired;
  }
  report.awaited = !device.is_away();
  if (!trouble.empty() && !retired) report.troubles.push_back(trouble);
  if (!device.too_slow.empty()) report.troubles.push_back(device.too_slow);
  if (!device.delays_others.empty()) report.troubles.push_back(device.delays_others);
}

DeviceReport report_of(const Device& device) {
  DeviceReport report{.device = device.label,
                      .up = device.up(),
                      .locked = device.locked,
                      .buffer_capped = device.link.buffer_capped(),
                      .frames = device.frames,
                      .missing = device.missing.count(),
                      .last_delay = device.last_delay,
                      .link = device.link.losses(),
                      .records = device.losses};
  if (device.frames > 0) report.last_arrival = device.last_arrival;
  add_troubles(report, device, device.link.trouble());
  if (!device.misread.empty()) report.troubles.push_back(device.misread);
  if (const auto& others = device.link.refused_senders(); !others.empty()) {
    report.troubles.push_back(fmt::format(
        "{} frames from {} were refused, since it is heard from {}: `from` chooses another host",
        report.link.foreign, fmt::join(others, ", "),
        device.link.sender().empty() ? "no host yet" : device.link.sender()));
  }
  return report;
}

// One for each entry, with what belongs to no stream; and one for each name of a stream.
void add_reports(std::vector<DeviceReport>& reports, const Feed::State& state) {
  for (const Tap& tap : state.bus.taps()) {
    if (!tap.listed) continue;
    reports.push_back({.device = tap.settings.label(),
                       .up = tap.frames > 0 && tap.trouble.empty(),
                       .link = losses_of(tap),
                       .records = tap.losses});
    if (!tap.trouble.empty()) reports.back().troubles.push_back(tap.trouble);
  }
  std::map<std::string_view, DeviceReport> by_label;
  for (const HeardStream* heard : state.bus.streams()) {
    DeviceReport& report = by_label[heard->label];
    report.device = heard->label;
    report.frames += heard->stream.frames;
    report.missing += heard->count_missing();
    const Instant arrival = state.router.retimed(heard->stream.last_arrival);
    if (arrival > report.last_arrival) {
      report.up = !heard->silent && !heard->routes().empty();
      report.locked = heard->locked;
      report.last_arrival = arrival;
      report.last_delay = heard->last_delay;
    }
    add_troubles(report, *heard, heard->trouble);
  }
  for (const std::string& label : state.bus.unheard)
    by_label.try_emplace(label, DeviceReport{.device = label, .troubles = {fallen_silent}});
  for (auto& [label, report] : by_label) reports.push_back(std::move(report));
}

void add_alarms(std::vector<std::string>& alarms, const DeviceReport& device) {
  const auto add = [&](const std::string& text) {
    alarms.push_back(fmt::format("device {}: {}", device.device, text));
  };
  if (!device.refusal.empty()) add(device.refusal);
  for (const std::string& trouble : device.troubles) add(trouble);
  if (device.link.kernel > 0) {
    add(fmt::format("the kernel has dropped {} of its datagrams{}", device.link.kernel,
                    device.buffer_capped ? "; net.core.rmem_max caps its buffer" : ""));
  }
  if (device.link.undescribed > 0)
    add(fmt::format("{} frames were lost for want of a configuration", device.link.undescribed));
  if (device.records.lost > 0 && device.refusal.empty())
    add(fmt::format("{} records were lost for want of a sensor", device.records.lost));
}

}  // namespace

LinkLosses losses_of(const Tap& tap) {
  return {.damaged = tap.port.damaged, .undescribed = tap.port.dropped, .kernel = tap.kernel_drops};
}

std::vector<DeviceReport> report_devices(Feed& feed, const GatewaySettings& settings) {
  std::vector<DeviceReport> reports;
  feed.visit([&](Feed::State& state) {
    for (const BadDevice& bad : settings.bad_devices)
      reports.push_back({.device = bad.place, .refusal = bad.why});
    for (const auto& device : state.devices) {
      if (device->listed) reports.push_back(report_of(*device));
    }
    add_reports(reports, state);
  });
  for (DeviceReport& report : reports) {
    report.slot = settings.slot;
    report.dataset = settings.dataset;
  }
  return reports;
}

void add_metrics(Metrics& metrics, const std::vector<DeviceReport>& devices) {
  const auto seconds = [](Duration span) { return std::chrono::duration<double>(span).count(); };
  for (const DeviceReport& device : devices) {
    const Metrics::Labels labels{
        {"device", device.device}, {"slot", device.slot}, {"dataset", device.dataset}};
    const auto state = [&](std::string_view name, std::string_view help, bool value) {
      metrics.gauge(name, help, value ? 1 : 0, labels);
    };
    const auto count = [&](std::string_view name, std::string_view help, std::uint64_t value) {
      metrics.counter(name, help, static_cast<double>(value), labels);
    };
    state("device_up", "Whether its frames are coming, and can be read", device.up);
    state("device_awaited", "0 while it is away, and so delays no picture", device.awaited);
    state("device_refused", "Whether a setting or a name keeps a PMU of it from being recorded",
          !device.refusal.empty());
    state("device_receive_buffer_capped", "Whether net.core.rmem_max limits its socket",
          device.buffer_capped);
    count("device_frames_total", "Data frames read", device.frames);
    count("device_missing_frames_total", "Reports that never came", device.missing);
    count("device_damaged_frames_total", "Frames that were damaged", device.link.damaged);
    count("device_dropped_frames_total", "Frames that no configuration described",
          device.link.undescribed);
    count("device_foreign_frames_total", "Frames refused as another host's or stream's",
          device.link.foreign);
    count("device_kernel_dropped_total", "Datagrams that the kernel had no room for",
          device.link.kernel);
    count("device_lost_records_total", "Records lost for want of a sensor", device.records.lost);
    if (!device.last_arrival) continue;
    metrics.gauge("device_last_frame_timestamp_seconds", "When its last frame arrived",
                  seconds(device.last_arrival->time_since_epoch()), labels);
    metrics.gauge("device_delay_seconds", "That frame's arrival minus its time",
                  seconds(device.last_delay), labels);
    state("device_clock_locked", "Whether that frame said that every clock is locked",
          device.locked);
  }
}

std::vector<std::string> alarms_of(const std::vector<DeviceReport>& devices) {
  std::vector<std::string> alarms;
  for (const DeviceReport& device : devices) add_alarms(alarms, device);
  if (const std::size_t count = alarms.size(); count > alarms_max) {
    alarms.resize(alarms_max - 1);
    alarms.push_back(fmt::format("its devices have {} more faults: see its log or its metrics",
                                 count - alarms.size()));
  }
  return alarms;
}

}  // namespace freezeframe::devices
