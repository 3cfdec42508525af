#include "group/grace_extensions.h"

#include <algorithm>
#include <utility>

#include "stream/opening.h"

namespace freezeframe::protocol {
namespace {

constexpr Duration backlog_min = 1s;
constexpr Duration extension_max = 5s;

Duration extension_for(const Stream& stream, Instant seal, Duration seal_age) {
  const bool has_sealed = seal > beginning_of_time + 1ns;  // A first batch may seal only that.
  if (!has_sealed || stream.side || stream.owner.starts_with(script_owner)) return {};
  return std::clamp<Duration>(seal_age - backlog_min, 0ns, extension_max);
}

}  // namespace

void GraceExtensions::on_batch(StreamId stream) {
  if (const auto found = streams_.find(stream); found != streams_.end()) found->second.heard = true;
}

void GraceExtensions::count(const Stream& stream, const Prefix& appended, Duration seal_age) {
  Entry& entry = streams_[stream.id];
  if (std::exchange(entry.batches, appended.count) == appended.count) return;
  if (std::exchange(entry.heard, false) && appended.count >= entry.latest.batches)
    entry.latest = {stream.id, appended.count, extension_for(stream, appended.seal, seal_age)};
}

void GraceExtensions::forget_closed() {
  erase_where(streams_, [this](const auto& entry) {
    const Stream* stream = state_.current->find(entry.first);
    return stream == nullptr || stream->closed;
  });
}

void GraceExtensions::tell(Hello& hello) const {
  for (const auto& [stream, entry] : streams_) {
    if (of(stream) > 0ns) hello.grace_extensions.push_back(entry.latest);
  }
}

// A replica that was paused takes a batch from its queue for older than it came. So one that has
// heard that batch itself goes by its own.
void GraceExtensions::on_hello(const Hello& hello) {
  for (const GraceExtension& told : hello.grace_extensions) {
    const auto found = streams_.find(told.stream);
    if (found == streams_.end() || told.batches <= found->second.latest.batches) continue;
    found->second.latest = {told.stream, told.batches, std::min(told.length, extension_max)};
  }
}

Duration GraceExtensions::of(StreamId stream) const {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return {};
  const Entry& entry = found->second;
  return entry.latest.batches >= entry.batches ? entry.latest.length : 0ns;
}

}  // namespace freezeframe::protocol
