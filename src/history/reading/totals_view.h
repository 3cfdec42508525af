// An index's totals, read where they lie. A read wants one channel or none, and making objects of
// them all would take most of its time.
#pragma once

#include "history/blocks/bounds.h"

namespace freezeframe::storage {

// As a SensorTotals. It is valid during the call that it is given to.
struct TotalsView {
  std::uint32_t child = 0;
  SensorId sensor{};
  const Layout* layout = nullptr;
  std::span<const ByteSpan> channels;  // Each is an encoded Aggregate.
  std::optional<Strip> strip;
  std::optional<std::uint64_t> bad;
  std::optional<Coverage> coverage;

  ChannelBounds bounds_of(std::size_t channel) const;
  Result<> get(std::size_t channel, Aggregate& into) const;
};

// Visits the selected sensors' totals: by sensor, and then by child. Blocks.
Result<> for_each_totals(TreeFile& index, const Selection& selection,
                         const std::function<Result<>(const TotalsView&)>& visit);

}  // namespace freezeframe::storage
