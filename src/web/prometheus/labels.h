// Channels as Prometheus's series. A channel's name is the metric's, and its sensor's name and tags
// are the labels. No two names are mapped to one.
#pragma once

#include "freezeframe/reader.h"
#include "web/prometheus/messages.h"

namespace freezeframe::web::prometheus {

// A dot before a letter or `_` becomes a colon, as in `VA:mag`. Any other byte that cannot stay
// becomes a colon and three decimal digits.
std::string metric_name_of(std::string_view channel);

// A key that cannot stay gets `_tag_` before it, and `_` with two hexadecimal digits for each byte
// that is no letter or digit.
std::string label_name_of(std::string_view tag_key);

struct MatchedChannel {
  SensorId sensor{};
  std::string channel;
  std::vector<Label> labels;
};

// The channels of numbers that pass every matcher, by sensor. Fails with `usage` for a wrong
// pattern, or for too many.
Result<std::vector<MatchedChannel>> match_channels(const CatalogView& view,
                                                   const std::vector<Matcher>& matchers);

}  // namespace freezeframe::web::prometheus
