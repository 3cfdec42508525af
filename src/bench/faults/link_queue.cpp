#include "bench/faults/link_queue.h"

#include <algorithm>

#include "base/codec.h"
#include "runtime/network/frames.h"

namespace freezeframe::bench {
namespace {

// The normal traffic is the median of these, so a start or an earlier fault does not count.
constexpr Duration sample_period = 200ms;
constexpr std::size_t samples_kept = 25;

// As much as a gateway queues for the three replicas of a group.
constexpr std::size_t queued_bytes_max = 3 * runtime::Outbox::size_max;

using Seconds = std::chrono::duration<double>;

std::size_t size_of(const Message& message) {
  Bytes bytes;
  std::vector<codec::Splice> bodies;
  codec::Writer writer(bytes, &bodies);
  writer.put(message);
  return writer.size();
}

}  // namespace

void LinkQueue::count(const Message& message, Uptime now) {
  if (now >= sample_ends_) {
    std::vector sorted(samples_.begin(), samples_.end());
    std::ranges::sort(sorted);
    if (!sorted.empty()) normal_sample_ = sorted[sorted.size() / 2];
    if (samples_.size() == samples_kept) samples_.pop_front();
    samples_.push_back(0);
    sample_ends_ = now + sample_period;
  }
  samples_.back() += size_of(message);
}

void LinkQueue::push(Peer peer, Message message, Uptime due) {
  if (queued_bytes_ >= queued_bytes_max) return;
  const std::size_t bytes = size_of(message);
  queued_bytes_ += bytes;
  queue_.push_back({{peer, std::move(message)}, due, bytes});
}

double LinkQueue::normal_traffic() const {
  return static_cast<double>(normal_sample_) / Seconds(sample_period).count();
}

LinkQueue::Queued LinkQueue::pop(double bytes_per_second) {
  free_at_ = next_at();
  Entry entry = std::move(queue_.front());
  queue_.pop_front();
  queued_bytes_ -= entry.bytes;
  if (bytes_per_second > 0)
    free_at_ +=
        std::chrono::round<Duration>(Seconds(static_cast<double>(entry.bytes) / bytes_per_second));
  return std::move(entry.queued);
}

}  // namespace freezeframe::bench
