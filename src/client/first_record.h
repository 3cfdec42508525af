// Finds a dataset's earliest record that has not expired, while retention moves on.
#pragma once

#include <functional>

#include "freezeframe/reader.h"

namespace freezeframe::reads {

class FirstRecordSearch {
 public:
  using Found = std::optional<Instant>;
  using FirstIn = std::function<Result<Found>(Instant from, Instant to)>;
  using Holds = std::function<Result<std::vector<EventHold>>()>;  // All that is kept apart.

  FirstRecordSearch(FirstIn first_in, Holds holds, Instant stable)
      : first_in_(std::move(first_in)), holds_(std::move(holds)), stable_(stable) {}

  // `known` is an earlier answer.
  Result<Found> run(Found known);

  using Spans = std::vector<std::pair<Instant, Instant>>;

  // Those that have not expired, in order.
  Result<Spans> kept_spans();

 private:
  // A probe that reads on costs a page, but what it finds is still of use if the horizon moves.
  enum class Probes : std::uint8_t { read_nothing, read_on };

  Result<Found> first_kept(Probes probes);
  Result<Instant> find_horizon(const std::vector<EventHold>& holds, Probes probes);

  FirstIn first_in_;
  Holds holds_;
  Instant stable_;
  Instant gone_ = beginning_of_time;
  std::optional<Found> past_horizon_;  // By the earliest probe that read on.
};

}  // namespace freezeframe::reads
