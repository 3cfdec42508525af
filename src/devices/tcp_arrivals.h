// Finds the frames that came too early, among those that have waited together in a TCP socket. The
// kernel keeps only the last one's arrival, by which an early frame's time may have come.
//
// A run of frames that are a period apart has one error of the clock. So a run is as early as the
// frame at either end of the wait, if it goes on to that. Any other run is early if the times leapt
// to it and came back, and if it cannot be a concentrator's present, sent ahead of a gap's frames.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "formats/c37/stream.h"

namespace freezeframe::devices {

class TcpArrivals {
 public:
  using Take = std::function<void(const formats::c37::Frame& frame, Instant arrival)>;

  // It is given every frame, in order, with the latest moment at which that can have come.
  explicit TcpArrivals(Take take) : take_(std::move(take)) {}

  // What is read from now on came after `not_before`. An arrival plus `lead` is the time of day.
  void begin(Instant not_before, Duration lead);

  // `config` is the device's last, or null.
  void add(const formats::c37::Frame& frame, Instant arrival,
           const formats::c37::StreamConfig* config);

  // Nothing more is in the socket. It may keep the frames a little longer, if the next ones will
  // show whether some were early. Then it must be called again soon.
  void end(Instant now = end_of_time);
  bool is_waiting() const { return !kept_.empty(); }

 private:
  // A frame's time is counted as arrivals are, so the difference is its delay.
  struct Timed {
    Instant time;
    Instant arrival;
    std::size_t place = 0;  // Among the kept.

    Duration delay() const { return arrival - time; }
  };
  using Run = std::span<Timed>;

  bool follows(const Timed& later, const Timed& earlier) const;
  Duration leap_to(const Timed& frame) const;
  void pass(const Timed& frame);
  std::vector<bool> find_belied() const;
  bool may_yet_be_belied() const;
  std::vector<Run> find_runs();
  Duration error_of_first(std::span<const Run> runs, std::size_t& count) const;
  void date_runs();

  Take take_;
  Instant not_before_;
  Duration lead_{};
  Duration period_{};

  std::optional<Timed> last_;
  std::optional<Instant> due_;  // The time that the next frame should have.
  std::optional<Duration> usual_delay_;

  // From the first frame of a read that is in doubt.
  std::vector<formats::c37::HeldFrames::Held> kept_;
  std::vector<Timed> timed_;
  Instant waits_until_ = end_of_time;
};

}  // namespace freezeframe::devices
