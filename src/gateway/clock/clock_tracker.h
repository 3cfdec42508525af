// Turns one sensor's times into base times. docs/time.md has the rules.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "freezeframe/catalog.h"
#include "gateway/clock/clock_claim.h"
#include "gateway/clock/envelope.h"
#include "wire/directory_messages.h"

namespace freezeframe::gateway {

// No path is this slow, so a larger delay is an error of the clock.
constexpr Duration path_delay_max = std::chrono::seconds(2);

// A busy gateway may take a frame to have come this much sooner than it did.
constexpr Duration device_step_min = std::chrono::milliseconds(10);

struct ClockLimits {
  // By this much the two of a pair may differ on a clock that has stepped.
  Duration step_max() const { return correction_max + std::chrono::milliseconds(500); }

  Duration lateness{};
  Duration correction_max{};  // Of all fresh estimates together.
  Duration max_skew = correction_max;
};

// Arrivals are gathered in windows. A correction comes from windows that have ended, so it never
// depends on how late the record is that it applies to.
class ClockTracker {
 public:
  // What the sensor's next writer inherits.
  struct Memory {
    ClockLine line;
    std::optional<Duration> path_delay;
    Duration granted{};
    Duration path_error{};
  };

  // `stagger` is any number that differs between sensors, so that their windows end apart.
  ClockTracker(const Timing& timing, std::uint32_t stagger);

  // Notes an arrival, and gives the record's base time. If numbers are made from times, `content`
  // is a checksum of its values.
  Instant observe(SensorTime time, std::uint64_t seq, ClockClaim claim, Instant arrival,
                  const ClockLimits& limits, std::optional<std::uint32_t> content = {}) {
    if (claim != claim_ || (arrival >= window_end_ && !is_filling())) [[unlikely]] {
      turn_window(time, claim, arrival, limits);
    }
    Duration line{};
    Duration rest{};
    if (corrects_) {
      if (!in_rhythm(time, seq)) consider_step(time, seq, arrival, limits);
      if (content && (time <= last_time_ || fallen_)) [[unlikely]]
        consider_fall(time, *content, arrival, limits);
      if (may_return_) [[unlikely]]
        consider_return(time, arrival);
      if (content && (seq != last_seq_ + 1 || risen_)) [[unlikely]]
        rest = -consider_rise(time, seq, arrival, limits);
      last_content_ = content.value_or(0);
      last_seq_ = seq;
      line = line_.at(time);
      if (excess_ > Duration::zero()) rest += excess_at(time);
    }
    const Instant base{time.time_since_epoch() + line};
    lowest_ = std::min(lowest_, arrival - base);
    highest_ = std::max(highest_, arrival - base);
    ++count_;
    last_time_ = time;
    last_arrival_ = arrival;
    return Instant{time.time_since_epoch() + within_bound(line + rest)};
  }

  // The base time that such a record would get now.
  Instant base_of(SensorTime time, ClockClaim claim) const;

  const Timing& timing() const { return past_->timing; }
  bool corrects() const { return corrects_; }
  Instant last_arrival() const { return last_arrival_; }

  // False while an estimate is being made, since base times may then be about to jump.
  bool steady() const { return !acquiring_; }

  // The gateway's own clock was moved by this much.
  void shift(Duration by);

  // The sensor has marked a leap second, so its clock is set back just as the gateway's was.
  void on_leap_marked(Instant arrival);

  // Takes over an earlier writer's correction, unless it has made one itself.
  void inherit(const Memory& memory);
  Memory memory() const;

  // The size of the latest fresh estimate or step, once.
  std::optional<Duration> take_jump();

  // Empty until a window has ended.
  std::optional<ClockReport> report(SensorId sensor) const;

 private:
  // The records since the sensor's times went back, none of which has come when it was due.
  struct Fall {
    SensorTime from;  // The time of the record before them,
    std::uint32_t content = 0;
    bool taken_again = false;  // and whether it has since come with other values.
    Duration step_max{};
    double slope = 0;  // Of the line before them.
    SensorTime time;   // Of the first of those that are evenly paced.
    Instant arrival;
    Duration least_delay{};
    std::uint32_t count = 1;
  };

  // A device's step forward: its frames skip some times, and come before they can have been taken.
  struct Rise {
    ClockLine line;  // As it is since.
    Instant shown_at;
    bool has_lapsed = false;  // Some frame has not shown it,
    bool is_lapsed = false;   // and whether the last was such.
  };

  // The line as it was before such a step, and the frames in a row that have fitted it again.
  struct Former {
    ClockLine line;
    Duration slack{};
    Instant kept_until;
    SensorTime time;  // Of the first of those.
    Instant arrival;
    Duration least_delay{};
    std::uint32_t count = 0;
    std::uint32_t between = 0;      // Since a frame was on time: those that fitted neither line,
    std::uint32_t fitted = 0;       // and all that fitted this one.
    std::optional<ClockLine> left;  // For this one, in what may have been only a delay.
    bool has_misled = false;
  };

  // What only the end of a window needs.
  struct Past {
    Timing timing;
    Duration window_length{};
    SensorTime first_time;
    Instant first_arrival;
    Envelope envelope;  // Of arrival minus sensor time.
    std::optional<Duration> locked_delay;
    Duration path_error{};  // The most that `locked_delay` may be off.
    Duration spread{};      // Of the arrivals in the last window.
    Duration granted{};     // The sum of fresh estimates.
    std::optional<Duration> jump;
    int late_windows = 0;
    bool in_doubt = false;  // The rhythm broke, or the line jumped, since a window was on time.
    std::optional<Duration> last_lowest;
    bool inherited = false;
    bool just_estimated = false;
    Duration last_shift{};  // Of the line, when the gateway's clock was moved.
    Instant shifted_at = beginning_of_time;
    Fall fall;
    Rise rise;
    std::vector<Former> formers;
  };

  static constexpr Duration rhythm_slack = std::chrono::microseconds(250);

  static constexpr std::uint32_t window_records_min = 3;

  // A correction that proves too large falls by this share of the time that passes.
  static constexpr int excess_drain_ratio = 4;

  // Whether a clock that is only watched has too few records for its window to end.
  bool is_filling() const {
    return count_ > 0 && count_ < window_records_min && !corrects_ && !acquiring_;
  }

  // How far `time` is from where the nominal rate puts this sequence number.
  Duration off_rhythm(SensorTime time, std::uint64_t seq) const {
    const auto steps = static_cast<std::int32_t>(seq - last_seq_);
    return time - last_time_ - Duration{static_cast<std::int64_t>(steps * period_ns_)};
  }
  bool in_rhythm(SensorTime time, std::uint64_t seq) {
    if (std::chrono::abs(off_rhythm(time, seq)) > rhythm_slack) return false;
    beats_ += beats_ < 255 ? 1 : 0;
    return true;
  }

  Duration within_bound(Duration correction) const {
    return std::clamp(correction, -bound_, bound_);
  }

  Duration excess_at(SensorTime time) const {
    return std::clamp(excess_ - (time - line_.anchor) / excess_drain_ratio, Duration::zero(),
                      excess_);
  }
  Duration correction_at(SensorTime time) const;
  Duration noise(const ClockLine& envelope) const;
  bool knows_path() const;
  Duration path_delay() const;
  bool arrivals_are_steady() const;
  void consider_step(SensorTime time, std::uint64_t seq, Instant arrival,
                     const ClockLimits& limits);
  void consider_fall(SensorTime time, std::uint32_t content, Instant arrival,
                     const ClockLimits& limits);
  Duration consider_rise(SensorTime time, std::uint64_t seq, Instant arrival,
                         const ClockLimits& limits);
  void remember_line(SensorTime time, Instant arrival, Duration step, const ClockLimits& limits);
  void consider_return(SensorTime time, Instant arrival);
  bool has_returned_to(Former& former, SensorTime time, Instant arrival) const;
  bool disproves(const Former& former, SensorTime time, Instant arrival) const;
  void step_to(const ClockLine& line, Duration by, Instant arrival);
  void forget_steps();
  void forget_windows(SensorTime time, Instant arrival);
  Duration delay_of(SensorTime time, Instant arrival) const;
  Duration usual_delay(const ClockLimits& limits) const;
  void turn_window(SensorTime time, ClockClaim claim, Instant arrival, const ClockLimits& limits);
  void learn_path_delay();
  void discount_outlier();
  void take_claim(SensorTime time, ClockClaim claim, const ClockLimits& limits);
  void change_trust(SensorTime time, bool doubted);
  bool end_window(const ClockLimits& limits);
  void follow(const ClockLimits& limits);
  bool estimate_afresh(const ClockLimits& limits);
  Envelope::Point least_sample() const;

  Instant window_end_ = beginning_of_time;
  Duration lowest_ = Duration::max();  // Of arrival minus the line's base time, in this window.
  Duration highest_ = Duration::min();
  SensorTime last_time_;
  Instant last_arrival_;
  std::uint32_t count_ = 0;
  std::uint32_t last_content_ = 0;
  std::uint8_t beats_ = 0;  // Records in a row that kept the rhythm.
  bool doubted_ = false;    // It is unlocked, and arrivals say more than its stated bound does.
  bool corrects_ = false;
  bool acquiring_ = false;
  bool fallen_ = false;
  bool risen_ = false;
  bool may_return_ = false;
  ClockClaim claim_;
  Duration bound_ = Duration::max();  // Of the correction that is applied.
  std::uint64_t last_seq_ = 0;
  double period_ns_ = 0;
  ClockLine line_;
  Duration excess_{};  // Above the line at its anchor. It drains away, so base times never fall.
  std::unique_ptr<Past> past_;
};

}  // namespace freezeframe::gateway
