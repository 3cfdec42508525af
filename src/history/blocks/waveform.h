// The way to store a long column of a device's counts, as FLAC stores sound: each is predicted from
// the four before it, and what is left is written in a Rice code. docs/stored-formats.md has the
// bytes.
#pragma once

#include "history/blocks/column_packer.h"

namespace freezeframe::storage {

// The first byte of such a column. No packed column starts with it, since a line has no shift.
constexpr std::uint8_t waveform_mark = 4;

// Holds working memory, so reuse one.
class WaveformCodec {
 public:
  // The column for these values of a field that `is_counts`. It is
  // valid until the next call, and empty if they are too few.
  ByteSpan encode(Strided values, std::size_t count);

  // Passes over a column, and decodes as many of its first values as fit `into`. Safe on any bytes;
  // afterwards `in` says whether they were enough.
  void decode(codec::Reader& in, std::span<std::uint32_t> into);

 private:
  std::vector<std::int32_t> levels_;
  std::vector<std::uint32_t> residuals_;
  Bytes bytes_;
};

}  // namespace freezeframe::storage
