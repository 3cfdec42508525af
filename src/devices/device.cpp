#include "devices/device.h"

#include "formats/c37/data.h"

namespace freezeframe::devices {
namespace {

constexpr std::size_t offers_at_once = 256;

// A key follows from the frame's time alone. So a frame that comes twice is stored once, and a
// restarted or standby gateway gives it the same key.
//
// A leap second repeats a second's numbers, so it is a session of its own, between those of its two
// days. A time far ahead goes to the lowest session, lest every later key seem to be an old one.
std::uint32_t session_of(const c37::FrameTime& when, Instant arrival, ClockKind clock) {
  const Duration time = when.time.time_since_epoch();
  const bool far_ahead = time > arrival.time_since_epoch() + Measurement::delay_max;
  if (far_ahead && clock == ClockKind::trusted) return 0;
  return 2 * (time / 24h + 1) + ((when.flags & flag::leap_second) != 0 ? 1 : 0);
}

}  // namespace

void Offers::open(Intake& intake, Instant now) {
  intake_ = &intake;
  now_ = now;
}

std::pair<Offer&, std::uint8_t*> Offers::add(std::size_t size, Instant arrival) {
  if (offers_.size() == offers_at_once || used_ + size > values_.size()) flush();
  std::uint8_t* values = values_.data() + std::exchange(used_, used_ + size);
  offers_.push_back({.values = {values, size}, .waited = std::max<Duration>(now_ - arrival, 0s)});
  return {offers_.back(), values};
}

void Offers::flush() {
  if (!offers_.empty()) intake_->offer(offers_);
  offers_.clear();
  used_ = 0;
}

void Device::on_config(const c37::ConfigPtr& changed) {
  offer_waiting();
  waiting_.release([&](const c37::Frame&, Instant) { ++unadmitted; });
  config = changed;
}

void Device::on_data(const c37::Frame& frame, Instant arrival) {
  ++frames;
  if (!admission_.config) {
    const auto [time, flags] = time_of(frame, config->time_base);
    const std::uint32_t all =
        flags | c37::flags_of(c37::load_big<std::uint16_t>(frame.body.data()));
    measurement.add(time, arrival, (all & flag::unlocked) != 0, *config);
  } else if (wants_admission()) {
    unadmitted += waiting_.add(frame, arrival);
  } else if (arrival >= admission_.from) {
    offer_waiting();
    offer(frame, arrival);
  }
}

void Device::admit(Admission admission) {
  if (admission.config == config) admission_ = std::move(admission);
}

std::optional<Instant> Device::offer_waiting() {
  if (!wants_admission())
    waiting_.release([&](const c37::Frame& frame, Instant arrival) { offer(frame, arrival); });
  return waiting_.first_arrival();
}

void Device::offer(const c37::Frame& frame, Instant arrival) {
  const c37::FrameTime when = time_of(frame, config->time_base);
  const std::uint32_t session = session_of(when, arrival, settings.clock);
  const std::uint64_t number = report_number(when.time, config->data_rate);
  const std::uint8_t* from = frame.body.data();
  auto target = admission_.targets.begin();
  for (const c37::Pmu& pmu : config->pmus) {
    auto [offer, values] = offers_.add(target->values_size, arrival);
    offer.key = {target->sensor, session,
                 target->counted ? number : when.time.time_since_epoch().count()};
    offer.time = when.time;
    offer.flags = when.flags | c37::flags_of(decode(pmu, from, values));
    from += pmu.data_size();
    ++target;
  }
}

}  // namespace freezeframe::devices
