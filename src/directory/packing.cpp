#include "directory/packing.h"

#include <zstd.h>

#include <algorithm>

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

bool is_packed(const SharedBytes& stored) {
  return codec::Reader(stored.span()).next<std::uint32_t>() == packed_mark;
}

std::optional<Packed> packed_in(const SharedBytes& stored) {
  if (!is_packed(stored)) return std::nullopt;
  Result<Packed> packed = deserialize<Packed>(stored.span().subspan(sizeof packed_mark));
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
  Last& last = last_[*chain];
  const bool goes_on = !last.plain.empty() && last.depth < depth_max;
  ZSTD_CCtx* context = context_of_this_thread<ZSTD_createCCtx, ZSTD_freeCCtx>();
  const ByteSpan prefix = goes_on ? last.plain.span() : ByteSpan();
  Bytes frame(ZSTD_compressBound(plain.size()));
  // This context is shared, and a prefix is for one frame.
  ZSTD_CCtx_reset(context, ZSTD_reset_session_and_parameters);
  ZSTD_CCtx_refPrefix(context, prefix.data(), prefix.size());
  const std::size_t size =
      ZSTD_compress2(context, frame.data(), frame.size(), plain.data(), plain.size());
  CHECK(ZSTD_isError(size) == 0, "an entry packs within zstd's bound");
  frame.resize(size);
  const Packed packed{*chain, static_cast<std::uint8_t>(goes_on ? last.depth + 1 : 0),
                      static_cast<std::uint32_t>(plain.size()), checksum(plain),
                      SharedBytes(std::move(frame))};
  last = {SharedBytes(std::move(plain)), packed.depth};
  Bytes stored = serialize(packed_mark);
  codec::Writer(stored).put(packed);
  return stored;
}

Result<SharedBytes> EntryChains::unpack(const SharedBytes& stored) {
  if (!is_packed(stored)) return stored;
  const auto damaged = [] { return fail(ErrorCode::damaged, "a packed entry is damaged"); };
  const std::optional<Packed> packed = packed_in(stored);
  if (!packed || packed->size > batch_size_max) return damaged();
  Last& last = last_[packed->chain];
  const ByteSpan prefix = packed->depth != 0 ? last.plain.span() : ByteSpan();
  Bytes plain(packed->size);
  ZSTD_DCtx* context = context_of_this_thread<ZSTD_createDCtx, ZSTD_freeDCtx>();
  ZSTD_DCtx_reset(context, ZSTD_reset_session_and_parameters);
  ZSTD_DCtx_refPrefix(context, prefix.data(), prefix.size());
  const std::size_t size = ZSTD_decompressDCtx(context, plain.data(), plain.size(),
                                               packed->frame.span().data(), packed->frame.size());
  if (size != plain.size() || checksum(plain) != packed->checksum) return damaged();
  last = {SharedBytes(std::move(plain)), packed->depth};
  return last.plain;
}

Result<SharedBytes> EntryChains::unpack_at(std::span<const SharedBytes> log, std::size_t place) {
  const std::optional<Packed> wanted = packed_in(log[place]);
  if (!wanted || last_.contains(wanted->chain)) return unpack(log[place]);
  std::vector<std::size_t> earlier;
  for (std::size_t before = place; before-- > 0 && earlier.size() < wanted->depth;) {
    if (const std::optional<Packed> packed = packed_in(log[before]);
        packed && packed->chain == wanted->chain)
      earlier.push_back(before);
  }
  for (; !earlier.empty(); earlier.pop_back()) TRY(unpack(log[earlier.back()]));
  return unpack(log[place]);
}

std::uint64_t checksum_of_entry(const SharedBytes& stored) {
  const std::optional<Packed> packed = packed_in(stored);
  return packed ? packed->checksum : checksum(stored.span());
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
