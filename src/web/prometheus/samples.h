// Reads the samples of the channels that a selector matches.
#pragma once

#include "web/prometheus/labels.h"
#include "web/prometheus/plan.h"

namespace freezeframe::web::prometheus {

// It is told of the samples as they are gathered, and its error ends the read.
using OnSamples = std::function<Result<>(std::size_t added)>;

// Prometheus shows no notice, so this fails unless all that the plan needs is final and kept. A
// series gets a stale marker at a bad value, where its last record turns stale, and where its
// gateway goes away. One with no value at all is left out.
Result<std::vector<Series>> read_series(Reader& reader, ReadOptions options,
                                        std::vector<MatchedChannel> matched, const Plan& plan,
                                        const OnSamples& on_samples);

}  // namespace freezeframe::web::prometheus
