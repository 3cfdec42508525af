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
  explicit SharedBytes(Bytes bytes) {
    const auto owner = std::make_shared<const Bytes>(std::move(bytes));
    *this = SharedBytes(owner, *owner);
  }
  explicit SharedBytes(ByteSpan bytes) : SharedBytes(Bytes(bytes.begin(), bytes.end())) {}

  // Bytes that lie in what `owner` keeps alive.
  template <class Owner>
  SharedBytes(const std::shared_ptr<Owner>& owner, ByteSpan bytes)
      : data_(owner, bytes.data()), size_(bytes.size()) {}

  // `part` must lie within these bytes, all of which it keeps alive.
  SharedBytes share(ByteSpan part) const { return {data_, part}; }

  ByteSpan span() const { return data_ ? ByteSpan(data_.get(), size_) : ByteSpan(); }
  std::size_t size() const { return span().size(); }
  bool empty() const { return size() == 0; }

 private:
  std::shared_ptr<const std::uint8_t> data_;
  std::size_t size_ = 0;
};

// XXH3, 64 bits.
std::uint64_t checksum(ByteSpan bytes, std::uint64_t seed = 0);

}  // namespace freezeframe
