// A gateway's or a host's side of its connection to the coordinator.
#pragma once

#include <future>
#include <thread>

#include "base/fail.h"
#include "bench/run/control_messages.h"

namespace freezeframe::bench {

class CoordinatorLink {
 public:
  static constexpr Duration patience = 2min;

  static Result<std::unique_ptr<CoordinatorLink>> dial(const Address& coordinator);
  ~CoordinatorLink() { line_->hang_up(); }

  // Only before `listen`.
  template <class Answer>
  Result<Answer> ask(const Note& question) {
    TRY(line_->send(question));
    Note note = TRY(line_->receive());
    if (auto* answer = std::get_if<Answer>(&note)) return std::move(*answer);
    return fail(ErrorCode::invalid, "the benchmark sent something out of turn");
  }

  // Sets the clock by the coordinator's, and keeps it so. Only before `listen`.
  Result<> steer(TrueClock clock);

  void listen();

  // Says that this process is ready. The future gives the origin of the run.
  Result<std::future<Result<Instant>>> report_ready();

  Result<> tell(const Note& note, bool compress = false) { return line_->send(note, compress); }
  bool dismissed() const { return dismissed_; }
  Duration clock_error_bound() const { return clock_error_bound_; }

 private:
  explicit CoordinatorLink(std::unique_ptr<Line> line) : line_(std::move(line)) {}

  void observe(const TellTime& told);
  void hear_all();

  std::unique_ptr<Line> line_;
  std::optional<TrueClock> steered_;
  std::atomic<Duration> clock_error_bound_{};
  std::atomic<bool> dismissed_ = false;
  std::promise<Result<Instant>> start_;
  std::jthread listener_;
  std::jthread timekeeper_;
};

}  // namespace freezeframe::bench
