#include "wire/body_parts.h"

#include "base/codec.h"
#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

// In the length of the saved records. To 0.6.0 such a body is cut short, so it refuses it.
constexpr std::uint32_t in_sheets_bit = 1U << 31;

struct Rest {
  Bytes rejected;
  std::vector<Verdict> reasons;
  std::vector<SensorNote> notes;
  Bytes edits;
};

}  // namespace

Result<BodyParts> split_body(ByteSpan body) {
  codec::Reader in(body);
  const auto length = in.next<std::uint32_t>();
  const BodyParts parts{(length & in_sheets_bit) != 0, in.take(length & ~in_sheets_bit),
                        in.take(in.left())};
  if (!in.ok()) return fail(ErrorCode::invalid, "its body is cut short");
  return parts;
}

SharedBytes join_body(const BodyParts& parts) {
  Bytes body;
  body.reserve(sizeof(std::uint32_t) + parts.saved.size() + parts.rest.size());
  codec::Writer(body).put(static_cast<std::uint32_t>(parts.saved.size()) |
                          (parts.in_sheets ? in_sheets_bit : 0));
  body.insert(body.end(), parts.saved.begin(), parts.saved.end());
  body.insert(body.end(), parts.rest.begin(), parts.rest.end());
  return SharedBytes(std::move(body));
}

SharedBytes close_body(Bytes body, ByteSpan rest) {
  store(body.data(), static_cast<std::uint32_t>(body.size() - body_head_size) | in_sheets_bit);
  body.insert(body.end(), rest.begin(), rest.end());
  return SharedBytes(std::move(body));
}

Bytes encode_rest(const BatchContent& content) {
  Bytes bytes;
  if (content.rejected.empty() && content.notes.empty() && content.edits.empty()) return bytes;
  codec::Writer(bytes).put(
      Rest{encoded(content.rejected), content.reasons, content.notes, content.edits});
  return bytes;
}

Result<> decode_rest(ByteSpan rest, BatchContent& content) {
  codec::Reader in(rest);
  Rest decoded = rest.empty() ? Rest() : in.next<Rest>();
  content.rejected.clear();
  if (!rest.empty()) TRY(decode_records(decoded.rejected, content.rejected));
  if (!in.ok() || !in.at_end() || decoded.reasons.size() != content.rejected.size()) {
    return fail(ErrorCode::invalid, "the part after the saved records is malformed");
  }
  content.reasons = std::move(decoded.reasons);
  content.notes = std::move(decoded.notes);
  content.edits = std::move(decoded.edits);
  return {};
}

}  // namespace freezeframe
