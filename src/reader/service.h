// What a report of data quality makes of one sensor's counts: when it was in service, how many
// records were due, and how long it was silent.
#pragma once

#include "freezeframe/catalog.h"
#include "wire/query.h"

namespace freezeframe::reads {

class Service {
 public:
  // `edges` are those of the windows, and must outlive this.
  Service(const Sensor& sensor, std::span<const Instant> edges);

  // Set these two first.
  std::vector<WindowCounts> windows;
  std::optional<Instant> earlier;  // The stamp of its last record before the span.

  // It is in service in (began, ended]. Call `begin`, and then lower `ended` if need be.
  void begin();
  Instant began = end_of_time;
  Instant ended = end_of_time;

  Instant last_record() const;  // Late or not.

  // Whether it was in service in the window, or has a record there.
  bool has(std::size_t window) const;

  // Whether its records come at one rate. The next two mean nothing otherwise.
  bool is_regular() const { return rate_ > 0; }

  std::uint64_t expected(std::size_t window) const;

  // Zero if no report was missed.
  Duration longest_gap(std::size_t window) const;

 private:
  Hold in_service(std::size_t window) const;

  std::span<const Instant> edges_;
  double rate_;
  Duration step_max_;
  std::vector<Instant> phases_;  // For each window, the stamp of a record that came before it.
};

}  // namespace freezeframe::reads
