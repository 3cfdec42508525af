#include "web/read_turns.h"

#include <absl/cleanup/cleanup.h>

namespace freezeframe::web {

Result<std::list<ReadTurns::Turn>::iterator> ReadTurns::begin(Allowance& places,
                                                              const Response& response,
                                                              Abandonment& abandonment) {
  const std::lock_guard lock(mutex_);
  Result<Allowance::Share> place = places.take(response.guest_name);
  if (!place) {
    for (Turn& turn : turns_) {
      if (!turn.place || !turn.response.client_has_gone()) continue;
      turn.abandonment.abandon();
      turn.place.reset();
    }
    place = TRY(places.take(response.guest_name));
  }
  return turns_.insert(turns_.end(), {response, abandonment, std::move(*place)});
}

Result<> ReadTurns::run(Allowance& places, const Response& response,
                        const std::function<Result<>()>& read) {
  Abandonment abandonment;
  const auto turn = TRY(begin(places, response, abandonment));
  const absl::Cleanup end = [&] {
    const std::lock_guard lock(mutex_);
    turns_.erase(turn);
  };
  return read();
}

}  // namespace freezeframe::web
