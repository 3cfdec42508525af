// Any bytes, as a table of records or as a batch's body, either fail to decode or round-trip.
#include "wire/batch.h"

#include "base/check.h"
#include "history/digest.h"
#include "support/table_bodies.h"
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

void check_streak(const BatchView& view, const Streak& streak) {
  for (std::uint32_t i = 0; i < streak.count; ++i) {
    CHECK(i == 0 || streak.seqs[i] > streak.seqs[i - 1], "a streak's seqs rise");
    CHECK(streak.count_through(streak.stamp(i)) == i + 1, "a streak's stamps rise");
  }
  CHECK(view.find(streak[streak.count / 2].key).has_value(), "a saved key is found");
}

void try_as_body(ByteSpan bytes) {
  const Result<BatchView> view = BatchView::of_body(SharedBytes(bytes));
  if (!view || view->saved() > round_trip_records_max) return;
  view->for_each_streak({}, [&](const Streak& streak) { check_streak(*view, streak); });
  BatchContent content;
  view->get_content(content);
  CHECK(content.reasons.size() == content.rejected.size(), "each rejection has a reason");
  const auto digest = [](const auto& records) {
    return storage::digest_of(records, Instant::min(), Instant::max());
  };
  for (const Body& body : {encode_body(content), with_a_table(encode_body(content))}) {
    CHECK(decode_batch(make_batch({}, 1, {}, body), content), "an encoded batch decodes");
    CHECK(digest(content.saved) == digest(*view), "each form has the same records");
  }
}

// Few random bytes are a sheet, so these are also taken as changes to a sound one.
void try_as_changes(ByteSpan bytes) {
  static const Body sound = [] {
    const Layout layout{field_of(ChannelType::boolean)};
    const Bytes values{1};
    BatchContent content;
    for (std::uint32_t nth = 0; nth < 12; ++nth) {
      const Duration at{nth * 1000 / 3 + nth / 10 * 900};
      content.saved.push_back(
          {{SensorId{nth / 4}, 0, nth}, {Instant{at}}, SensorTime{at}, 0, &layout, values});
    }
    return encode_body(content);
  }();
  Bytes body(sound.bytes.span().begin(), sound.bytes.span().end());
  for (std::size_t i = 1; i < bytes.size(); i += 2) body[bytes[i - 1] % body.size()] = bytes[i];
  try_as_body(body);
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try_as_table({data, size});
  try_as_body({data, size});
  try_as_changes({data, size});
  return 0;
}
