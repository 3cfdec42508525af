#include "history/planes.h"

#include <zstd.h>

#include <memory>

#include "base/check.h"
#include "base/fail.h"
#include "history/column.h"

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

}  // namespace

Bytes compress_values(const Records& records, std::span<const std::uint32_t> rows) {
  const Layout& layout = records.layouts[records.layout[rows[0]]];
  const std::size_t count = rows.size();
  Bytes planes(size_of(layout) * count);
  std::size_t at = 0;
  for (const Field& field : layout) {
    std::uint8_t* to = planes.data() + at * count;
    const auto value_of = [&](std::size_t i) { return records.values_of(rows[i]).subspan(at); };
    if (is_bytes(field.type)) {
      for (std::size_t i = 0; i < count; ++i) {
        std::ranges::copy(value_of(i).first(field.size), to + i * field.size);
      }
    }
    with_bits_of(field, [&]<class Bits>(Bits previous) {
      for (std::size_t i = 0; i < count; ++i) {
        const Bits value = load<Bits>(value_of(i).data());
        const Bits change = value - std::exchange(previous, value);
        for (std::size_t byte = 0; byte < sizeof change; ++byte) {
          to[byte * count + i] = change >> 8 * byte;
        }
      }
    });
    at += field.size;
  }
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
  Bytes values(planes.size());
  std::size_t at = 0;
  for (const Field& field : layout) {
    const std::uint8_t* from = planes.data() + at * count;
    std::uint8_t* to = values.data() + at;
    if (is_bytes(field.type)) {
      for (std::size_t i = 0; i < count; ++i) {
        std::copy_n(from + i * field.size, field.size, to + i * size);
      }
    }
    with_bits_of(field, [&]<class Bits>(Bits value) {
      for (std::size_t i = 0; i < count; ++i) {
        for (std::size_t byte = 0; byte < sizeof value; ++byte) {
          value += static_cast<Bits>(Bits{from[byte * count + i]} << 8 * byte);
        }
        store(to + i * size, value);
      }
    });
    at += field.size;
  }
  return values;
}

}  // namespace freezeframe::storage
