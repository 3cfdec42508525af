#include "wire/batch.h"

#include <array>

#include "base/codec.h"
#include "base/vectorised.h"
#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

// All of a body but the saved records. Most batches have none of it, and leave it out.
struct Remainder {
  Bytes rejected;
  std::vector<Verdict> reasons;
  std::vector<SensorNote> notes;
  Bytes edits;
};

VECTORISED std::pair<Instant, Instant> span_of(const std::vector<Instant>& stamps) {
  auto least = end_of_time.time_since_epoch().count();
  auto greatest = beginning_of_time.time_since_epoch().count();
  for (const Instant& stamp : stamps) {  // A copy of each would keep it from being vectorised.
    least = std::min(least, stamp.time_since_epoch().count());
    greatest = std::max(greatest, stamp.time_since_epoch().count());
  }
  return {Instant{Duration{least}}, Instant{Duration{greatest}}};
}

std::uint64_t checksum_of(const Batch& batch) {
  std::array<std::uint8_t, 40> head{};
  store(head.data(), batch.stream);
  store(&head[8], batch.number);
  store(&head[16], batch.seal);
  store(&head[24], batch.least);
  store(&head[32], batch.greatest);
  return checksum(head, checksum(batch.body.span()) + (batch.side ? 1 : 0));
}

Bytes encode_body(const BatchContent& content) {
  Bytes body;
  body.reserve(content.saved.values.size() + 4 * content.saved.size() + 128);
  body.resize(sizeof(std::uint32_t));
  encode_records(content.saved, body);
  store(body.data(), static_cast<std::uint32_t>(body.size() - sizeof(std::uint32_t)));
  if (!content.rejected.empty() || !content.notes.empty() || !content.edits.empty()) {
    Remainder remainder{{}, content.reasons, content.notes, content.edits};
    encode_records(content.rejected, remainder.rejected);
    codec::Writer(body).put(remainder);
  }
  return body;
}

Result<> decode_body(ByteSpan body, BatchContent& content) {
  codec::Reader in(body);
  TRY(decode_records(in.take(in.next<std::uint32_t>()), content.saved));
  const bool has_remainder = !in.at_end();
  Remainder remainder = has_remainder ? in.next<Remainder>() : Remainder();
  content.rejected.clear();
  if (has_remainder) TRY(decode_records(remainder.rejected, content.rejected));
  if (!in.ok() || !in.at_end() || remainder.reasons.size() != content.rejected.size()) {
    return fail(ErrorCode::invalid, "the part after the saved records is malformed");
  }
  content.reasons = std::move(remainder.reasons);
  content.notes = std::move(remainder.notes);
  content.edits = std::move(remainder.edits);
  return {};
}

}  // namespace

void BatchContent::clear() {
  saved.clear();
  rejected.clear();
  reasons.clear();
  notes.clear();
  edits.clear();
}

Batch encode_batch(StreamId stream, std::uint64_t number, Instant seal, const BatchContent& content,
                   bool side) {
  Batch batch{.stream = stream, .number = number, .seal = seal, .side = side};
  std::tie(batch.least, batch.greatest) = span_of(content.saved.stamp);
  if (!content.empty()) batch.body = SharedBytes(encode_body(content));
  batch.checksum = checksum_of(batch);
  return batch;
}

bool checksum_matches(const Batch& batch) { return batch.checksum == checksum_of(batch); }

Result<> decode_batch(const Batch& batch, BatchContent& content) {
  if (batch.body.empty()) {
    content.clear();
  } else if (const Result<> decoded = decode_body(batch.body.span(), content); !decoded) {
    return fail(ErrorCode::invalid, "batch {} of stream {}: {}", batch.number, raw(batch.stream),
                decoded.error().message);
  }
  if (span_of(content.saved.stamp) != std::pair(batch.least, batch.greatest)) {
    return fail(ErrorCode::invalid, "batch {} of stream {} misstates the span of its stamps",
                batch.number, raw(batch.stream));
  }
  if (batch.side && !content.is_only_rejections()) {
    return fail(ErrorCode::invalid, "batch {} of side stream {} has more than rejected records",
                batch.number, raw(batch.stream));
  }
  return {};
}

}  // namespace freezeframe
