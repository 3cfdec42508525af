// Adds up the rows of a report of data quality, and puts the worst first.
#pragma once

#include "freezeframe/data_quality.h"

namespace freezeframe::reads {

// All but `missing`, the percentage and the flat channels. A sum is unknown if a part is; but a
// sensor with no rate just adds nothing to what is expected.
void add_counts(QualityRow& sum, const QualityRow& part);

class QualityRows {
 public:
  // `edges` are those of the windows, and must outlive this. `by` is as in QualityOptions.
  QualityRows(std::span<const Instant> edges, std::string by)
      : edges_(edges), by_(std::move(by)), windows_(edges.size() - 1) {}

  // `row` has the sensor's counts and flat channels.
  void add(std::size_t window, const Sensor& sensor, QualityRow row);

  std::vector<QualityRow> take();

 private:
  // One sensor's extra records must not make up for what another lacks.
  struct Sum {
    QualityRow row;
    std::uint64_t due = 0;
    std::uint64_t good = 0;
  };
  struct Window {
    std::vector<Sum> sums;
    std::map<std::string, std::size_t> places;  // By the value of the tag.
  };

  std::span<const Instant> edges_;
  std::string by_;
  std::vector<Window> windows_;
};

}  // namespace freezeframe::reads
