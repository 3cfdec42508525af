#include "frontend/lost_notice.h"

#include <algorithm>

#include "frontend/gap_notice.h"

namespace freezeframe {

std::string LostNotice::text() const {
  if (!sensors) return "it was not checked for lost records: " + why_not.message;
  return sentence_naming(*sensors,
                         "last reported before a lost span ended, and may be out of date");
}

LostNotice find_lost_notice(Reader& reader, const Picture& picture, const ReadOptions& options) {
  Instant lost_through = beginning_of_time;
  for (const auto& [after, through] : reader.dataset()->lost_spans()) {
    if (through <= picture.at) lost_through = std::max(lost_through, through);
  }
  std::vector<std::string> names;
  if (lost_through == beginning_of_time) return {names};
  const auto dataset = reader.dataset_of(picture, options);
  if (!dataset) return {.why_not = dataset.error()};
  const Records& records = *picture.records;
  for (std::size_t row = 0; row < records.size(); ++row) {
    if (records.stamp[row] < lost_through)
      names.push_back((*dataset)->find(records.sensor[row])->name);
  }
  return {std::move(names)};
}

}  // namespace freezeframe
