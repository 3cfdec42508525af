#include "devices/route.h"

#include "base/bytes.h"
#include "base/check.h"
#include "devices/measurement.h"
#include "devices/timing.h"
#include "gateway/clock/clocked_source.h"
#include "gateway/records/own_flags.h"

namespace freezeframe::devices {
namespace {

// A millisecond or two of work.
constexpr std::size_t drained_at_once = 8192;

constexpr std::uint32_t checks_min = 8;

// A key follows from the frame's time alone. So a frame that comes twice is stored once, and a
// restarted or standby gateway gives it the same key.
//
// If a sensor counts reports, a frame that is near none of them is numbered by its time. Two that
// are near the same one get one key, and the gateway then keeps the second under its content key.
std::uint64_t number_of(Route& route, SensorTime time) {
  const auto report = route.counted ? route.numbers.of(time) : std::nullopt;
  return report.value_or(time.time_since_epoch().count());
}

// Times are larger numbers than counts, so the two do not share a session. A leap second repeats a
// second's numbers, so it is a session of its own, between those of its two days.
std::uint32_t session_of(const Offer& offer, bool counted) {
  const Duration time = offer.time.time_since_epoch();
  const bool leap = (offer.flags & flag::leap_second) != 0;
  if (counted && !leap && offer.key.seq == static_cast<std::uint64_t>(time.count())) return 0;
  return 2 * (time / 24h + 1) + (leap ? 1 : 0);
}

std::string source_of(const PmuFacts& pmu) {
  return pmu.device + '\n' + pmu.spec.installation.station + '\n' + pmu.spec.installation.device;
}

}  // namespace

std::uint32_t session_of_frame(const Offer& offer, const Timing& timing) {
  return session_of(offer, timing.rising);
}

Reading Reading::at(const std::uint8_t* stored) {
  return {load<SensorTime>(stored), load<Instant>(stored + 8), load<std::uint32_t>(stored + 16)};
}

std::uint8_t* Reading::append_to(Bytes& queue, std::size_t values_size) const {
  const std::size_t before = queue.size();
  queue.resize(before + stored_size + values_size);
  std::uint8_t* to = &queue[before];
  store(to, time);
  store(to + 8, arrival);
  store(to + 16, flags);
  return to + stored_size;
}

ReportNumbers::ReportNumbers(std::int16_t data_rate)
    : data_rate_(data_rate), period_(data_rate > 0 ? Duration(1s) / data_rate : 0s) {}

// A report is regular within a fifth of a period of its time. The guess takes an eighth, and is out
// by under a nanosecond for each step. The shortest period is 30,000 of those.
std::optional<std::uint64_t> ReportNumbers::of(SensorTime time) {
  constexpr int steps_max = 1024;
  if (steps_left_ > 0 && time > next_at_ - period_ / 8 && time < next_at_ + period_ / 8) {
    --steps_left_;
    next_at_ += period_;
    return next_++;
  }
  if (!is_regular(time, data_rate_)) return std::nullopt;
  const std::uint64_t number = report_number(time, data_rate_);
  if (data_rate_ > 0 && time > SensorTime(1s) &&
      time < SensorTime(end_of_time.time_since_epoch())) {
    next_ = number + 1;
    const auto next = static_cast<std::int64_t>(next_);
    next_at_ = SensorTime(next / data_rate_ * 1s + next % data_rate_ * Duration(1s) / data_rate_);
    steps_left_ = steps_max;
  }
  return number;
}

Route::Route(PmuFacts given, RouteLosses& counts)
    : regular(given.data_rate != 0),
      checks_left(regular ? std::max<std::int32_t>(given.data_rate, checks_min) : 0),
      values_size(size_of(layout_of(given.spec.channels))),
      numbers(given.data_rate),
      losses(counts),
      pmu(std::move(given)) {}

void Route::check_regularity(SensorTime time) {
  regular = is_regular(time, pmu.data_rate);
  checks_left = regular ? checks_left - 1 : 0;
}

Reading Route::front() const {
  CHECK(first < queue.size(), "only a route with a queue has a front");
  return Reading::at(&queue[first]);
}

RoutePtr Router::add_route(PmuFacts pmu, RouteLosses& losses, Bytes queue) {
  const RoutePtr& route = routes_.emplace_back(std::make_shared<Route>(std::move(pmu), losses));
  route->queue = std::move(queue);
  queued_bytes_ += route->stored = route->queue.size();
  for (std::size_t at = 0; at < route->queue.size(); at += route->stride())
    route->check_time(load<SensorTime>(&route->queue[at]));
  if (admitted_.contains(source_of(route->pmu))) unseen_.push_back(route);
  news_ = true;
  return route;
}

void Router::put_ended_first() {
  std::ranges::stable_partition(routes_, [](const RoutePtr& route) { return !route->current; });
}

void Router::remove_spent_routes() {
  std::erase_if(routes_, [](const RoutePtr& route) {
    return !route->current && route->queue.empty() && !route->hearsay;
  });
}

void Router::suspend(const RoutePtr& route) {
  route->state = Route::State::waiting;
  std::erase(draining_, route.get());
  unseen_.push_back(route);
  news_ = true;
}

void Router::tell(Route& route, const Expectation& expectation) {
  if (std::exchange(route.expected, expectation) != expectation)
    any_untold_ = route.is_untold = true;
}

void Router::admit(Route& route, SensorId sensor, bool counted) {
  if (route.state == Route::State::admitted) return;
  route.state = Route::State::admitted;
  route.sensor = sensor;
  route.counted = counted;
  route.refusal.clear();
  any_untold_ = route.is_untold = true;
  admitted_.insert(source_of(route.pmu));
  borrowed_times_.on_admission();
  if (!route.queue.empty()) draining_.push_back(&route);
  news_ = news_ || !route.current;
}

void Router::shut(Route& route, Route::State state) {
  route.state = state;
  route.lacks_a_record = route.lacks_a_record || !route.queue.empty();
  (state == Route::State::retired ? route.losses.retired : route.losses.lost) +=
      route.queued().size() / route.stride() + (std::exchange(route.hearsay, {}) ? 1 : 0);
  take_off(route, route.queued().size());
  std::erase(draining_, &route);
}

void Router::take_off(Route& route, std::size_t bytes) {
  queued_bytes_ -= bytes;
  route.first += bytes;
  if (route.first < route.queue.size()) return;
  route.queue = Bytes();
  route.first = route.stored = 0;
  news_ = news_ || !route.current;
}

void Router::note_held_up(Duration length, Instant until) {
  held_up_for_ = length;
  held_up_until_ = SensorTime{retimed(until).time_since_epoch()};
}

void Router::begin(Intake* intake, Instant now) {
  intake_ = intake;
  now_ = now;
  borrowed_times_.review(queued_bytes_ > queued_bytes_max_ / 8 * 7);
  horizon_ = intake != nullptr ? now + timing::turn_length_max : beginning_of_time;
}

bool Router::drain() {
  std::size_t left = intake_ != nullptr ? drained_at_once : 0;
  std::erase_if(draining_, [&](Route* route) {
    for (; left > 0 && !route->queue.empty() && !awaits_the_clock(*route); --left) {
      std::memcpy(offer(*route, route->front()), &route->queued()[Reading::stored_size],
                  route->values_size);
      offers_[offer_count_ - 1].ticket |= gateway::kept_frame_bit;
      take_off(*route, route->stride());
    }
    return route->queue.empty();
  });
  return drained();
}

bool Router::awaits_the_clock(const Route& route) const {
  return borrowed_times_.must_wait(route.front().flags);
}

bool Router::drained() const {
  return std::ranges::all_of(draining_, [this](Route* route) { return awaits_the_clock(*route); });
}

Instant Router::first_arrival_on(const std::vector<RoutePtr>& routes) const {
  Instant from = end_of_time;
  for (const RoutePtr& route : routes) {
    if (!route->queue.empty()) from = std::min(from, retimed(route->front().arrival));
  }
  return from;
}

Instant Router::waiting_from() const {
  Instant from = std::min(first_arrival_on(expected_), first_arrival_on(unseen_));
  for (const Route* route : draining_) from = std::min(from, retimed(route->front().arrival));
  return from;
}

void Router::on_seen(std::size_t count) {
  unseen_.erase(unseen_.begin(), unseen_.begin() + static_cast<std::ptrdiff_t>(count));
}

[[gnu::flatten]] std::uint8_t* Router::add(Route& route, const Reading& reading) {
  const Instant came = retimed(reading.arrival);
  route.check_time(reading.time);
  // Frames by TCP seem to come only as they are read, and some have waited at their sender.
  route.delay.add(reading.time + (reading.time < held_up_until_ ? held_up_for_ : 0s), came);
  if (route.state == Route::State::admitted && route.queue.empty() && came <= horizon_ &&
      !borrowed_times_.must_wait(reading.flags)) [[likely]] {
    return offer(route, reading);
  }
  return keep(route, reading);
}

[[gnu::noinline]] std::uint8_t* Router::keep(Route& route, const Reading& reading) {
  if (route.state == Route::State::retired) {
    ++route.losses.retired;
  } else if (route.state == Route::State::refused || is_full()) {
    ++route.losses.lost;
  } else {
    return enqueue(route, reading);
  }
  route.lacks_a_record = true;
  return nullptr;
}

// Field by field, since the processor stalls on a copy of what was just written so.
std::uint8_t* Router::offer(Route& route, const Reading& given) {
  Reading reading{given.time, given.arrival, given.flags};
  if (borrowed_times_.is_unsettled(reading.flags, reading.arrival)) [[unlikely]] {
    // Nothing says what the clock was of an earlier run, whose routes have ended.
    borrowed_times_.settle(reading, route.current ? clock_.setting().gateways_lead : 1s);
  }
  if (offer_count_ == offers_at_once || used_ + route.values_size > values_.size()) flush();
  std::uint8_t* values = values_.data() + std::exchange(used_, used_ + route.values_size);
  Offer& offer = offers_[offer_count_++];
  offer.key.sensor = route.sensor;
  offer.key.seq = number_of(route, reading.time);
  offer.time = reading.time;
  offer.flags = reading.flags & ~borrowed::any;
  offer.values = {values, route.values_size};
  offer.waited = now_ - retimed(reading.arrival);
  offer.ticket = 0;
  if ((reading.flags & borrowed::second) != 0) offer.ticket = gateway::second_is_the_gateways;
  if ((reading.flags & borrowed::time) != 0) offer.ticket = gateway::time_is_the_gateways;
  if (ArrivalClock::is_of_another_boot(reading.arrival)) [[unlikely]] {
    offer.flags |= gateway::came_in_another_boot;
  } else {
    offer.waited = std::max<Duration>(offer.waited, 0s);
  }
  offer.key.session = session_of(offer, route.counted);
  return values;
}

std::uint8_t* Router::enqueue(Route& route, const Reading& reading) {
  if (route.queue.empty() && route.state == Route::State::admitted) draining_.push_back(&route);
  queued_bytes_ += route.stride();
  return reading.append_to(route.queue, route.values_size);
}

// A route that has ended may share its sensor with a current one.
[[gnu::noinline]] void Router::flush() {
  if (intake_ != nullptr && std::exchange(any_untold_, false)) {
    for (const RoutePtr& route : routes_) {
      if (std::exchange(route->is_untold, false) && route->current &&
          route->state == Route::State::admitted)
        intake_->expect(route->sensor, route->expected);
    }
  }
  if (offer_count_ > 0) intake_->offer(std::span(offers_).first(offer_count_));
  offer_count_ = used_ = 0;
}

}  // namespace freezeframe::devices
