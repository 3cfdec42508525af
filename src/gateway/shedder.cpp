#include "gateway/shedder.h"

#include "base/check.h"
#include "gateway/shares.h"
#include "gateway/spool/spool.h"

namespace freezeframe::gateway {
namespace {

// One part in this many of the buffer is in no share, so that one poll's frames cannot fill it.
constexpr std::size_t unshared_part = 8;

// A group takes frames again once it has room for one part in this many of what it holds. So a loss
// is a few long gaps, and not thousands of short ones.
constexpr std::size_t resuming_part = 16;

std::size_t used_by(const GroupWriter& writer) {
  const Writer::Memory memory = writer.memory();
  return memory.live + memory.standby;
}

}  // namespace

void Shedder::review(const std::map<GroupId, GroupWriter>& writers, std::size_t groups) {
  const std::size_t buffer = context_.setup.options.buffer_bytes;
  Shares shares(buffer - buffer / unshared_part, groups);
  for (const auto& [group, writer] : writers) shares.count(used_by(writer));
  for (const auto& [group, writer] : writers) {
    const std::size_t used = used_by(writer);
    if (shares.room(used) == 0) full_.insert(group);
    if (shares.room(used) > used / resuming_part) full_.erase(group);
  }
}

void Shedder::shed(std::span<const Offer> frames) {
  if (frames.empty()) return;
  RARE_PATH("gateway: frames are shed");
  const Duration waited = std::ranges::max(frames, {}, &Offer::waited).waited;
  const GatewayStatus::Span span{context_.clock - waited - Spool::span_slack, context_.clock};
  GatewayStatus& counts = context_.counts;
  counts.shed += frames.size();
  counts.shed_span = widest(counts.shed_span.value_or(span), span);
  const Loss before = untold_.value_or(Loss{0, span});
  untold_ = {before.frames + frames.size(), widest(before.span, span)};
  context_.refuse(frames, Verdict::overloaded,
                  "its group has filled its share of the gateway's spool and buffer");
}

}  // namespace freezeframe::gateway
