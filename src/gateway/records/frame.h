// Sensors that report in step, such as those behind one concentrator, arrive as a frame: offers of
// consecutive sensors that differ only in their values. What they share is judged and kept once.
#pragma once

#include "freezeframe/offer.h"

namespace freezeframe::gateway {

using Frame = std::span<const Offer>;

// A draft may pass its size by a frame, so a frame is at most a quarter of a megabyte.
constexpr std::size_t frame_offers_max = 256;
constexpr std::size_t frame_values_size_max = 1024;

// The frame that `offers` begin with. It has at least the first.
inline Frame frame_at(std::span<const Offer> offers) {
  const Offer& first = offers.front();
  const auto is_alike = [&](std::size_t nth) {
    const Offer& next = offers[nth];
    return raw(next.key.sensor) == raw(first.key.sensor) + nth && next.time == first.time &&
           next.key.seq == first.key.seq && next.key.session == first.key.session &&
           next.flags == first.flags && next.ticket == first.ticket &&
           next.values.size() == first.values.size() && next.causes.empty();
  };
  const bool fit = first.causes.empty() && first.values.size() <= frame_values_size_max;
  const std::size_t most = fit ? std::min(offers.size(), frame_offers_max) : 1;
  std::size_t count = 1;
  while (count < most && is_alike(count)) ++count;
  return offers.first(count);
}

}  // namespace freezeframe::gateway
