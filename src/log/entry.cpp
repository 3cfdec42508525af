#include "log/entry.h"

#include <algorithm>
#include <array>

#include "log/folder.h"

namespace freezeframe::storage {
namespace {

constexpr std::array<std::uint8_t, 4> magic{0xF7, 'f', 'z', storage_version};

// After the magic number: the size, the checksum of all that follows it, and two ordinals.
constexpr std::size_t size_at = 4;
constexpr std::size_t checksum_at = 8;
constexpr std::size_t ordinal_at = 16;
constexpr std::size_t synced_at = 24;
constexpr std::size_t payload_at = 32;

// The frame at the start of `bytes`, which come from `offset` of a segment.
std::optional<EntryFrame> frame_at(ByteSpan bytes, std::size_t offset) {
  if (bytes.size() < payload_at || !std::ranges::equal(bytes.first(magic.size()), magic)) return {};
  const std::size_t size = load<std::uint32_t>(&bytes[size_at]);
  if (size < payload_at || size > bytes.size()) return {};
  bytes = bytes.first(size);
  if (load<std::uint64_t>(&bytes[checksum_at]) != checksum(bytes.subspan(ordinal_at), offset)) {
    return {};
  }
  return EntryFrame{load<std::uint64_t>(&bytes[ordinal_at]), load<std::uint64_t>(&bytes[synced_at]),
                    bytes.subspan(payload_at), offset, size};
}

Result<LogEntry> read_unnamed(const EntryPlace& place) {
  Bytes bytes(place.size);
  TRY(read_exactly(*place.segment->file, place.offset, bytes));
  const std::optional<EntryFrame> frame = frame_at(bytes, place.offset);
  if (!frame || frame->ordinal != place.ordinal) {
    return fail(ErrorCode::damaged, "its checksum does not match");
  }
  return deserialize<LogEntry>(frame->payload);
}

}  // namespace

void frame_entry(const LogEntry& entry, std::uint64_t ordinal, std::uint64_t synced,
                 std::uint64_t offset, Bytes& out) {
  const std::size_t start = out.size();
  out.resize(start + payload_at);
  codec::Writer(out).put(entry);
  const std::span<std::uint8_t> frame = std::span(out).subspan(start);
  std::ranges::copy(magic, frame.begin());
  store(&frame[size_at], static_cast<std::uint32_t>(frame.size()));
  store(&frame[ordinal_at], ordinal);
  store(&frame[synced_at], synced);
  store(&frame[checksum_at], checksum(frame.subspan(ordinal_at), offset));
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

}  // namespace freezeframe::storage
