#include "bench/report/trace.h"

#include <algorithm>

#include "bench/load/bisect.h"
#include "runtime/clock.h"
#include "wire/message.h"

namespace freezeframe::bench {
namespace {

template <class Body>
const Body* body_of(const Message& message) {
  const auto* family = std::get_if<GroupMessage>(&message.body);
  const bool of_data = family != nullptr && message.group != directory_group;
  return of_data ? std::get_if<Body>(family) : nullptr;
}

}  // namespace

void Trace::add(const Mark& mark) {
  const std::uint64_t count = count_.load(std::memory_order_relaxed);
  marks_[count % capacity] = mark;
  count_.store(count + 1, std::memory_order_release);
}

std::optional<Trace::Mark> Trace::first_to_pass(Instant instant) const {
  // The oldest quarter is left to the writer.
  const std::uint64_t end = count_.load(std::memory_order_acquire);
  const std::uint64_t first = end - std::min(end, capacity * 3 / 4);
  const std::uint64_t found = bisect(
      first, end, [&](std::uint64_t index) { return marks_[index % capacity].seal >= instant; });
  if (found == first || found == end) return {};
  return marks_[found % capacity];
}

void Tracer::on_received(const Message& message) {
  constexpr std::size_t remembered_max = 64;
  const auto* append = body_of<Append>(message);
  if (append == nullptr) return;
  received_.emplace_back(append->batch.seal, wall_now());
  if (received_.size() > remembered_max) received_.pop_front();
}

void Tracer::on_sent(const Message& message) {
  if (const auto* update = body_of<RowUpdate>(message)) return mark(update->row.sealed);
  const auto* append = body_of<Append>(message);
  if (append == nullptr || append->batch.seal <= sent_[message.group]) return;
  sent_[message.group] = append->batch.seal;
  Instant least = end_of_time;
  for (const auto& [group, seal] : sent_) least = std::min(least, seal);
  mark(least);
}

void Tracer::mark(Instant seal) {
  if (seal <= marked_) return;
  const Instant now = wall_now();
  Instant received = now;
  for (const auto& [batch_seal, time] : received_) {
    if (batch_seal == seal) received = time;
  }
  std::erase_if(received_, [seal](const auto& batch) { return batch.first <= seal; });
  marked_ = seal;
  trace_.add({seal, received, now});
}

}  // namespace freezeframe::bench
