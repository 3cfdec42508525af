#include "directory/replay.h"

#include "base/codec.h"

namespace freezeframe::directory {
namespace {

// After this the node's live replicas get a turn.
constexpr std::size_t bytes_per_turn = 128 << 10;

// Every other entry of a client's has a time or an edit.
Changed::Trace trace_of(const Entry& entry) {
  return entry.edits.empty() && !entry.time ? Changed::Trace::withdrawn : Changed::Trace::entry;
}

}  // namespace

void Replay::take_some(std::span<const SharedBytes> log) {
  for (std::size_t bytes = 0;
       !has_failed && catalog.version < log.size() && bytes < bytes_per_turn;) {
    const SharedBytes plain = chains.unpack(log[catalog.version]).value_or(SharedBytes());
    const Result<Entry> entry = deserialize<Entry>(plain.span());
    has_failed = !entry || !take(*entry);
    bytes += plain.size();
  }
}

Result<> Replay::take(const Entry& entry) {
  TRY(apply_entry(entry, catalog));
  served.emplace(entry.request, trace_of(entry));
  losses.on_entry(entry);
  return {};
}

}  // namespace freezeframe::directory
