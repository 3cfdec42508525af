#include "devices/feed.h"

#include "devices/timing.h"
#include "runtime/network/socket.h"

namespace freezeframe::devices {
namespace {

// A poller gives at most 1,024 sockets at a time, and a device has one or two.
constexpr std::size_t devices_per_wait = 512;

}  // namespace

Feed::Feed(std::unique_ptr<runtime::Poller> poller, Limits limits)
    : host_{std::move(poller)},
      state_(host_.clock, limits),
      measuring_time_(limits.measuring_time) {
  host_.is_paired = limits.is_paired;
}

Result<std::unique_ptr<Feed>> Feed::open(const std::vector<DeviceSettings>& settings,
                                         Limits limits) {
  allow_many_descriptors();
  std::unique_ptr<Feed> feed(new Feed(TRY(runtime::Poller::create()), limits));
  feed->listen_to(settings, {});
  return feed;
}

// No device leaves the list, so that each keeps its place in it.
void Feed::listen_to(const std::vector<DeviceSettings>& devices,
                     const std::vector<TapSettings>& taps) {
  await_last_configs(devices);
  Bus::Rings rings = Bus::open_rings(taps, taps_);
  if (!std::exchange(taps_, taps).empty()) read_through(clock().now() + timing::networks_apart_max);
  const std::lock_guard lock(mutex_);
  state_.router.begin(nullptr, {});
  std::map<std::string, Device*> former;
  for (const auto& device : state_.devices) former[device->label] = device.get();
  for (const DeviceSettings& each : devices) {
    if (const auto known = former.extract(each.label())) {
      known.mapped()->change_settings(each);
    } else {
      state_.devices.push_back(
          std::make_unique<Device>(each, host_, state_.router, measuring_time_));
    }
  }
  for (const auto& [label, device] : former) {
    if (!device->listed) continue;
    device->part(true);
    device->unlist();
  }
  state_.bus.listen_to(taps, rings);
  state_.router.note_news();
}

std::vector<Heard*> Feed::State::all_heard() const {
  std::vector<Heard*> all;
  for (const auto& device : devices) {
    if (device->listed) all.push_back(device.get());
  }
  std::ranges::copy(bus.streams(), std::back_inserter(all));
  return all;
}

std::uint64_t Feed::State::count_lost() const {
  std::uint64_t count = inherited.lost + undescribed;
  for (const auto& device : devices)
    count += device->losses.lost + device->link.losses().undescribed;
  for (const Tap& tap : bus.taps()) count += tap.losses.lost + tap.port.dropped;
  return count;
}

Instant Feed::State::waiting_from() const {
  Instant from = bus.held().from;
  for (const auto& device : devices) from = std::min(from, device->link.held_arrival(0));
  if (router.queued_bytes() == 0) return from;
  for (const RoutePtr& route : router.routes()) {
    if (!route->queue.empty()) from = std::min(from, route->front().arrival);
  }
  return from;
}

Source::Progress Feed::poll(Instant now, Intake& intake) {
  const std::lock_guard lock(mutex_);
  const bool in_step = host_.clock.follow(now);
  polled_from_ = std::min(polled_from_, now - host_.clock.setting().gateways_lead);
  if (!in_step) return {.backlog = true, .offered_through = offered_through()};
  Router& router = state_.router;
  router.begin(&intake, now);
  if (router.drain()) offered_through_ = host_.swept;
  const bool swept = closed_ || sweep(&intake);
  router.flush();
  state_.offered_at = steady_now();
  if (router.drained()) offered_through_ = host_.swept = closed_ ? host_.clock.now() : host_.swept;
  return {now + timing::poll_period, !swept || !router.drained(), offered_through(),
          host_.sweep_began < host_.hurried_at + timing::plan_period};
}

void Feed::on_clock(bool is_confirmed) {
  visit([&](State& state) { state.router.borrowed_times().on_clock(is_confirmed); });
}

void Feed::on_doubts(std::span<const gateway::ClockDoubt> doubts) {
  const std::lock_guard lock(mutex_);
  state_.clock_doubts.insert(state_.clock_doubts.end(), doubts.begin(), doubts.end());
  state_.has_unkept_doubts = state_.has_unkept_doubts || !doubts.empty();
  state_.router.note_news();
}

bool Feed::has_kept_doubts() {
  const std::lock_guard lock(mutex_);
  return !state_.has_unkept_doubts;
}

// P10. Records that have waited for their sensor take many turns to offer, and may still be saved.
// So may frames that wait for their device to say how it is configured.
Instant Feed::offered_through() {
  Instant waiting_from = state_.router.waiting_from();
  std::erase_if(host_.holding, [&](const Link* link) {
    const Instant from = closed_ ? end_of_time : link->awaiting_answer_from();
    waiting_from = std::min(waiting_from, host_.clock.retimed(from));
    return from == end_of_time;
  });
  if (waiting_from == end_of_time) return host_.clock.retimed(offered_through_);
  const Instant read = offered_through_ != beginning_of_time ? offered_through_ : polled_from_;
  return std::min(waiting_from - 1ns, host_.clock.retimed(read));
}

void Feed::listen() {
  const std::lock_guard lock(mutex_);
  state_.router.begin(nullptr, {});
  const Instant began = host_.clock.now();
  while (!closed_ && !sweep(nullptr) && host_.swept < began) {
  }
}

// Only a later configuration vouches for a device's last frames. Recording goes on meanwhile.
void Feed::await_last_configs(const std::vector<DeviceSettings>& staying) {
  std::set<std::string> labels;
  for (const DeviceSettings& each : staying) labels.insert(each.label());
  std::vector<Device*> leaving;
  visit([&](State& state) {
    for (const auto& device : state.devices) {
      if (!closed_ && device->listed && !labels.contains(device->label))
        leaving.push_back(device.get());
    }
  });
  const auto ask_and_wait = [&] {
    const Uptime began = steady_now();
    Uptime ask_at = began + timing::ask_again_after;  // A datagram may be lost.
    visit([&](State&) { std::ranges::for_each(leaving, &Device::ask_last); });
    const auto awaits_any = [&](State&) {
      const bool asks = steady_now() >= ask_at;
      if (asks) ask_at += timing::ask_again_after;
      for (Device* device : leaving) {
        if (asks && device->settings.udp && device->awaits_last_answer()) device->ask_last();
      }
      return std::ranges::any_of(leaving, &Device::awaits_last_answer);
    };
    while (visit(awaits_any) && steady_now() < began + timing::last_config_wait) {
      std::this_thread::sleep_for(timing::poll_period);
      read_through(clock().now());
    }
    return steady_now() - began;
  };
  if (ask_and_wait() <= timing::last_config_age_max) return;
  visit([&](State&) { std::erase_if(leaving, std::not_fn(&Device::has_last_answer)); });
  ask_and_wait();
}

// A little at a time, so that the gateway does not fall silent. It reads too, unless it is full.
void Feed::read_through(Instant arrival) {
  const Uptime give_up_at = steady_now() + timing::catching_up_max;
  const auto is_read = [&](State& state) {
    state.router.begin(nullptr, {});
    if (!closed_) sweep(nullptr);
    return closed_ || host_.swept >= arrival;
  };
  while (!visit(is_read) && steady_now() < give_up_at)
    std::this_thread::sleep_for(timing::poll_period / 4);
}

bool Feed::is_closing() {
  return visit([this](State&) { return closing_; });
}

void Feed::close() {
  await_last_configs({});
  visit([this](State&) { closing_ = true; });
  listen();  // This may only end a sweep that had begun.
  read_through(clock().now());
  const std::lock_guard lock(mutex_);
  if (std::exchange(closed_, true)) return;
  state_.router.begin(nullptr, {});
  for (const auto& device : state_.devices) {
    device->part(false);
    device->missing.settle();
  }
  state_.bus.close();
}

// Reads every link that was readable when the sweep began. False if it has to go on next time.
bool Feed::sweep(const Intake* intake) {
  const Uptime began = steady_now();
  if (const Uptime last = std::exchange(read_at_, began); last < began - timing::held_up_from)
    state_.router.note_held_up(began - last, host_.clock.now());
  if (host_.readable.empty()) {
    sweep_began_ = host_.clock.now();
    for (std::size_t covered = 0; covered < state_.devices.size(); covered += devices_per_wait) {
      host_.poller->wait(long_ago);
      host_.poller->dispatch(began);
    }
    host_.sweep_began = began;
    for (auto& resting = host_.resting;
         !resting.empty() && (closing_ || resting.top().first <= began); resting.pop())
      resting.top().second->wake();
  }
  const auto must_stop = [&] {
    return steady_now() - began > timing::reading_time_max || (intake != nullptr && intake->full());
  };
  while (next_readable_ < host_.readable.size()) {
    host_.readable[next_readable_++]->read();
    if (must_stop()) break;
  }
  const bool bus_is_read = state_.bus.read(must_stop);
  if (next_readable_ < host_.readable.size()) return false;
  host_.readable.clear();
  next_readable_ = 0;
  host_.swept = std::max(host_.swept, std::min({sweep_began_, state_.bus.unread_from(),
                                                std::exchange(host_.undated_from, end_of_time)}));
  state_.read_through = host_.swept - timing::gathering_max;
  state_.bus.follow_relays(host_.swept);
  // A link that had nothing then was silent until then, however long this process has paused since.
  if (host_.sweep_began >= tick_at_) {
    tick_at_ = host_.sweep_began + timing::tick_period;
    for (const auto& device : state_.devices) {
      if (device->listed) device->tick(host_.sweep_began, host_.swept);
    }
    state_.bus.tick(host_.swept);
  }
  if (host_.sweep_began >= plan_at_) {
    plan_at_ = host_.sweep_began + timing::plan_period;
    plan();
  }
  return bus_is_read;
}

void Feed::plan() {
  std::vector<Pace> paces;
  paces.reserve(state_.devices.size());
  for (const auto& device : state_.devices) paces.push_back(device->take_pace(state_.lateness));
  const std::vector<Duration> plan = plan_reads(paces, state_.lateness);
  for (std::size_t index = 0; index < plan.size(); ++index)
    state_.devices[index]->gather_for(plan[index], paces[index].lateness.value_or(state_.lateness));
}

ArrivalClock Feed::clock() {
  const std::lock_guard lock(mutex_);
  return host_.clock;
}

}  // namespace freezeframe::devices
