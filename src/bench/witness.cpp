#include "bench/witness.h"

namespace freezeframe::bench {
namespace {

constexpr int first_samples = 64;
constexpr Duration time_check_period = 50ms;

}  // namespace

Result<std::unique_ptr<Witness>> Witness::dial(const Address& conductor) {
  return std::unique_ptr<Witness>(new Witness(TRY(Line::dial(conductor, patience))));
}

Result<> Witness::steer(TrueClock clock) {
  steered_ = std::move(clock);
  for (int sample = 0; sample < first_samples; ++sample) {
    observe(TRY(ask<TellTime>(AskTime{steady_now()})));
  }
  steered_->settle();
  timekeeper_ = std::jthread([this](const std::stop_token& stop) {
    while (!stop.stop_requested() && line_->send(AskTime{steady_now()})) {
      std::this_thread::sleep_for(time_check_period);
    }
  });
  return {};
}

void Witness::observe(const TellTime& told) {
  steered_->observe(told.asked, told.now, steady_now());
  clock_error_bound_ = steered_->error_bound();
}

void Witness::listen() { listener_ = std::jthread(&Witness::hear_all, this); }

Result<std::future<Result<Instant>>> Witness::report_ready() {
  TRY(line_->send(Ready{}));
  return start_.get_future();
}

void Witness::hear_all() {
  bool started = false;
  Result<Note> note;
  while ((note = line_->receive())) {
    const auto* told = std::get_if<TellTime>(&*note);
    if (told != nullptr && steered_) observe(*told);
    const auto* start = std::get_if<Start>(&*note);
    if (start != nullptr && !std::exchange(started, true)) start_.set_value(start->origin);
  }
  if (!started) start_.set_value(fail(note.error()));
  dismissed_ = true;
}

}  // namespace freezeframe::bench
