#include "world/world.h"

#include <algorithm>
#include <cstdlib>

namespace freezeframe::sim {
namespace {

// A hundred times a usual run. Only a storm of messages or a machine that spins gets this far.
constexpr std::uint64_t events_max = 5'000'000;

}  // namespace

std::string show(Instant instant) {
  if (instant == beginning_of_time) return "-inf";
  if (instant == end_of_time) return "+inf";
  return fmt::format("{:.3f}",
                     std::chrono::duration<double, std::milli>(instant - start_of_run).count());
}

void stop_with(const std::string& failure) {
  fmt::print(stderr, "{}\n", failure);
  std::abort();
}

void World::after(Duration delay, Action action) {
  queue_.push_back({now_ + delay, ++scheduled_, std::move(action)});
  std::ranges::push_heap(queue_, std::greater());
}

void World::run_for(Duration span) {
  const Instant end = now_ + span;
  while (!queue_.empty() && queue_.front().due <= end) {
    std::ranges::pop_heap(queue_, std::greater());
    const Event event = std::move(queue_.back());
    queue_.pop_back();
    now_ = event.due;
    REQUIRE(++events_ < events_max, "runaway: {} events by {}", events_, show(now_));
    event.action();
  }
  now_ = end;
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Instant deadline = now_ + limit;
  while (!done()) {
    if (now_ >= deadline) return false;
    run_for(1ms);
  }
  return true;
}

void World::absorb(ByteSpan bytes) {
  fingerprint_ = checksum(bytes, fingerprint_ ^ now_.time_since_epoch().count());
}

void World::print(const std::string& line) const {
  fmt::print(stderr, "{:>10} {}\n", show(now_), line);
}

}  // namespace freezeframe::sim
