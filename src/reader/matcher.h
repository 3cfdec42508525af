// Turns names, patterns and tags into ids, for one instant.
//
// The catalogue in hand may be old, and the directory may be down or deposed. So the groups judge
// it: each says, once the instant is stable, which sensor is its newest and when a name or tag of
// one of its sensors last changed. Only a catalogue that knows as much is used.
#pragma once

#include "reader/gatherer.h"

namespace freezeframe::reads {

// Fails with `not_found` if nothing matches.
Result<Selection> selection_in(const Dataset& dataset, const SensorFilter& filter);

// Any thread may call it. It must outlive the reads.
class Matcher {
 public:
  using DatasetPtr = std::shared_ptr<const Dataset>;
  using Done = std::function<void(Result<Selection>)>;

  // `latest` gives the dataset as the gatherer's courier last fetched it.
  Matcher(Gatherer& gatherer, std::function<DatasetPtr()> latest)
      : gatherer_(gatherer), latest_(std::move(latest)) {}

  void match(SensorFilter filter, Instant at, const ReadTerms& terms, Done done);

 private:
  struct Match;
  using MatchPtr = std::shared_ptr<Match>;

  void ask_groups(const MatchPtr& match);
  void catch_up(const MatchPtr& match);

  Gatherer& gatherer_;
  std::function<DatasetPtr()> latest_;
};

}  // namespace freezeframe::reads
