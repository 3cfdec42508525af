#include "wire/picture_part.h"

#include <zstd.h>

#include "base/check.h"
#include "base/fail.h"
#include "base/thread_context.h"
#include "wire/records_encoding.h"

// The table is taken as rows of one record's values, and its columns are laid end to end for zstd.
// Neighbouring sensors differ in the low bytes of a reading, and hardly at all in the high ones.

namespace freezeframe {
namespace {

// Compressing a larger part would hold up its node's batches for over a millisecond.
constexpr std::size_t plain_bytes_min = 1 << 10;
constexpr std::size_t plain_bytes_max = 256 << 10;

// The bytes that make no whole row come first, and stay.
void transpose(ByteSpan from, std::size_t rows, std::size_t columns, Bytes& to) {
  to.resize(from.size());
  const std::size_t odd = from.size() - rows * columns;
  std::ranges::copy(from.first(odd), to.begin());
  const std::uint8_t* __restrict in = from.data() + odd;
  std::uint8_t* __restrict out = to.data() + odd;
  for (std::size_t row = 0; row < rows; ++row) {
    for (std::size_t column = 0; column < columns; ++column)
      out[column * rows + row] = in[row * columns + column];
  }
}

}  // namespace

void compress(PictureAnswer& part) {
  const ByteSpan plain = part.records.span();
  thread_local Records records;
  if (part.row_bytes != 0 || plain.size() < plain_bytes_min || plain.size() > plain_bytes_max ||
      !decode_records(plain, records) || records.values.empty()) {
    return;
  }
  const std::size_t row_bytes =
      records.layouts.size() == 1 ? size_of(records.layouts[0]) : sizeof(float);
  thread_local Bytes columns;
  transpose(plain, plain.size() / row_bytes, row_bytes, columns);
  Bytes small(plain.size() * 15 / 16);
  const std::size_t size =
      ZSTD_compressCCtx(context_of_this_thread<ZSTD_createCCtx, ZSTD_freeCCtx>(), small.data(),
                        small.size(), columns.data(), columns.size(), 1);
  if (ZSTD_isError(size) != 0) return;
  small.resize(size);
  part = {SharedBytes(std::move(small)), static_cast<std::uint32_t>(row_bytes)};
}

Result<> decode_part(const PictureAnswer& part, Records& records) {
  const ByteSpan sent = part.records.span();
  if (part.row_bytes == 0) return decode_records(sent, records);
  thread_local Bytes columns(plain_bytes_max);
  const std::size_t size =
      ZSTD_decompressDCtx(context_of_this_thread<ZSTD_createDCtx, ZSTD_freeDCtx>(), columns.data(),
                          columns.size(), sent.data(), sent.size());
  if (ZSTD_isError(size) != 0 || part.row_bytes > size)
    return fail(ErrorCode::invalid, "a compressed table of {} bytes is malformed", sent.size());
  thread_local Bytes plain;
  transpose(ByteSpan(columns).first(size), part.row_bytes, size / part.row_bytes, plain);
  return decode_records(plain, records);
}

}  // namespace freezeframe
