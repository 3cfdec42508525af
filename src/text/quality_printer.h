// Prints a report of data quality.
#pragma once

#include "freezeframe/data_quality.h"
#include "text/rows.h"

namespace freezeframe {

// The heading of the first column: "sensor", or the key of the tag that the report is by. That is
// "tag" if the key would need escaping, or is another column's heading.
std::string subject_heading(const std::string& by);

// Where a cell cannot hold a list.
std::string flat_text(const QualityRow& row);

class QualityPrinter {
 public:
  QualityPrinter(Notation notation, const std::string& by);

  void add(const QualityRow& row);

  RowPrinter rows;

 private:
  std::string flat_cell(const QualityRow& row) const;

  bool is_by_tag_;
};

}  // namespace freezeframe
