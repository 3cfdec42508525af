#include "history/blocks/planes.h"

#include <zstd.h>

#include <memory>

#include "base/check.h"
#include "base/fail.h"
#include "base/vectorised.h"
#include "history/blocks/column.h"

namespace freezeframe::storage {
namespace {

// The most that zstd can make of so many bytes: each block takes at least four (RFC 8878, 3.1.1.2).
// So damage cannot claim much memory, and whatever was written can be read.
constexpr std::size_t expanded_max(std::size_t compressed) {
  return compressed / 4 * ZSTD_BLOCKSIZE_MAX;
}

// A new one for each run would cost as much as the compression, and give the same bytes.
ZSTD_CCtx* own_context() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  CHECK(context != nullptr, "there is no memory to compress in");
  return context.get();
}

VECTORISED void split_into_planes(const std::uint8_t* from, const Layout& layout, std::size_t count,
                                  std::uint8_t* to) {
  for (const Field& field : layout) {
    if (is_bytes(field.type)) std::copy_n(from, count * field.size, to);
    with_bits_of(field, [=]<class Bits>(Bits) {
      const auto value = [=](std::size_t i) { return load<Bits>(from + i * sizeof(Bits)); };
      for (std::size_t byte = 0; byte < sizeof(Bits); ++byte) {
        std::uint8_t* __restrict plane = to + byte * count;
        plane[0] = from[byte];
        for (std::size_t i = 1; i < count; ++i) plane[i] = (value(i) - value(i - 1)) >> 8 * byte;
      }
    });
    from += count * field.size;
    to += count * field.size;
  }
}

VECTORISED void join_planes(const std::uint8_t* from, const Layout& layout, std::size_t count,
                            std::uint8_t* to) {
  for (const Field& field : layout) {
    if (is_bytes(field.type)) std::copy_n(from, count * field.size, to);
    with_bits_of(field, [=]<class Bits>(Bits value) {
      for (std::size_t i = 0; i < count; ++i) {
#pragma GCC unroll 8
        for (std::size_t byte = 0; byte < sizeof value; ++byte) {
          value += static_cast<Bits>(Bits{from[byte * count + i]} << 8 * byte);
        }
        store(to + i * sizeof value, value);
      }
    });
    from += count * field.size;
    to += count * field.size;
  }
}

}  // namespace

Bytes compress_values(ByteSpan columns, const Layout& layout, std::size_t count) {
  Bytes planes(columns.size());
  split_into_planes(columns.data(), layout, count, planes.data());
  Bytes out(ZSTD_compressBound(planes.size()));
  const std::size_t size = ZSTD_compressCCtx(own_context(), out.data(), out.size(), planes.data(),
                                             planes.size(), ZSTD_CLEVEL_DEFAULT);
  CHECK(ZSTD_isError(size) == 0, ZSTD_getErrorName(size));
  out.resize(size);
  return out;
}

Result<Bytes> expand_values(ByteSpan compressed, const Layout& layout, std::size_t count) {
  const std::size_t size = size_of(layout);
  Bytes planes(std::min(size * count, expanded_max(compressed.size())));
  if (ZSTD_decompress(planes.data(), planes.size(), compressed.data(), compressed.size()) !=
      size * count) {
    return fail(ErrorCode::damaged, "a run's values do not expand to {} bytes", size * count);
  }
  Bytes columns(planes.size());
  join_planes(planes.data(), layout, count, columns.data());
  return columns;
}

}  // namespace freezeframe::storage
