#include "web/allowance.h"

#include <algorithm>

namespace freezeframe::web {

void Allowance::GiveBack::operator()(Allowance* allowance) const {
  const std::scoped_lock lock(allowance->mutex_);
  allowance->used_ -= amount;
  allowance->held_[guest] -= amount;
}

Result<Allowance::Share> Allowance::take(const std::string& guest, std::size_t amount) {
  const std::scoped_lock lock(mutex_);
  const std::size_t own_max = guest.empty() ? amount_ : amount_ / 4;
  std::size_t& own = held_[guest];
  amount = std::min(amount, own_max);
  if (own + amount > own_max || (!guest.empty() && used_ - held_[""] + amount > amount_ / 2))
    return fail(ErrorCode::overloaded, "{} {}", used_ / unit_, used_by_);
  own += amount;
  used_ += amount;
  return Share(this, {amount, guest});
}

std::size_t Allowance::used() const {
  const std::scoped_lock lock(mutex_);
  return used_;
}

}  // namespace freezeframe::web
