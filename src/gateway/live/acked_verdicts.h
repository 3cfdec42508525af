// The verdicts and stamps of a stream's acked records, without their values. After a stall an
// effect asks about its cause seconds late, and a search of the log for each would keep it behind
// for good.
#pragma once

#include "gateway/door/sensors.h"
#include "wire/batch_view.h"

namespace freezeframe::gateway {

class AckedVerdicts {
 public:
  explicit AckedVerdicts(Context& context) : context_(context) {}
  AckedVerdicts(const AckedVerdicts&) = delete;
  AckedVerdicts& operator=(const AckedVerdicts&) = delete;
  ~AckedVerdicts() { clear(); }

  // Contents take 8 bytes for each record.
  void add(const BatchView& batch, const Sensors& sensors, bool with_contents);
  void clear();

  // Finding nothing proves nothing. The record has only its key and stamp.
  std::optional<Judged> find(std::uint32_t index, const Key& key) const;

  // Whether the key was saved with that content. False proves nothing.
  bool has_content(std::uint32_t index, const Key& key, std::uint64_t content) const;

  // Whether it follows the sensor, and has not got as far as this key.
  bool may_get(std::uint32_t index, const Key& key) const;

 private:
  // Consecutive records of a sensor, with one verdict and evenly spaced stamps. Those of a clock
  // that drifts are rounded, so each of the first steps may be a nanosecond longer or shorter.
  struct Run {
    static constexpr std::uint32_t rounded_steps_max = 32;

    std::uint64_t seq = 0;
    Instant first;
    std::uint32_t session = 0;
    std::uint32_t logical = 0;
    std::uint32_t step_ns = 0;
    std::uint16_t count = 0;
    Verdict verdict = Verdict::saved;
    std::int8_t rounding_ns = 0;  // Of all its steps together.
    std::uint32_t longer = 0;     // A bit for each step.
    std::uint32_t shorter = 0;

    static Run of(const Streak& streak, std::uint32_t nth, std::uint32_t count);
    auto number() const { return std::pair(session, seq); }
    Instant stamp(std::uint32_t nth) const;
    bool lengthen(Instant stamp);
    bool lengthen(const Run& next);
  };

  void add(std::uint32_t index, const Streak& streak);
  void add(std::uint32_t index, Run run);
  void keep(std::vector<Run>& runs, const Run& run);
  void add_contents(std::uint32_t index, const Streak& streak);
  template <class Entry>
  void make_room(std::vector<Entry>& entries, bool half_are_old);

  Context& context_;
  // By sensor: the run of its greatest key, which is all that the usual record touches; and the
  // others, in order of their keys.
  std::vector<Run> latest_;
  std::vector<std::vector<Run>> earlier_;
  std::vector<std::vector<std::uint64_t>> contents_;  // Each mixed with its key. Oldest first.
};

}  // namespace freezeframe::gateway
