#include "directory/replay.h"

#include "base/codec.h"

namespace freezeframe::directory {
namespace {

// After this the node's live replicas get a turn.
constexpr std::size_t bytes_per_turn = 128 << 10;

}  // namespace

void Replay::take_some(const EntryLog& log) {
  for (std::size_t bytes = 0;
       !has_failed && catalog.version < log.size() && bytes < bytes_per_turn;) {
    const SharedBytes& stored = log.at(catalog.version + 1);
    const SharedBytes plain = chains.unpack(stored).value_or(SharedBytes());
    const Result<Entry> entry = deserialize<Entry>(plain.span());
    has_failed = !entry || !take(*entry);
    trace.add(stored.span());
    bytes += plain.size();
  }
}

Result<> Replay::take(const Entry& entry) {
  TRY(apply_entry(entry, catalog));
  // Every other entry of a client's has a time or an edit.
  const bool is_withdrawn = entry.edits.empty() && !entry.time;
  if (trace_of(entry.request) == Changed::Trace::none)
    served.put(raw(entry.request),
               raw(is_withdrawn ? Changed::Trace::withdrawn : Changed::Trace::entry));
  losses.on_entry(entry);
  has_had_a_tier = has_had_a_tier || std::ranges::any_of(entry.edits, [](const Edit& edit) {
                     const auto* put = std::get_if<PutDataset>(&edit);
                     return put != nullptr && !put->head.tier.empty();
                   });
  return {};
}

Changed::Trace Replay::trace_of(RequestId request) const {
  const std::optional<std::uint64_t> found = served.find(raw(request));
  return found ? static_cast<Changed::Trace>(*found) : Changed::Trace::none;
}

}  // namespace freezeframe::directory
