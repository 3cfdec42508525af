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

// A frame's time that is further from its arrival is wild, and must not stretch a span over years.
constexpr Duration delay_max = 1min;

std::size_t used_by(const GroupWriter& writer) {
  const Writer::Memory memory = writer.memory();
  return memory.live + memory.standby;
}

}  // namespace

void Shedder::review(const std::map<GroupId, GroupWriter>& writers, std::size_t groups) {
  const std::size_t buffer = context_.setup.options.buffer_bytes;
  Shares shares(buffer - buffer / unshared_part, groups);
  const auto counted = [&](GroupId group, const GroupWriter& writer) {
    const auto full = full_.find(group);
    return std::min(used_by(writer), full != full_.end() ? full->second : SIZE_MAX);
  };
  for (const auto& [group, writer] : writers) shares.count(counted(group, writer));
  for (const auto& [group, writer] : writers) {
    const std::size_t used = counted(group, writer);
    if (shares.room(used) == 0) full_.try_emplace(group, used);
    if (shares.room(used) > used / resuming_part && used == used_by(writer)) full_.erase(group);
  }
}

std::size_t Shedder::excess(const std::map<GroupId, GroupWriter>& writers,
                            bool with_standby) const {
  std::size_t excess = 0;
  for (const auto& [group, share] : full_) {
    const GroupWriter& writer = writers.at(group);
    const std::size_t used = with_standby ? used_by(writer) : writer.memory().live;
    excess += used - std::min(used, share);
  }
  return excess;
}

void Shedder::shed(std::span<const Offer> frames) {
  if (frames.empty()) return;
  RARE_PATH("gateway: frames are shed");
  GatewayStatus::Span span{context_.clock, context_.clock};
  for (const Offer& frame : frames) {
    const Instant came = context_.clock - frame.waited;
    const Instant time = std::clamp(instant_of(frame.time), came - delay_max, came + delay_max);
    span = widest(span, {std::min(came - Spool::span_slack, time), time});
  }
  GatewayStatus& counts = context_.counts;
  counts.shed += frames.size();
  counts.shed_span = widest(counts.shed_span.value_or(span), span);
  const Loss before = untold_.value_or(Loss{0, span});
  untold_ = {before.frames + frames.size(), widest(before.span, span)};
  context_.refuse(frames, Verdict::overloaded,
                  "its group has filled its share of the gateway's spool and buffer");
  counts.rejected -= frames.size();  // They are lost, and a frame counts once.
}

}  // namespace freezeframe::gateway
