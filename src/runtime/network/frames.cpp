#include "runtime/network/frames.h"

#include <cstdlib>

#include "base/check.h"
#include "runtime/monitoring/log.h"

namespace freezeframe::runtime {
namespace {

// A chunk takes no further frame once it is this long. Buffers up to twice that are kept for reuse.
constexpr std::size_t chunk_size = 64 << 10;

void empty_for_reuse(Bytes& bytes) {
  bytes.clear();
  if (bytes.capacity() > 2 * chunk_size) bytes.shrink_to_fit();
}

// From this length on, a copy costs more than finding memory for the frame before it has come.
constexpr std::size_t long_frame_size = 16 << 10;

// No more than this is set aside for a frame whose length is not yet known.
constexpr std::size_t guessed_size_max = 256 << 10;

// Past a frame's end, so that a read which stops there shows that the socket is empty.
constexpr std::size_t margin_size = 512;

// A frame keeps the memory that it came in only if it fills one part in this many.
constexpr std::size_t memory_per_byte_max = 4;

}  // namespace

// It is not cleared first, and can give its end back with no copy.
// NOLINTBEGIN(*-no-malloc,*-owning-memory)
class FrameReader::Memory {
 public:
  explicit Memory(std::size_t size) { resize(size); }
  Memory(const Memory&) = delete;
  Memory& operator=(const Memory&) = delete;
  ~Memory() { std::free(bytes_); }

  std::uint8_t* get() const { return bytes_; }

  // The bytes may move.
  void resize(std::size_t size) {
    bytes_ = static_cast<std::uint8_t*>(std::realloc(bytes_, size));
    CHECK(bytes_ != nullptr, "there is no memory for a frame");
  }

 private:
  std::uint8_t* bytes_ = nullptr;
};
// NOLINTEND(*-no-malloc,*-owning-memory)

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

std::size_t FrameReader::unfinished_size() const {
  return size_ == 0 ? 0 : frame_size({partial_->get(), size_}).value_or(0);
}

std::span<std::uint8_t> FrameReader::room(std::span<std::uint8_t> common) {
  // One more call costs less than to move the start of a frame that has outgrown the guess.
  if (capacity_ == 0 && recent_size_ > guessed_size_max)
    return common.first(std::min(common.size(), margin_size));
  if (capacity_ == 0 && recent_size_ >= long_frame_size)
    grow_to(std::min(recent_size_ + recent_size_ / 2, guessed_size_max));
  if (capacity_ < long_frame_size || size_ == capacity_) return common;
  return {partial_->get() + size_, capacity_ - size_};
}

void FrameReader::grow_to(std::size_t capacity) {
  auto larger = std::make_shared<Memory>(capacity);
  if (size_ > 0) std::copy_n(partial_->get(), size_, larger->get());
  partial_ = std::move(larger);
  capacity_ = capacity;
}

Result<> FrameReader::hand_over(ByteSpan frame, const Handler& handler) {
  ++frames_read_;
  recent_size_ = std::max(frame.size(), recent_size_ - recent_size_ / 8);
  return handler(FrameKind{frame[0]}, frame.subspan(frame_header_size));
}

void FrameReader::add_piece(ByteSpan piece, std::size_t frame_size) {
  const std::size_t needed = size_ + piece.size();
  if (needed > capacity_) {
    grow_to(
        std::min(frame_size + margin_size, memory_per_byte_max * std::max(needed, recent_size_)));
  }
  std::uint8_t* const end = partial_->get() + size_;
  if (piece.data() != end) std::ranges::copy(piece, end);
  size_ = needed;
}

Result<> FrameReader::gather(ByteSpan& bytes, const Handler& handler) {
  while (true) {
    const std::size_t size =
        size_ == 0 ? frame_header_size : TRY(frame_size({partial_->get(), size_}));
    if (size_ == size) break;
    if (bytes.empty()) return {};
    const ByteSpan piece = bytes.first(std::min(size - size_, bytes.size()));
    add_piece(piece, size);
    bytes = bytes.subspan(piece.size());
  }
  // A batch may keep it for seconds. But the rest of `bytes` may lie in its end.
  if (bytes.empty() && capacity_ >= long_frame_size && size_ >= capacity_ / memory_per_byte_max)
    partial_->resize(capacity_ = size_);
  const SharedBytes frame(partial_, {partial_->get(), size_});
  if (size_ >= capacity_ / memory_per_byte_max) gathered_ = frame;
  partial_.reset();
  size_ = capacity_ = 0;
  Result<> handled = hand_over(frame.span(), handler);
  gathered_ = {};
  return handled;
}

Result<> FrameReader::feed(ByteSpan bytes, const Handler& handler) {
  const auto kept_alive = partial_;  // `bytes` may lie in it, and go on past its frame.
  if (capacity_ > 0) TRY(gather(bytes, handler));
  while (!bytes.empty()) {
    const std::size_t size = TRY(frame_size(bytes));
    if (size > bytes.size()) {
      add_piece(bytes, size);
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
