#include "log/entry.h"

#include <algorithm>
#include <array>

#include "gateway/live/notes.h"
#include "log/folder.h"
#include "wire/batch_view.h"
#include "wire/body_parts.h"

namespace freezeframe::storage {
namespace {

constexpr std::array<std::uint8_t, 4> magic{0xF7, 'f', 'z', storage_version};

// After the magic number: the size, the checksum of all that follows it, and two ordinals.
constexpr std::size_t size_at = 4;
constexpr std::size_t checksum_at = 8;
constexpr std::size_t ordinal_at = 16;
constexpr std::size_t synced_at = 24;
constexpr std::size_t payload_at = 32;
constexpr std::size_t fields_at = payload_at + 5;  // After the kind of entry, and their length.

// The kind of a BatchEntry whose body has sheets. So 0.6.0 refuses to start from such a log, and
// does not take it for a damaged one.
constexpr std::uint8_t batch_in_sheets = 128;

Result<LogEntry> entry_from(ByteSpan payload) {
  if (payload[0] != batch_in_sheets) return deserialize<LogEntry>(payload);
  return TRY(deserialize<BatchEntry>(payload.subspan(1)));
}

// The frame at the start of `bytes`, which come from `offset` of a segment. If they lie in `whole`,
// a body is not copied.
std::optional<EntryFrame> frame_at(ByteSpan bytes, std::size_t offset,
                                   const SharedBytes* whole = nullptr) {
  if (bytes.size() < payload_at || !std::ranges::equal(bytes.first(magic.size()), magic)) return {};
  const std::size_t size = load<std::uint32_t>(&bytes[size_at]);
  if (size < fields_at || size > bytes.size()) return {};
  bytes = bytes.first(size);
  const std::size_t body_at = fields_at + load<std::uint32_t>(&bytes[fields_at - 4]);
  if (body_at > size || load<std::uint64_t>(&bytes[checksum_at]) !=
                            checksum(bytes.first(body_at).subspan(ordinal_at), offset)) {
    return {};
  }
  Result<LogEntry> entry = entry_from(bytes.first(body_at).subspan(payload_at));
  if (auto* held = entry ? std::get_if<BatchEntry>(&*entry) : nullptr) {
    const ByteSpan body = bytes.subspan(body_at);
    if (!body.empty()) held->batch.body = whole != nullptr ? whole->share(body) : SharedBytes(body);
    if (!checksum_matches(held->batch)) return {};
  } else if (entry && body_at < size) {
    return {};
  }
  return EntryFrame{load<std::uint64_t>(&bytes[ordinal_at]), load<std::uint64_t>(&bytes[synced_at]),
                    std::move(entry), offset, size};
}

// Rewriting reads the whole log back, so this memory is not cleared first.
struct EntryBuffer {
  // NOLINTBEGIN(*-avoid-c-arrays)
  explicit EntryBuffer(std::size_t size)
      : owner(std::make_unique_for_overwrite<std::uint8_t[]>(size)), bytes(owner.get(), size) {}

  std::shared_ptr<std::uint8_t[]> owner;
  // NOLINTEND(*-avoid-c-arrays)
  std::span<std::uint8_t> bytes;
};

Result<LogEntry> entry_in(const EntryBuffer& buffer, const EntryPlace& place) {
  const SharedBytes whole(buffer.owner, buffer.bytes);
  std::optional<EntryFrame> frame = frame_at(whole.span(), place.offset, &whole);
  if (!frame || frame->ordinal != place.ordinal) {
    return fail(ErrorCode::damaged, "its checksum does not match");
  }
  return std::move(frame->entry);
}

Result<LogEntry> read_unnamed(const EntryPlace& place) {
  const EntryBuffer buffer(place.size);
  TRY(read_exactly(*place.segment->file, place.offset, buffer.bytes));
  return entry_in(buffer, place);
}

}  // namespace

BatchEntry entry_for(const BatchView& batch) {
  const BatchContent& content = batch.rest();
  BatchEntry entry{batch.batch(), static_cast<std::uint32_t>(batch.saved())};
  for (const Instant stamp : content.rejected.stamp) entry.rejected.cover({stamp, stamp});
  for (const SensorNote& note : content.notes) {
    if (!note.move) continue;
    entry.moves.push_back({note.sensor, note.move->group, note.move->after,
                           gateway::last_stamp_before(*note.move, note.clock)});
  }
  return entry;
}

SharedBytes frame_entry(LogEntry entry, std::uint64_t ordinal, std::uint64_t synced,
                        std::uint64_t offset, Bytes& out) {
  auto* held = std::get_if<BatchEntry>(&entry);
  SharedBytes body = held != nullptr ? std::exchange(held->batch.body, {}) : SharedBytes();
  const std::size_t start = out.size();
  out.resize(start + payload_at);
  codec::Writer(out).put(entry);
  const std::span<std::uint8_t> frame = std::span(out).subspan(start);
  std::ranges::copy(magic, frame.begin());
  if (!body.empty() && split_body(body.span()).value_or(BodyParts()).in_sheets)
    frame[payload_at] = batch_in_sheets;
  store(&frame[size_at], static_cast<std::uint32_t>(frame.size() + body.size()));
  store(&frame[ordinal_at], ordinal);
  store(&frame[synced_at], synced);
  store(&frame[checksum_at], checksum(frame.subspan(ordinal_at), offset));
  return body;
}

std::optional<EntryFrame> next_frame(ByteSpan segment, std::size_t offset) {
  for (; offset < segment.size(); ++offset) {
    const void* found = std::memchr(&segment[offset], magic[0], segment.size() - offset);
    if (found == nullptr) break;
    offset = static_cast<const std::uint8_t*>(found) - segment.data();
    if (auto frame = frame_at(segment.subspan(offset), offset)) return frame;
  }
  return {};
}

Result<LogEntry> read_entry(const EntryPlace& place) {
  Result<LogEntry> entry = read_unnamed(place);
  if (entry) return entry;
  return fail(ErrorCode::damaged, "{}, the entry at byte {}: {}", place.segment->path, place.offset,
              entry.error().message);
}

std::optional<LogEntry> read_cached_entry(const EntryPlace& place) {
  const EntryBuffer buffer(place.size);
  if (!place.segment->file->read_cached(place.offset, buffer.bytes)) return {};
  Result<LogEntry> entry = entry_in(buffer, place);
  if (!entry) return {};
  return std::move(*entry);
}

}  // namespace freezeframe::storage
