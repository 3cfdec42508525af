#include "group/resumption.h"

#include <algorithm>
#include <utility>

#include "group/timing.h"

namespace freezeframe::protocol {

void Resumption::on_out(Uptime since, Uptime now) {
  if (since == long_ago && starts_blank_) return;
  if (since <= now - timing::long_outage) shut_until_ = now + timing::writers_heard_after;
}

void Resumption::on_turn(bool alone, Uptime now) {
  if (alone) {
    alone_since_ = std::min(alone_since_, now);
  } else {
    on_out(std::exchange(alone_since_, never), now);
  }
}

Resumption::Gate Resumption::gate(Uptime now) const {
  if (now < shut_until_) return Gate::shut;
  return alone_since_ == never ? Gate::open : Gate::narrow;
}

}  // namespace freezeframe::protocol
