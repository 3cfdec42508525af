// A summary's page is made in shares of its windows. These put the shares together.
#pragma once

#include "wire/query.h"

namespace freezeframe::storage {

tl::unexpected<Error> changes_channels(SensorId sensor);

// Takes the cells of a later part of the same sensor's. Fails if that has other channels.
Result<> append_windows(SensorSummary& summary, SensorSummary& later);

// One share, encoded while it is still in its thread's cache.
struct EncodedShare {
  struct Part {
    SensorId sensor{};
    std::size_t end = 0;
  };

  explicit EncodedShare(const SummaryAnswer& share = {});

  Bytes bytes;
  std::vector<Part> parts;
  std::optional<SensorId> next;
};

// The shares are in order of time. The page ends where the shortest of them does.
Result<SummaryAnswer> joined(std::vector<SummaryAnswer> shares);
SummaryAnswer joined(const std::vector<EncodedShare>& shares);

}  // namespace freezeframe::storage
