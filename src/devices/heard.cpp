#include "devices/heard.h"

#include "devices/timing.h"
#include "runtime/monitoring/log.h"

namespace freezeframe::devices {
namespace {

std::atomic<std::uint64_t> numbered = 0;

}  // namespace

void add_tags(SensorSpec& spec, const std::vector<Tag>& tags, std::string origin) {
  spec.tags.insert(spec.tags.end(), tags.begin(), tags.end());
  const bool taken = std::ranges::count(spec.tags, origin_tag, &Tag::key) > 0;
  spec.tags.push_back({std::string(taken ? spare_origin_tag : origin_tag), std::move(origin)});
}

bool is_same(const SensorSpec& one, const SensorSpec& other) {
  return one.name == other.name && one.channels == other.channels && one.tags == other.tags &&
         one.timing == other.timing && one.installation == other.installation &&
         one.sensor_class == other.sensor_class;
}

Heard::Heard(std::string name, Router& router)
    : number(numbered++), label(std::move(name)), router_(router) {}

void Heard::set_lateness(const Lateness& lateness) {
  lateness_ = lateness;
  tell();
}

Absence::Limits Heard::limits_for(Duration period) const {
  const Duration usual = std::max(timing::give_up_after, timing::give_up_after_periods * period);
  // No setting makes a device away between two of its reports.
  const Duration silence = std::max(waits().give_up_after.value_or(usual), period * 3 / 2);
  return {period > 0s ? silence : Duration::max(), lateness_.path, lateness_.in_force() + period};
}

void Heard::note_read(Instant through, Duration period, bool is_disconnected) {
  if (routes_.empty()) return void(absence_ = {});
  absence_.on_read(through, is_disconnected, limits_for(period));
  if (is_away() != was_away_) tell();
}

void Heard::tell() {
  const Expectation expectation{is_away() ? 0s : lateness_.own,
                                lateness_.is_the_operators ? std::nullopt : in_order_from_};
  for (const RoutePtr& route : routes_) router_.tell(*route, expectation);
  if (std::exchange(was_away_, is_away()) != is_away())
    log_event(Level::info, is_away() ? "device_away" : "device_awaited", {{"device", label}});
}

}  // namespace freezeframe::devices
