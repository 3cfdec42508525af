// Any bytes, as a table of records or as a batch's body, either fail to decode or round-trip.
#include "wire/batch.h"

#include "base/check.h"
#include "wire/picture_part.h"
#include "wire/records_encoding.h"

using namespace freezeframe;

namespace {

// A few bytes can stand for millions of equal records, which only slows the search.
constexpr std::size_t round_trip_records_max = 10'000;

void try_as_table(ByteSpan bytes) {
  Records records;
  if (!decode_records(bytes, records) || records.size() > round_trip_records_max) return;
  for (std::size_t row = 0; row < records.size(); ++row) {
    CHECK(records[row].values.size() == size_of(*records[row].layout), "values fit their layout");
  }
  Bytes first;
  encode_records(records, first);
  CHECK(decode_records(first, records), "an encoded table decodes");
  Bytes second;
  encode_records(records, second);
  CHECK(first == second, "the encoding is canonical");
  PictureAnswer part{SharedBytes(std::move(second))};
  compress(part);
  CHECK(decode_part(part, records) && encoded(records) == first, "a compressed part is the same");
}

void try_as_body(ByteSpan bytes) {
  BatchContent content;
  if (!decode_batch({.body = SharedBytes(bytes)}, content)) return;
  CHECK(content.reasons.size() == content.rejected.size(), "each rejection has a reason");
  CHECK(decode_batch(encode_batch({}, 1, {}, content), content), "an encoded batch decodes");
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try_as_table({data, size});
  try_as_body({data, size});
  return 0;
}
