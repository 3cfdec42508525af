// Whether another writer of a group seals the present at once. Readers are then used to that, and a
// script that waited out `lateness` would delay them all.
#pragma once

#include "gateway/context.h"

namespace freezeframe::gateway {

class Company {
 public:
  bool is_quick(const Context& context, const Config& config) {
    const std::tuple now(config.term, context.catalog->version, context.dataset->sensors.held());
    if (std::exchange(known_for_, now) == now) return is_quick_;
    is_quick_ = std::ranges::any_of(config.streams, [&](const Stream& stream) {
      return stream.writer_holds_frontier() && stream.slot != context.slot &&
             are_rising(context, stream.claims);
    });
    return is_quick_;
  }

 private:
  // A writer may have thousands. A catalogue that holds only some sensors fetches the two at the
  // ends, and goes by those that it has.
  static bool are_rising(const Context& context, std::span<const SensorId> claims) {
    if (claims.empty()) return false;
    const bool lacks_first = context.must_fetch(claims.front());
    if (context.must_fetch(claims.back()) || lacks_first) return false;
    return std::ranges::all_of(claims, [&](SensorId id) {
      const Sensor* sensor = context.dataset->find(id);
      return sensor != nullptr ? sensor->timing.rising : raw(id) < context.dataset->sensors.size();
    });
  }

  std::tuple<Term, std::uint64_t, std::size_t> known_for_;
  bool is_quick_ = false;
};

}  // namespace freezeframe::gateway
