// Channels as Prometheus's series. A channel's name is the metric's, and its sensor's name and tags
// are the labels.
#pragma once

#include "freezeframe/reader.h"
#include "web/prometheus/messages.h"

namespace freezeframe::web::prometheus {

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
