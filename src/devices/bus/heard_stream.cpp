#include "devices/bus/bus.h"
#include "devices/timing.h"
#include "runtime/monitoring/log.h"
#include "text/time_text.h"

namespace freezeframe::devices {
namespace {

// A quarter of a second or less.
constexpr std::uint64_t stretch_size = 1024;

// It shares no factor with the number of samples in a frame, whose first has waited longest.
constexpr std::uint64_t measure_every = 17;

constexpr Duration clock_move_min = 250ms;

// The code of a clock that is within a millisecond, which the gateway never corrects.
constexpr std::uint32_t taken_at_its_word = 7U << flag::clock_quality_shift;

}  // namespace

HeardStream::HeardStream(const iec61850::Stream& heard, std::deque<Tap>& taps, Router& router,
                         Duration measuring_time)
    : Heard(taps[heard.port->number].settings.label() + "/" + heard.name(), router),
      stream(heard),
      taps_(taps),
      measuring_time_(measuring_time) {}

// Its origin names no interface, since the other of a pair may hear it on another.
PmuFacts HeardStream::facts_with(const TapSettings& settings) const {
  const iec61850::Identity& identity = stream.identity;
  SensorSpec spec = stream.sensor;
  if (!settings.name.empty()) spec.name = settings.name + "/" + spec.name;
  add_tags(spec, settings.tags,
           fmt::format("{}://{}/{:04x}", name_of(identity.protocol),
                       iec61850::format_mac(identity.sender), identity.app_id));
  if (const Duration lifetime = unusual_lifetime(); lifetime > 0s)
    spec.tags.push_back({std::string(lifetime_tag), fmt::format("{}s", lifetime / 1s)});
  spec.timing.path_delay = settings.path_delay;
  spec.sensor_class = settings.sensor_class;
  const auto rate = static_cast<std::int16_t>(spec.timing.rate <= INT16_MAX ? spec.timing.rate : 0);
  return {std::move(spec), settings.label(), rate};
}

void HeardStream::on_described(const iec61850::Stream& /*stream*/) {
  PmuFacts facts = facts_with(tap().settings);
  if (!routes_.empty() && is_same(routes_.front()->pmu.spec, facts.spec)) return;
  const bool is_renamed = !routes_.empty() && routes_.front()->pmu.spec.name != facts.spec.name;
  const bool lacks_a_record = is_renamed || (!routes_.empty() && routes_.front()->lacks_a_record);
  leave_route();
  missing.restart();
  lifetime_ = unusual_lifetime();
  // A sensor has only one current route.
  for (Tap& each : taps_) {
    std::erase_if(each.stand_ins, [](const RoutePtr& route) { return !route->current; });
    for (const RoutePtr& route : each.stand_ins) {
      if (route->pmu.spec.installation.station == stream.name()) route->current = false;
    }
  }
  routes_ = {router_.add_route(std::move(facts), tap().losses)};
  routes_.front()->lacks_a_record = lacks_a_record;
  tell();
}

// Samples may be waiting for their second or their rate.
void HeardStream::tick(Instant read_through) {
  if (std::exchange(ticked_arrival_, stream.last_arrival) != stream.last_arrival) note_frame();
  const double rate = routes_.empty() ? 0 : routes_.front()->pmu.spec.timing.rate;
  note_read(read_through, rate > 0 ? std::chrono::ceil<Duration>(1s / rate) : 0s, false);
}

// Zero unless it is longer than a later run would wait for it anyway.
Duration HeardStream::unusual_lifetime() const {
  const auto* goose = dynamic_cast<const iec61850::GooseStream*>(&stream);
  const Duration longest = goose != nullptr ? goose->longest_lifetime() : 0s;
  return longest > usual_lifetime_max ? std::chrono::ceil<std::chrono::seconds>(longest) : 0s;
}

void HeardStream::follow_lifetime() {
  if (stream.described && unusual_lifetime() != lifetime_) on_described(stream);
}

void HeardStream::on_mistimed(std::size_t /*count*/, SensorTime first, SensorTime last) {
  doubt(first, last, "its samples were timed by a rate that its count has disproved");
}

void HeardStream::on_seconds_in_doubt(SensorTime first, SensorTime last) {
  doubt(first, last, "its samples seem to have been whole seconds behind, on a slow path");
}

void HeardStream::doubt(SensorTime first, SensorTime last, const char* why) {
  router_.note_news();
  const DoubtedSpan span{as_instant(first), as_instant(last)};
  for (const RoutePtr& route : routes_) tap().misread_spans.push_back({route->pmu, span});
  log_event(Level::error, "values_in_doubt",
            {{"device", label},
             {"from", format_instant(span.from)},
             {"to", format_instant(span.to)},
             {"why", why}});
}

void HeardStream::on_second_unknown(SensorTime first) {
  log_event(Level::warning, "second_unknown",
            {{"device", label},
             {"from", format_instant(as_instant(first))},
             {"why", "its samples did not come steadily, so they are marked as bad data"}});
}

void HeardStream::leave_route() {
  for (const RoutePtr& route : std::exchange(routes_, {})) route->current = false;
  router_.note_news();
}

[[gnu::always_inline]] inline Reading HeardStream::reading_of(SensorTime time, Instant arrival,
                                                              std::uint32_t flags) {
  if (stream.identity.protocol != iec61850::Protocol::sv)
    return {time, arrival,
            flags | ((flags & iec61850::status::observed) != 0 ? borrowed::time : 0)};
  using enum iec61850::SampledStream::Basis::Kind;
  const auto [kind, lead] = static_cast<const iec61850::SampledStream&>(stream).basis();
  if (kind != stated) flags |= borrowed::second | (kind == held_up ? borrowed::held_up : 0);
  if (!router_.borrowed_times().is_unsettled(flags, arrival)) [[likely]]
    return {time, arrival, flags};
  Reading reading{time, arrival, flags};
  router_.borrowed_times().settle(reading, lead);
  return {reading.time, arrival, reading.flags};
}

std::uint8_t* HeardStream::add(SensorTime time, Instant arrival, std::uint32_t flags) {
  const Reading reading = reading_of(time, arrival, flags);
  time = reading.time;
  flags = reading.flags;
  const Instant came = router_.retimed(arrival);
  last_delay = came.time_since_epoch() - time.time_since_epoch();
  locked = (flags & flag::unlocked) == 0;
  if (stream.identity.protocol == iec61850::Protocol::sv) [[likely]] {
    note_frame();
    follow_sample(time, arrival, flags);
  } else {
    silent = (flags & iec61850::status::silent) != 0;
    // Its times show no delay, and a change that is late is observed instead.
    if (std::exchange(measuring_, false)) measurement.add(time + last_delay, came, !locked);
  }
  return router_.add(*routes_.front(), {time, arrival, flags});
}

std::uint8_t* HeardStream::add_hearsay(SensorTime time, Instant arrival, std::uint32_t flags) {
  Route& route = *routes_.front();
  if (route.state == Route::State::refused || route.state == Route::State::retired)
    return router_.add(route, {time, arrival, flags});
  return route.hearsay.emplace(Hearsay{{time, arrival, flags}, Bytes(route.values_size)})
      .values.data();
}

void HeardStream::follow_sample(SensorTime time, Instant arrival, std::uint32_t& flags) {
  const Instant came = router_.retimed(arrival);
  least_delay_ = std::min(least_delay_, last_delay);
  usual_delay_ = std::min(usual_delay_, last_delay);
  if (++samples_ % stretch_size == 0) usual_delay_ = std::exchange(least_delay_, Duration::max());
  // Devices say "local" beside a good master too. A correction would pull apart samples that were
  // taken together.
  const bool is_believed = (flags & iec61850::status::local_clock) != 0 &&
                           std::chrono::abs(usual_delay_) <= timing::local_clock_error_max;
  if (is_believed) flags |= taken_at_its_word;
  // No sample is missing where the gateway's clock was moved.
  const Duration lead = came - arrival;
  if (std::chrono::abs(lead - std::exchange(lead_, lead)) > clock_move_min) missing.restart();
  if (const std::int16_t rate = routes_.front()->pmu.data_rate; rate != 0)
    missing.add(report_number(time, rate), last_delay, Duration(1'000'000'000 / rate));
  if (measuring_ && samples_ % measure_every == 1) [[unlikely]] {
    // The error of a clock that is corrected needs no lateness.
    measurement.add(locked || is_believed ? time : time + usual_delay_, came, !locked);
    measuring_ = measurement.span() < measuring_time_;
    if (!measuring_) router_.note_news();
  }
}

std::uint64_t HeardStream::count_missing() const {
  const auto* goose = dynamic_cast<const iec61850::GooseStream*>(&stream);
  return goose != nullptr ? goose->missed_states() : missing.count();
}

}  // namespace freezeframe::devices
