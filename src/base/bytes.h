// Immutable shared bytes, little-endian loads and stores, and the checksum.
#pragma once

#include <bit>
#include <cstring>
#include <memory>

#include "freezeframe/records.h"

namespace freezeframe {

static_assert(std::endian::native == std::endian::little, "all formats are little-endian");

template <class T>
T load(const std::uint8_t* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
void store(std::uint8_t* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

// Bytes that never change, so that copies are cheap and any thread may read them.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(Bytes bytes) : bytes_(std::make_shared<const Bytes>(std::move(bytes))) {}
  explicit SharedBytes(ByteSpan bytes) : SharedBytes(Bytes(bytes.begin(), bytes.end())) {}

  ByteSpan span() const { return bytes_ ? ByteSpan(*bytes_) : ByteSpan(); }
  std::size_t size() const { return span().size(); }
  bool empty() const { return size() == 0; }

 private:
  std::shared_ptr<const Bytes> bytes_;
};

// XXH3, 64 bits.
std::uint64_t checksum(ByteSpan bytes, std::uint64_t seed = 0);

}  // namespace freezeframe
