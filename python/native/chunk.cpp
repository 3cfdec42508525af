#include "chunk.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

namespace freezeframe::python {
namespace {

// NumPy does the same for its own arrays, from the same size.
void prefer_huge_pages(std::byte* bytes, std::size_t size) {
  constexpr std::size_t size_min = 4 << 20;
  if (size < size_min) return;
  const std::size_t into_page = reinterpret_cast<std::uintptr_t>(bytes) % getpagesize();
  madvise(bytes - into_page, size + into_page, MADV_HUGEPAGE);
}

}  // namespace

struct Chunk::LongColumn::Block {
  Block() = default;
  Block(const Block&) = delete;
  ~Block() { std::free(bytes); }

  // For a large block, realloc moves the pages and not their contents.
  void grow(std::size_t size) {
    void* grown = std::realloc(bytes, size);
    if (grown == nullptr) throw std::bad_alloc();
    bytes = static_cast<std::byte*>(grown);
    capacity = size;
    prefer_huge_pages(bytes, size);
  }

  std::byte* bytes = nullptr;
  std::size_t capacity = 0;
};

void Chunk::LongColumn::append(std::span<const std::byte> bytes) {
  if (bytes.empty()) return;
  if (block_.use_count() != 1) block_ = std::make_shared<Block>();
  if (size_ + bytes.size() > block_->capacity) block_->grow(2 * (size_ + bytes.size()));
  std::memcpy(block_->bytes + size_, bytes.data(), bytes.size());
  size_ += bytes.size();
}

Buffer Chunk::LongColumn::take() {
  if (size_ == 0) return {};
  return {block_, {block_->bytes, std::exchange(size_, 0)}};
}

void Chunk::append(const Records& page) {
  offsets_ = page.offset;
  for (std::size_t& offset : offsets_) offset += values_.size();
  sensor_.append(std::as_bytes(std::span(page.sensor)));
  stamp_.append(std::as_bytes(std::span(page.stamp)));
  time_.append(std::as_bytes(std::span(page.time)));
  flags_.append(std::as_bytes(std::span(page.flags)));
  offset_.append(std::as_bytes(std::span(offsets_)));
  values_.append(std::as_bytes(std::span(page.values)));
  rows_ += page.size();
}

Columns Chunk::take() {
  rows_ = 0;
  return {{"sensor", sensor_.take()}, {"stamp", stamp_.take()},   {"time", time_.take()},
          {"flags", flags_.take()},   {"offset", offset_.take()}, {"values", values_.take()}};
}

}  // namespace freezeframe::python
