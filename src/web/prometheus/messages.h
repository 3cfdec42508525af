// The two messages of Prometheus's remote read. Each is Protocol Buffers in one block of Snappy.
#pragma once

#include <optional>
#include <vector>

#include "base/fail.h"

namespace freezeframe::web::prometheus {

constexpr std::string_view read_path = "/api/v1/read";

// Since 1970, or a length of time.
using Millis = std::int64_t;

// The years 1827 and 2112. A request's times are cut to these, so that sums of them cannot
// overflow.
constexpr Millis millis_max = 4'500'000'000'000;

struct Matcher {
  enum class Kind : std::uint8_t { equal, unequal, matching, not_matching };

  Kind kind = Kind::equal;
  std::string label;
  std::string value;
};

// What the expression does with a selector.
struct Hints {
  Millis step = 0;       // Zero for a query of one instant.
  std::string function;  // The function or aggregation around it, if any.
  Millis start = 0;      // Of this selector, whereas the query's span covers all selectors.
  Millis end = 0;
  Millis range = 0;  // As in `frequency[1m]`.
};

// One selector. Its span includes both ends.
struct Selector {
  Millis start = 0;
  Millis end = 0;
  std::vector<Matcher> matchers;
  std::optional<Hints> hints;
};

// Fails with `invalid`, or with `usage` past a limit.
Result<std::vector<Selector>> parse_request(std::string_view body);

struct Label {
  std::string name;
  std::string value;
  bool operator==(const Label&) const = default;
};

struct Sample {
  Millis at = 0;
  double value = 0;  // NaN is sent as a stale marker, which ends the value before it.
};

struct Series {
  std::vector<Label> labels;  // By name.
  std::vector<Sample> samples;
};

// The answer has one result for each selector.
class AnswerWriter {
 public:
  void add_result(const std::vector<Series>& all);
  std::string finish() const;

 private:
  std::string message_;
};

}  // namespace freezeframe::web::prometheus
