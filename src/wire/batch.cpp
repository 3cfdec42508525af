#include "wire/batch.h"

#include <array>

#include "base/check.h"
#include "wire/batch_view.h"
#include "wire/body_parts.h"
#include "wire/records_encoding.h"
#include "wire/sheet_writer.h"

namespace freezeframe {
namespace {

std::uint64_t checksum_of(const Batch& batch) {
  std::array<std::uint8_t, 40> head{};
  store(head.data(), batch.stream);
  store(&head[8], batch.number);
  store(&head[16], batch.seal);
  store(&head[24], batch.least);
  store(&head[32], batch.greatest);
  return checksum(head, checksum(batch.body.span()) + (batch.side ? 1 : 0));
}

}  // namespace

void BatchContent::clear() {
  saved.clear();
  rejected.clear();
  reasons.clear();
  notes.clear();
  edits.clear();
}

Body encode_body(SheetWriter& saved, const BatchContent& rest) {
  const auto [sheets, least, greatest] = saved.finish();
  const Bytes after = encode_rest(rest);
  if (!sheets.empty()) return {join_body({true, sheets, after}), least, greatest};
  // An empty table, which every release reads.
  return after.empty() ? Body() : Body{join_body({false, encoded(Records()), after})};
}

Body encode_body(const BatchContent& content, std::vector<std::uint32_t>* order) {
  thread_local SheetWriter writer;
  const std::span<const std::uint32_t> rows = writer.add(content.saved);
  if (order != nullptr) order->assign(rows.begin(), rows.end());
  return encode_body(writer, content);
}

Batch make_batch(StreamId stream, std::uint64_t number, Instant seal, Body body, bool side) {
  Batch batch{stream, number, seal, body.least, body.greatest, 0, std::move(body.bytes), side};
  batch.checksum = checksum_of(batch);
  return batch;
}

Batch encode_batch(StreamId stream, std::uint64_t number, Instant seal, const BatchContent& content,
                   bool side) {
  return make_batch(stream, number, seal, encode_body(content), side);
}

bool checksum_matches(const Batch& batch) { return batch.checksum == checksum_of(batch); }

Result<> decode_body(const SharedBytes& body, BatchContent& content) {
  TRY(BatchView::of_body(body)).get_content(content);
  return {};
}

Result<> decode_batch(const Batch& batch, BatchContent& content) {
  TRY(BatchView::of(batch))->get_content(content);
  return {};
}

}  // namespace freezeframe
