#include "bench/run/coordinator_link.h"

namespace freezeframe::bench {
namespace {

constexpr int first_samples = 64;
constexpr Duration time_check_period = 200ms;  // It shares the readers' link.

}  // namespace

Result<std::unique_ptr<CoordinatorLink>> CoordinatorLink::dial(const Address& coordinator) {
  return std::unique_ptr<CoordinatorLink>(
      new CoordinatorLink(TRY(Line::dial(coordinator, patience))));
}

Result<> CoordinatorLink::steer(TrueClock clock) {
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

void CoordinatorLink::observe(const TellTime& told) {
  steered_->observe(told.asked, told.now, steady_now());
  clock_error_bound_ = steered_->error_bound();
}

void CoordinatorLink::listen() { listener_ = std::jthread(&CoordinatorLink::hear_all, this); }

Result<std::future<Result<Instant>>> CoordinatorLink::report_ready() {
  TRY(line_->send(Ready{}));
  return start_.get_future();
}

void CoordinatorLink::hear_all() {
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
