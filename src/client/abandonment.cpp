#include "client/abandonment.h"

#include <utility>

namespace freezeframe {
namespace {

// NOLINTNEXTLINE(*-avoid-non-const-global-variables)
thread_local Abandonment* of_this_thread = nullptr;

}  // namespace

Abandonment::Abandonment() : outer_(std::exchange(of_this_thread, this)) {}
Abandonment::~Abandonment() { of_this_thread = outer_; }

void Abandonment::abandon() {
  const std::lock_guard lock(mutex_);
  is_abandoned_ = true;
  for (const std::weak_ptr<GiveUp>& wait : std::exchange(waits_, {})) {
    if (const auto give_up = wait.lock())
      (*give_up)({ErrorCode::unavailable, "the read was abandoned"});
  }
}

void Abandonment::cover(const std::shared_ptr<GiveUp>& give_up) {
  Abandonment* own = of_this_thread;
  if (own == nullptr) return;
  std::unique_lock lock(own->mutex_);
  if (own->waits_.size() == own->waits_.capacity())
    std::erase_if(own->waits_, [](const auto& wait) { return wait.expired(); });
  own->waits_.push_back(give_up);
  if (!own->is_abandoned_) return;
  lock.unlock();
  own->abandon();
}

}  // namespace freezeframe
