// Finds, among some entries of the late log, the amendments that give way: those for whose time the
// sensor's own record has been logged too.
#pragma once

#include <span>

#include "history/reading/outline.h"
#include "wire/amendment_keys.h"

namespace freezeframe::storage {

class Rivals {
 public:
  // Both must outlive it. With `widely`, it seeks those whose stamps were corrected.
  Rivals(const Records& records, std::span<const std::uint32_t> rows, bool widely);

  // Where rivals are to be sought. The sensors rise, and the span is (least, greatest].
  const std::vector<SensorId>& sensors() const { return sensors_; }
  TimeSpan span() const { return span_; }
  std::vector<SensorId> sensors_in(const Outline& outline) const;

  void add(const Records& found, std::span<const std::uint32_t> rows);

  // The rows that have no rival among those added.
  std::vector<std::uint32_t> standing();

 private:
  struct Report {
    SensorId sensor{};
    SensorTime time;
    Instant stamp;
    auto operator<=>(const Report&) const = default;
  };

  bool may_give_way(std::uint32_t row) const;
  Duration reach() const { return widely_ ? same_report_corrected_within : same_report_within; }
  bool has_rival(std::uint32_t row) const;

  const Records& records_;
  std::span<const std::uint32_t> rows_;
  bool widely_;
  std::vector<SensorId> sensors_;
  TimeSpan span_{end_of_time, beginning_of_time};
  std::vector<Report> rivals_;
};

}  // namespace freezeframe::storage
