#include "client/gateway_inbox.h"

#include "base/fail.h"
#include "client/timing.h"

namespace freezeframe::gateway {
namespace {

// About a millisecond of the gateway's work, so that one turn never holds the seal for long.
constexpr std::size_t parcel_bytes_max = 2 << 20;

// The intake is asked whether it is full after this many offers, or this many bytes of them.
constexpr std::size_t span_offers_max = 512;
constexpr std::size_t span_bytes_max = 1 << 20;

}  // namespace

void Inbox::Extremes::include(std::span<const Offer> offers, Uptime now) {
  came = std::min(came, now);
  for (const Offer& offer : offers)
    latest = (offer.flags & flag::untimed) != 0 ? SensorTime::max() : std::max(latest, offer.time);
}

std::size_t Inbox::Parcel::bytes() const {
  return offers.size() * sizeof(Offer) + values.size() + causes.size() * sizeof(Token);
}

void Inbox::Parcel::link() {
  const std::uint8_t* next_values = values.data();
  const Token* next_causes = causes.data();
  for (Offer& offer : offers) {
    offer.values = {next_values, offer.values.size()};
    offer.causes = {next_causes, offer.causes.size()};
    next_values += offer.values.size();
    next_causes += offer.causes.size();
  }
}

void Inbox::Parcel::clear() {
  offers.clear();
  put_at.clear();
  values.clear();
  causes.clear();
  extremes = {};
}

Result<bool> Inbox::put(std::span<const Offer> offers, Duration patience, Uptime now) {
  std::unique_lock lock(mutex_);
  const auto may_go_on = [&] { return closed_ || filling_.bytes() < parcel_bytes_max; };
  if (!may_go_on()) {
    has_blocked_ = true;
    const auto call = blocked_.emplace(blocked_.end());
    call->include(offers, now);
    const bool has_room = has_room_.wait_for(lock, patience, may_go_on);
    blocked_.erase(call);
    if (!has_room) {
      return fail(ErrorCode::overloaded,
                  "the gateway's buffer is full, since the cluster is not saving its records");
    }
  }
  if (closed_) return fail(*closed_);
  bool urgent = !gathers_ && !flooded_;
  filling_.offers.insert(filling_.offers.end(), offers.begin(), offers.end());
  filling_.put_at.resize(filling_.offers.size(), now);
  filling_.extremes.include(offers, now);
  for (const Offer& offer : offers) {
    filling_.values.insert(filling_.values.end(), offer.values.begin(), offer.values.end());
    filling_.causes.insert(filling_.causes.end(), offer.causes.begin(), offer.causes.end());
    urgent = urgent || !offer.causes.empty() || ((offer.flags & flag::untimed) != 0 && gathers_);
  }
  put_ += offers.size();
  return (urgent || filling_.bytes() > parcel_bytes_max / 4) && !std::exchange(woken_, true);
}

bool Inbox::let_gather(bool gathers) {
  if (gathers_ == gathers) return true;  // Only this thread changes it.
  const std::lock_guard lock(mutex_);
  gathers_ = gathers;
  return gathers || filling_.offers.empty() || std::exchange(woken_, true);
}

void Inbox::close(Error why) {
  const std::lock_guard lock(mutex_);
  if (!closed_) closed_ = std::move(why);
  has_room_.notify_all();
}

std::uint64_t Inbox::put_count() const {
  const std::lock_guard lock(mutex_);
  return put_;
}

Source::Progress Inbox::poll(Instant now, Intake& intake) {
  if (!hand_over(intake)) return {.backlog = true};
  draining_.clear();
  next_ = 0;
  bool flooded = false;
  {
    const std::lock_guard lock(mutex_);
    woken_ = flooded_ = false;
    if (filling_.offers.empty()) {
      has_blocked_ = !blocked_.empty();
      return {};
    }
    std::swap(filling_, draining_);
    const Uptime before = std::exchange(last_put_at_, draining_.put_at.back());
    flooded = flooded_ = draining_.put_at.front() < before + timing::flood_gap_max;
  }
  has_room_.notify_all();
  draining_.link();
  return {flooded ? now + timing::flood_gathers_for : end_of_time, !hand_over(intake)};
}

bool Inbox::has_blocked_a_caller() const {
  const std::lock_guard lock(mutex_);
  return has_blocked_;
}

Duration Inbox::longest_wait(Instant now, Duration age_max) const {
  Duration longest{};
  const auto include = [&](const Extremes& each) {
    if (each.came > turn_began_) return;
    const Duration waited = turn_began_ - each.came + Duration{1};
    if (each.latest.time_since_epoch() >= (now - waited - age_max).time_since_epoch())
      longest = std::max(longest, waited);
  };
  if (next_ < draining_.offers.size()) include(draining_.extremes);
  const std::lock_guard lock(mutex_);
  include(filling_.extremes);
  std::ranges::for_each(blocked_, include);
  return longest;
}

// False if the intake filled up first.
bool Inbox::hand_over(Intake& intake) {
  const std::span<Offer> offers = draining_.offers;
  while (next_ < offers.size() && !intake.full()) {
    std::size_t count = 0;
    for (std::size_t bytes = 0;
         next_ + count < offers.size() && count < span_offers_max && bytes < span_bytes_max;
         ++count) {
      Offer& offer = offers[next_ + count];
      bytes += offer.values.size();
      const Uptime put_at = draining_.put_at[next_ + count];
      offer.waited += std::max(turn_began_, put_at) - put_at;
    }
    intake.offer(offers.subspan(next_, count));
    next_ += count;
    taken_ += count;
  }
  return next_ == offers.size();
}

}  // namespace freezeframe::gateway
