#include "runtime/frames.h"

#include "base/codec.h"
#include "runtime/log.h"

namespace freezeframe::runtime {
namespace {

// A chunk takes no further frame once it is this long. Buffers up to twice that are kept for reuse.
constexpr std::size_t chunk_size = 64 << 10;

void empty_for_reuse(Bytes& bytes) {
  bytes.clear();
  if (bytes.capacity() > 2 * chunk_size) bytes.shrink_to_fit();
}

Result<> hand_over(ByteSpan frame, const FrameReader::Handler& handler) {
  return handler(FrameKind{frame[0]}, frame.subspan(frame_header_size));
}

}  // namespace

void FrameReader::allow_messages() { payload_size_max_ = message_size_max; }

// As much as can be told from `start`: only the header's size, until that is complete.
Result<std::size_t> FrameReader::frame_size(ByteSpan start) const {
  if (start[0] < raw(FrameKind::greeting) || start[0] > raw(FrameKind::message)) {
    return fail(ErrorCode::invalid, "byte {:#04x} does not start a freezeframe frame", start[0]);
  }
  if (start.size() < frame_header_size) return frame_header_size;
  const auto length = load<std::uint32_t>(&start[1]);
  if (length > payload_size_max_) {
    return fail(ErrorCode::invalid, "a frame claims {} bytes, and the limit is {}", length,
                payload_size_max_);
  }
  return frame_header_size + length;
}

Result<> FrameReader::complete_partial(ByteSpan& bytes, const Handler& handler) {
  while (true) {
    const std::size_t size = TRY(frame_size(partial_));
    if (partial_.size() == size) break;
    if (bytes.empty()) return {};
    const ByteSpan piece = bytes.first(std::min(size - partial_.size(), bytes.size()));
    if (const std::size_t needed = partial_.size() + piece.size(); needed > partial_.capacity()) {
      partial_.reserve(std::min(size, 4 * needed));
    }
    partial_.insert(partial_.end(), piece.begin(), piece.end());
    bytes = bytes.subspan(piece.size());
  }
  TRY(hand_over(partial_, handler));
  empty_for_reuse(partial_);
  return {};
}

Result<> FrameReader::feed(ByteSpan bytes, const Handler& handler) {
  if (!partial_.empty()) TRY(complete_partial(bytes, handler));
  while (!bytes.empty()) {
    const std::size_t size = TRY(frame_size(bytes));
    if (size > bytes.size()) {
      partial_.assign(bytes.begin(), bytes.end());
      break;
    }
    TRY(hand_over(bytes.first(size), handler));
    bytes = bytes.subspan(size);
  }
  return {};
}

Bytes& Outbox::open_chunk() {
  if (chunks_.empty()) return chunks_.emplace_back();
  if (chunks_.back().size() >= chunk_size) chunks_.emplace_back().reserve(2 * chunk_size);
  return chunks_.back();
}

template <class Encode>
bool Outbox::add_frame(FrameKind kind, const Encode& encode) {
  if (size_ >= size_max) return false;
  Bytes& chunk = open_chunk();
  const std::size_t start = chunk.size();
  chunk.resize(start + frame_header_size);
  encode(chunk);
  const std::size_t length = chunk.size() - start - frame_header_size;
  if (length > message_size_max) {
    log_event(Level::error, "message_too_large", {{"bytes", std::to_string(length)}});
    chunk.resize(start);
    return false;
  }
  chunk[start] = raw(kind);
  store(&chunk[start + 1], static_cast<std::uint32_t>(length));
  size_ += frame_header_size + length;
  return true;
}

bool Outbox::add(const Message& message) {
  return add_frame(FrameKind::message, [&](Bytes& out) { encode_message(message, out); });
}

void Outbox::add(const Greeting& greeting) {
  add_frame(FrameKind::greeting, [&](Bytes& out) { codec::Writer(out).put(greeting); });
}

void Outbox::add(const Error& refusal) {
  add_frame(FrameKind::refusal, [&](Bytes& out) { codec::Writer(out).put(refusal); });
}

void Outbox::add_raw(ByteSpan bytes) {
  Bytes& chunk = open_chunk();
  chunk.insert(chunk.end(), bytes.begin(), bytes.end());
  size_ += bytes.size();
}

void Outbox::consume(std::size_t size) {
  size_ -= size;
  sent_ += size;
  if (sent_ < chunks_.front().size()) return;
  sent_ = 0;
  if (chunks_.size() > 1) {
    chunks_.pop_front();
  } else {
    empty_for_reuse(chunks_.front());
  }
}

}  // namespace freezeframe::runtime
