// What a gateway was told of its records, in runs, as it passes that on to the checker.
#pragma once

#include <vector>

#include "bench/load/fleet_ids.h"
#include "freezeframe/offer.h"

namespace freezeframe::bench {

// What stamping did to a saved record, in eight bytes: how far its stamp lies above its sensor
// time, and the flags that say why.
class Lift {
 public:
  static constexpr std::uint32_t stamping_flags = flag::corrected | flag::lifted;

  Lift() = default;
  Lift(Duration span, std::uint32_t logical, std::uint32_t flags = flag::lifted)
      : bits_((span.count() << logical_bits | (logical & logical_mask)) << flag_bits |
              (flags & stamping_flags)) {}
  Lift(const Records& records, std::size_t row)
      : Lift(records.stamp[row].time_since_epoch() - records.time[row].time_since_epoch(),
             records.logical[row], records.flags[row]) {}
  explicit Lift(std::int64_t bits) : bits_(bits) {}

  Duration span() const { return Duration{bits_ >> (logical_bits + flag_bits)}; }
  std::uint32_t logical() const { return bits_ >> flag_bits & logical_mask; }
  std::uint32_t flags() const { return bits_ & stamping_flags; }
  std::int64_t bits() const { return bits_; }
  Lift plus(Duration more) const {
    return Lift(bits_ + (more.count() << (logical_bits + flag_bits)));
  }
  bool operator==(const Lift&) const = default;

 private:
  static constexpr unsigned flag_bits = 2;
  static constexpr unsigned logical_bits = 18;  // Leaves room for spans of two hours.
  static constexpr std::uint32_t logical_mask = (1U << logical_bits) - 1;
  static_assert(stamping_flags >> flag_bits == 0);

  std::int64_t bits_ = 0;
};

// A Verdict, or one of these.
enum class Outcome : std::uint8_t {
  saved_in_a_row = 0xFC,       // Plain, and several records of each sensor.
  saved_and_corrected = 0xFD,  // By under two seconds, and not lifted as well.
  saved_and_lifted = 0xFE,     // Plain `saved` means that the stamp is the sensor time.
  lost_on_the_way = 0xFF,
};

constexpr Outcome outcome_of(Verdict verdict) { return Outcome{raw(verdict)}; }

// Each run is one record of each of some consecutive sensors. But a corrected one is that many
// consecutive records of one sensor.
struct VerdictRuns {
  struct Size {
    std::size_t runs = 0;
    std::size_t corrections = 0;
  };

  std::vector<SensorIndex> first_sensor;
  std::vector<std::uint16_t> sensor_count;
  std::vector<Number> number;
  std::vector<Outcome> outcome;
  std::vector<std::int64_t> lifts;  // One for each record of the lifted runs.

  std::vector<std::int32_t> corrections;  // For each record of the corrected runs, in nanoseconds.

  // For each sensor of the runs that are saved in a row: its first number less its run's, and how
  // many records it has.
  std::vector<std::int16_t> row_leads;
  std::vector<std::uint8_t> row_lengths;

  bool has_differences = false;

  static VerdictRuns with_room(Size size);
  Size size() const { return {outcome.size(), corrections.size()}; }

  void add(SensorIndex sensor, Number of, Outcome what, std::uint16_t sensors = 1) {
    first_sensor.push_back(sensor);
    sensor_count.push_back(sensors);
    number.push_back(of);
    outcome.push_back(what);
  }
  void add_saved(SensorIndex sensor, Number of, Lift lift);
  void add_in_a_row(SensorIndex sensor, Number first, std::uint8_t length);

  // Puts each correction as its difference from its sensor's last, which compresses far better.
  // Nothing may be visited until that is undone.
  void take_differences();
  void undo_differences();

  // Whether the columns agree, as those from another process might not.
  bool well_formed() const;

  // Calls `visit(sensor, number, outcome, lift)` for each record. Every saved one has plain
  // `saved`. Each sensor's records come in the order in which they were added.
  template <class Visit>
  void for_each(const Visit& visit) const {
    for_each(visit, [&](SensorIndex sensor, Number first, Number end) {
      for (; first != end; ++first) visit(sensor, first, outcome_of(Verdict::saved), Lift{});
    });
  }

  // The same, but those saved with no lift go to `visit_plain(sensor, first, end)`, many at a time.
  template <class Visit, class VisitPlain>
  void for_each(const Visit& visit, const VisitPlain& visit_plain) const {
    constexpr Outcome saved = outcome_of(Verdict::saved);
    std::size_t lifted = 0;
    std::size_t corrected = 0;
    std::size_t rows = 0;
    for (std::size_t run = 0; run < outcome.size(); ++run) {
      for (std::uint32_t offset = 0; offset < sensor_count[run]; ++offset) {
        const SensorIndex sensor = first_sensor[run] + offset;
        if (outcome[run] == saved) {
          visit_plain(sensor, number[run], number[run] + 1);
        } else if (outcome[run] == Outcome::saved_and_corrected) {
          const Lift lift(Duration{corrections[corrected++]}, 0, flag::corrected);
          visit(first_sensor[run], number[run] + offset, saved, lift);
        } else if (outcome[run] == Outcome::saved_in_a_row) {
          const Number first = number[run] + row_leads[rows];
          visit_plain(sensor, first, first + row_lengths[rows++]);
        } else if (outcome[run] == Outcome::saved_and_lifted) {
          visit(sensor, number[run], saved, Lift{lifts[lifted++]});
        } else {
          visit(sensor, number[run], outcome[run], Lift{});
        }
      }
    }
  }
};

// Gathers verdicts into runs, by sensor.
class VerdictFolder {
 public:
  void add(const Verdicts& verdicts, const IdTable& ids, VerdictRuns& runs);
  void add(std::span<const SavedRun> saved, const IdTable& ids, VerdictRuns& runs);

  // Adds all that it still holds.
  void flush(VerdictRuns& runs);

 private:
  struct InARow {
    Number first = 0;
    std::uint32_t length = 0;
  };

  void add_plain(SensorIndex sensor, Number first, std::uint32_t length, VerdictRuns& runs);

  std::vector<InARow> rows_;          // By sensor.
  std::vector<std::uint64_t> begun_;  // A bit for each.
};

}  // namespace freezeframe::bench
