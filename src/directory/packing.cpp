#include "directory/packing.h"

#include <zstd.h>

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/codec.h"
#include "base/thread_context.h"

namespace freezeframe::directory {
namespace {

// A plain entry begins with its length, which is never this.
constexpr std::uint32_t packed_mark = UINT32_MAX;

// Then the chain starts afresh. A client of release 0.8.0 needs plain entries from the middle of
// the log, and each page for it may cost this many steps.
constexpr std::uint8_t depth_max = 127;

// The head is a small part of an entry with more, and packing that would hold up the node's thread.
constexpr std::size_t edits_max = 64;

struct Packed {
  GroupId chain{};
  std::uint8_t depth = 0;  // Zero if it needs no earlier entry.
  std::uint32_t size = 0;  // This and the next are of the plain entry.
  std::uint64_t checksum = 0;
  SharedBytes frame;  // Of zstd, with the chain's last plain entry as its prefix.
};

bool is_packed(ByteSpan stored) {
  return codec::Reader(stored).next<std::uint32_t>() == packed_mark;
}

std::optional<Packed> packed_in(ByteSpan stored) {
  if (!is_packed(stored)) return std::nullopt;
  Result<Packed> packed = deserialize<Packed>(stored.subspan(sizeof packed_mark));
  return packed ? std::optional(std::move(*packed)) : std::nullopt;
}

// A tier keeps each dataset's entries apart, so a chain has only those of one. An archive's head is
// small, and there may be thousands.
std::optional<GroupId> chain_of(const Entry& entry) {
  if (entry.edits.size() > edits_max) return std::nullopt;
  const auto has_a_head = [](const Edit& edit) { return std::holds_alternative<PutDataset>(edit); };
  const auto put = std::ranges::find_if(entry.edits, has_a_head);
  if (put == entry.edits.end()) return std::nullopt;
  const DatasetHead& head = std::get<PutDataset>(*put).head;
  const auto fits = [&](const Edit& edit) {
    const auto* added = std::get_if<AddSensors>(&edit);
    return dataset_in(edit) == head.name &&
           (added == nullptr || added->sensors.size() <= edits_max);
  };
  if (head.archive || head.groups.empty() || !std::ranges::all_of(entry.edits, fits))
    return std::nullopt;
  return head.groups.front();
}

}  // namespace

Bytes EntryChains::pack(const Entry& entry, Bytes plain) {
  const std::optional<GroupId> chain = chain_of(entry);
  // Bytes that do not shrink grow a little, and must still fit in a batch.
  if (!chain || plain.size() > batch_size_max / 10 * 9) return plain;
  Last& end = last[*chain];
  const bool goes_on = !end.plain.empty() && end.depth < depth_max;
  ZSTD_CCtx* context = context_of_this_thread<ZSTD_createCCtx, ZSTD_freeCCtx>();
  const ByteSpan prefix = goes_on ? end.plain.span() : ByteSpan();
  Bytes frame(ZSTD_compressBound(plain.size()));
  // This context is shared, and a prefix is for one frame.
  ZSTD_CCtx_reset(context, ZSTD_reset_session_and_parameters);
  ZSTD_CCtx_refPrefix(context, prefix.data(), prefix.size());
  const std::size_t size =
      ZSTD_compress2(context, frame.data(), frame.size(), plain.data(), plain.size());
  CHECK(ZSTD_isError(size) == 0, "an entry packs within zstd's bound");
  frame.resize(size);
  const Packed packed{*chain, static_cast<std::uint8_t>(goes_on ? end.depth + 1 : 0),
                      static_cast<std::uint32_t>(plain.size()), checksum(plain),
                      SharedBytes(std::move(frame))};
  end = {SharedBytes(std::move(plain)), packed.depth};
  Bytes stored = serialize(packed_mark);
  codec::Writer(stored).put(packed);
  return stored;
}

Result<SharedBytes> EntryChains::unpack(const SharedBytes& stored) {
  if (!is_packed(stored.span())) return stored;
  const auto damaged = [] { return fail(ErrorCode::damaged, "a packed entry is damaged"); };
  const std::optional<Packed> packed = packed_in(stored.span());
  if (!packed || packed->size > batch_size_max) return damaged();
  Last& end = last[packed->chain];
  const ByteSpan prefix = packed->depth != 0 ? end.plain.span() : ByteSpan();
  Bytes plain(packed->size);
  ZSTD_DCtx* context = context_of_this_thread<ZSTD_createDCtx, ZSTD_freeDCtx>();
  ZSTD_DCtx_reset(context, ZSTD_reset_session_and_parameters);
  ZSTD_DCtx_refPrefix(context, prefix.data(), prefix.size());
  const std::size_t size = ZSTD_decompressDCtx(context, plain.data(), plain.size(),
                                               packed->frame.span().data(), packed->frame.size());
  if (size != plain.size() || checksum(plain) != packed->checksum) return damaged();
  end = {SharedBytes(std::move(plain)), packed->depth};
  return end.plain;
}

Unpacking::Unpacking(std::vector<SharedBytes> stored, std::size_t bytes_max) {
  std::set<GroupId> seen;
  for (std::size_t bytes = 0; SharedBytes & entry : stored) {
    if (bytes >= bytes_max) break;
    const std::optional<Packed> packed = packed_in(entry.span());
    if (packed && seen.insert(packed->chain).second && packed->depth > 0)
      needed_[packed->chain] = packed->depth;
    bytes += packed ? packed->size : entry.size();
    stored_.push_back(std::move(entry));
  }
}

void Unpacking::take_earlier(const SharedBytes& stored) {
  const std::optional<Packed> packed = packed_in(stored.span());
  const auto chain = packed ? needed_.find(packed->chain) : needed_.end();
  if (chain == needed_.end()) return;
  earlier_.push_back(stored);
  if (--chain->second == 0) needed_.erase(chain);
}

std::vector<SharedBytes> Unpacking::finish() {
  stored_.insert(stored_.begin(), earlier_.rbegin(), earlier_.rend());
  std::vector<SharedBytes> plain = unpacked(std::move(stored_));
  plain.erase(plain.begin(), plain.begin() + std::min(std::ssize(plain), std::ssize(earlier_)));
  return plain;
}

EntrySummary summary_of_entry(ByteSpan stored) {
  if (const std::optional<Packed> packed = packed_in(stored))
    return {packed->checksum, packed->size};
  return {checksum(stored), stored.size()};
}

std::vector<SharedBytes> unpacked(std::vector<SharedBytes> log) {
  EntryChains chains;
  for (std::size_t place = 0; place < log.size(); ++place) {
    Result<SharedBytes> plain = chains.unpack(log[place]);
    if (!plain) {
      log.resize(place);
      break;
    }
    log[place] = std::move(*plain);
  }
  return log;
}

}  // namespace freezeframe::directory
