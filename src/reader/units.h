// Turns the counts of scaled channels into their units. A node knows no scales, so the reader does.
#pragma once

#include "reader/choice.h"
#include "reader/window_decoder.h"

namespace freezeframe::reads {

// Whether any of them may have a scale. Others need no catalogue.
bool has_counts(const Records& records);
bool has_counts(const Layout& layout);

// `stored` is the catalogue that describes the records, with only their channels.
Result<Records> in_units(const Records& records, const Dataset& stored);

// The same for a run, whose values then lie here until the next.
class RunInUnits {
 public:
  Result<> convert(DecodedRun& run, const Dataset& stored);

 private:
  Layout layout_;
  std::vector<const std::uint8_t*> values_;
  std::vector<double> scaled_;
};

}  // namespace freezeframe::reads
