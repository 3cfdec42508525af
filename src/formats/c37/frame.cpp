#include "formats/c37/frame.h"

#include <algorithm>
#include <array>

#include "base/check.h"

namespace freezeframe::formats::c37 {
namespace {

constexpr std::uint8_t sync_byte = 0xAA;

// Entry [n][b] is the checksum of byte b and n zeros, so that eight bytes are taken at a time. A
// table for one byte at a time is as slow as all the rest of a gateway.
constexpr auto crc_tables = [] {
  std::array<std::array<std::uint16_t, 256>, 8> tables{};
  for (unsigned byte = 0; byte < 256; ++byte) {
    unsigned crc = byte << 8;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit)
        crc = (crc << 1 ^ ((crc & 0x8000) != 0 ? 0x1021 : 0)) & 0xFFFF;
      table[byte] = crc;
    }
  }
  return tables;
}();

// The size that a frame here would have, or zero if none can start here. Needs four bytes.
std::size_t claimed_size(const std::uint8_t* at) {
  const std::size_t size = load_big<std::uint16_t>(at + 2);
  return at[0] == sync_byte && at[1] < 0x60 && size >= frame_overhead ? size : 0;
}

}  // namespace

std::uint16_t crc_of(ByteSpan bytes) {
  std::uint16_t crc = 0xFFFF;
  for (; bytes.size() >= 8; bytes = bytes.subspan(8)) {
    const std::uint64_t word = load_big<std::uint64_t>(bytes.data()) ^ std::uint64_t{crc} << 48;
    crc = 0;
#pragma GCC unroll 8
    for (std::size_t i = 0; i < 8; ++i) crc ^= crc_tables[i][word >> 8 * i & 0xFF];
  }
  for (const std::uint8_t byte : bytes) crc = crc << 8 ^ crc_tables[0][crc >> 8 ^ byte];
  return crc;
}

void append_frame(Bytes& to, const Frame& frame) {
  CHECK(frame.body.size() <= body_size_max, "a frame's size has 16 bits");
  const std::size_t start = to.size();
  append_big<std::uint16_t>(to, sync_byte << 8 | raw(frame.kind) << 4 | frame.version);
  append_big<std::uint16_t>(to, frame.body.size() + frame_overhead);
  append_big(to, frame.stream);
  append_big(to, frame.second);
  append_big(to, std::uint32_t{frame.quality} << 24 | frame.fraction);
  to.insert(to.end(), frame.body.begin(), frame.body.end());
  append_big(to, crc_of(ByteSpan(to).subspan(start)));
}

void append_command(Bytes& to, std::uint16_t stream, CommandCode code, Instant now) {
  Bytes body;
  append_big(body, raw(code));
  // Devices of either standard take the older version, except for the command that it lacks.
  append_frame(
      to, {.kind = FrameKind::command,
           .version = static_cast<std::uint8_t>(code == CommandCode::config3 ? 2 : 1),
           .stream = stream,
           .second = static_cast<std::uint32_t>(now.time_since_epoch() / std::chrono::seconds(1)),
           .body = body});
}

std::optional<Frame> frame_at(ByteSpan bytes) {
  const std::size_t size = bytes.size() < frame_overhead ? 0 : claimed_size(bytes.data());
  if (size == 0 || size > bytes.size()) return std::nullopt;
  if (crc_of(bytes.first(size - 2)) != load_big<std::uint16_t>(&bytes[size - 2]))
    return std::nullopt;
  return Frame{static_cast<FrameKind>(bytes[1] >> 4),
               static_cast<std::uint8_t>(bytes[1] & 0x0F),
               load_big<std::uint16_t>(&bytes[4]),
               load_big<std::uint32_t>(&bytes[6]),
               bytes[10],
               load_big<std::uint32_t>(&bytes[10]) & 0xFF'FFFF,
               bytes.subspan(header_size, size - frame_overhead)};
}

void FrameCutter::feed(ByteSpan bytes) {
  buffer_.erase(buffer_.begin(), buffer_.begin() + start_);
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
  start_ = 0;
  ended_ = false;
}

std::optional<Frame> FrameCutter::next() {
  for (; start_ < buffer_.size(); pass(1)) {
    const ByteSpan rest = ByteSpan(buffer_).subspan(start_);
    if (const auto frame = check(rest)) {
      const std::size_t size = frame->body.size() + frame_overhead;
      if (frame->kind == FrameKind::data) data_size_ = size;
      pass(size);
      in_step_ = true;
      return frame;
    }
    const bool unfinished = rest.size() < 4 || claimed_size(rest.data()) > rest.size();
    if (unfinished && !ended_ && !good_frame_follows()) break;
    damaged_ += std::exchange(in_step_, false) ? 1 : 0;
  }
  return std::nullopt;
}

std::optional<Frame> FrameCutter::check(ByteSpan bytes) {
  const std::size_t size = bytes.size() < frame_overhead ? 0 : claimed_size(bytes.data());
  if (size == 0 || size > bytes.size() || size > credit_) return std::nullopt;
  const std::optional<Frame> frame = frame_at(bytes);
  if (!frame) credit_ -= size;
  return frame;
}

void FrameCutter::pass(std::size_t size) {
  start_ += size;
  searched_ -= std::min(searched_, size);
  credit_ = std::min(credit_ + credit_per_byte * size, credit_max);
}

// A damaged size, or an 0xAA in the data, may promise 64 KB. To wait for it would make seconds of
// good frames late, so the wait ends once a whole data frame of the usual size is seen further on.
bool FrameCutter::good_frame_follows() {
  const ByteSpan rest = ByteSpan(buffer_).subspan(start_);
  if (data_size_ == 0 || rest.size() <= data_size_) return false;
  for (; searched_ + data_size_ <= rest.size(); ++searched_) {
    if (claimed_size(&rest[searched_]) == data_size_ && check(rest.subspan(searched_))) return true;
  }
  return false;
}

}  // namespace freezeframe::formats::c37
