// The frames of IEEE C37.118.2: their common header, their checksum, and where one ends.
#pragma once

#include <boost/endian/conversion.hpp>
#include <optional>

#include "freezeframe/error.h"
#include "freezeframe/records.h"

namespace freezeframe::formats::c37 {

enum class FrameKind : std::uint8_t { data, header, config1, config2, command, config3 };
enum class CommandCode : std::uint16_t { stop = 1, start, header, config1, config2, config3 };

constexpr std::size_t header_size = 14;
constexpr std::size_t frame_overhead = header_size + 2;
constexpr std::size_t body_size_max = 0xFFFF - frame_overhead;

// Bits of a frame's time quality.
namespace quality {
constexpr std::uint8_t leap_deletes = 1U << 6;
constexpr std::uint8_t leap_occurred = 1U << 5;
constexpr std::uint8_t leap_pending = 1U << 4;
constexpr std::uint8_t clock_unlocked = 0x0F;
}  // namespace quality

// Its body is borrowed.
struct Frame {
  FrameKind kind = FrameKind::data;
  std::uint8_t version = 2;  // 1 is the standard of 2005, and 2 that of 2011.
  std::uint16_t stream = 0;  // IDCODE.
  std::uint32_t second = 0;  // SOC.
  std::uint8_t quality = 0;
  std::uint32_t fraction = 0;
  ByteSpan body;
};

template <class T>
T load_big(const std::uint8_t* from) {
  return boost::endian::endian_load<T, sizeof(T), boost::endian::order::big>(from);
}

// Gives the place after it.
template <class T>
std::uint8_t* store_big(std::uint8_t* to, T value) {
  boost::endian::endian_store<T, sizeof(T), boost::endian::order::big>(to, value);
  return to + sizeof value;
}

template <class T>
void append_big(Bytes& to, T value) {
  to.resize(to.size() + sizeof value);
  store_big(&to[to.size() - sizeof value], value);
}

std::uint16_t crc_of(ByteSpan bytes);

void append_frame(Bytes& to, const Frame& frame);
void append_command(Bytes& to, std::uint16_t stream, CommandCode code, Instant now);

// The frame that `bytes` start with, if it is whole and its checksum is right.
std::optional<Frame> frame_at(ByteSpan bytes);

// Cuts a stream of bytes into frames, however the bytes arrive. After damage it finds the next
// good frame.
class FrameCutter {
 public:
  // Ends the life of the frames given so far.
  void feed(ByteSpan bytes);

  std::optional<Frame> next();

  // No more of the last frame will come, as at the end of a datagram. Call `next` again.
  void end() { ended_ = true; }

  // Runs of bytes that were part of no good frame.
  std::uint64_t damaged() const { return damaged_; }
  bool in_step() const { return in_step_; }

 private:
  std::optional<Frame> check(ByteSpan bytes);
  bool good_frame_follows();
  void pass(std::size_t size);

  // Each false start costs a checksum of up to 64 KB, and garbage may have one every four bytes.
  // So they are paid for from a credit, which grows with the bytes passed.
  static constexpr std::size_t credit_max = 1 << 20;
  static constexpr std::size_t credit_per_byte = 4;
  std::size_t credit_ = credit_max;

  Bytes buffer_;
  std::size_t start_ = 0;
  std::size_t searched_ = 0;   // Past `start_`, by `good_frame_follows`.
  std::size_t data_size_ = 0;  // Of the last good data frame.
  bool ended_ = false;
  bool in_step_ = true;
  std::uint64_t damaged_ = 0;
};

}  // namespace freezeframe::formats::c37
