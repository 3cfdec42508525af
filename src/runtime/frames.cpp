#include "runtime/frames.h"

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

Outbox::Chunk& Outbox::open_chunk() {
  if (chunks_.empty() || chunks_.back().size >= chunk_size) chunks_.emplace_back();
  return chunks_.back();
}

template <class Payload>
bool Outbox::add_frame(FrameKind kind, const Payload& payload) {
  if (size_ >= size_max) return false;
  Chunk& chunk = open_chunk();
  const std::size_t start = chunk.bytes.size();
  const std::size_t splices = chunk.splices.size();
  chunk.bytes.resize(start + frame_header_size);
  codec::Writer writer(chunk.bytes, &chunk.splices);
  writer.put(payload);
  const std::size_t length = writer.size() - start - frame_header_size;
  if (length > message_size_max) {
    log_event(Level::error, "message_too_large", {{"bytes", std::to_string(length)}});
    chunk.bytes.resize(start);
    chunk.splices.resize(splices);
    return false;
  }
  chunk.bytes[start] = raw(kind);
  store(&chunk.bytes[start + 1], static_cast<std::uint32_t>(length));
  chunk.size += frame_header_size + length;
  size_ += frame_header_size + length;
  return true;
}

bool Outbox::add(const Message& message) { return add_frame(FrameKind::message, message); }
void Outbox::add(const Greeting& greeting) { add_frame(FrameKind::greeting, greeting); }
void Outbox::add(const Error& refusal) { add_frame(FrameKind::refusal, refusal); }

void Outbox::add_raw(ByteSpan bytes) {
  Chunk& chunk = open_chunk();
  chunk.bytes.insert(chunk.bytes.end(), bytes.begin(), bytes.end());
  chunk.size += bytes.size();
  size_ += bytes.size();
}

Outbox::Pieces Outbox::pieces(std::size_t bytes_max) const {
  Pieces pieces;
  std::size_t to_skip = sent_;
  const auto add_piece = [&](ByteSpan piece) {
    const std::size_t skipped = std::min(to_skip, piece.size());
    const std::size_t size = std::min(piece.size() - skipped, bytes_max);
    to_skip -= skipped;
    bytes_max -= size;
    if (size > 0 && pieces.size() < Pieces::capacity())
      pieces.push_back(piece.subspan(skipped, size));
  };
  const ByteSpan own = chunks_.front().bytes;
  std::size_t at = 0;
  for (const codec::Splice& splice : chunks_.front().splices) {
    add_piece(own.subspan(at, splice.at - at));
    add_piece(splice.bytes.span());
    at = splice.at;
  }
  add_piece(own.subspan(at));
  return pieces;
}

void Outbox::consume(std::size_t size) {
  size_ -= size;
  sent_ += size;
  Chunk& chunk = chunks_.front();
  if (sent_ < chunk.size) return;
  sent_ = 0;
  if (chunks_.size() > 1) return chunks_.pop_front();
  empty_for_reuse(chunk.bytes);
  chunk.splices.clear();
  chunk.size = 0;
}

}  // namespace freezeframe::runtime
