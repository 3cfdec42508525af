// Whether another writer of a group seals the present at once. Readers are then used to that, and a
// script that waited out `lateness` would delay them all.
#pragma once

#include "gateway/context.h"

namespace freezeframe::gateway {

class Company {
 public:
  bool is_quick(const Context& context, const Config& config) {
    const std::pair now(config.term, context.catalog->version);
    if (std::exchange(known_for_, now) == now) return is_quick_;
    const auto is_rising = [&](SensorId id) {
      const Sensor* sensor = context.dataset->find(id);
      return sensor != nullptr && sensor->timing.rising;
    };
    is_quick_ = std::ranges::any_of(config.streams, [&](const Stream& stream) {
      return stream.writer_holds_frontier() && stream.slot != context.slot &&
             !stream.claims.empty() && std::ranges::all_of(stream.claims, is_rising);
    });
    return is_quick_;
  }

 private:
  std::pair<Term, std::uint64_t> known_for_;
  bool is_quick_ = false;
};

}  // namespace freezeframe::gateway
