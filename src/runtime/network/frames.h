// What travels on a connection: frames of one byte of kind, a u32 length and a payload. The dialler
// sends a greeting, and waits for a greeting or a refusal before it sends messages.
#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>
#include <functional>
#include <optional>

#include "base/codec.h"
#include "wire/message.h"

namespace freezeframe::runtime {

// None is the first byte of an HTTP request or a TLS handshake, so one port can serve all three.
enum class FrameKind : std::uint8_t { greeting = 0xF1, refusal = 0xF2, message = 0xF3 };

constexpr std::size_t frame_header_size = 5;
constexpr std::size_t greeting_size_max = 1024;

// Like any struct on the wire, it may gain fields at the end.
struct Greeting {
  std::uint16_t version = 0;
  std::string cluster;
  std::optional<NodeId> from;  // Empty from a client.
  std::optional<NodeId> to;
  std::int32_t process = 0;
  std::uint64_t secret = 0;  // From a client to a node (D10).
};

// Cuts a stream of bytes into frames. One that is long, or arrives in pieces, is gathered in memory
// of its own, which a batch can then keep. That memory is in proportion to the bytes that have
// really arrived, of this frame or of a recent one, whatever length the frame claims.
class FrameReader {
 public:
  using Handler = std::function<Result<>(FrameKind, ByteSpan payload)>;

  // Where to receive the next bytes, so that a long frame need not be copied:
  // `common`, or the frame's own memory.
  std::span<std::uint8_t> room(std::span<std::uint8_t> common);

  // Stops at the first error, the handler's included. The stream is then of no further use.
  Result<> feed(ByteSpan bytes, const Handler& handler);

  // Until this is called, no frame may be larger than a greeting.
  void allow_messages();

  // For the handler: its frame, if that was gathered.
  const SharedBytes* gathered() const { return gathered_.empty() ? nullptr : &gathered_; }

  std::size_t memory() const { return capacity_; }

  std::uint64_t frames_read() const { return frames_read_; }

  // Of the frame that has come only in part, as far as its bytes tell. Zero if there is none.
  std::size_t unfinished_size() const;

 private:
  class Memory;

  Result<std::size_t> frame_size(ByteSpan start) const;
  Result<> gather(ByteSpan& bytes, const Handler& handler);
  void grow_to(std::size_t capacity);
  void add_piece(ByteSpan piece, std::size_t frame_size);
  Result<> hand_over(ByteSpan frame, const Handler& handler);

  std::size_t payload_size_max_ = greeting_size_max;
  std::shared_ptr<Memory> partial_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
  SharedBytes gathered_;
  std::uint64_t frames_read_ = 0;
  std::size_t recent_size_ = 0;  // Of the longest frame, fading with each one since.
};

// Bytes waiting to be sent. They lie in chunks, so that a long queue is never moved.
class Outbox {
 public:
  // At Tidewater's load, well over a second of one stream. Past it, messages are dropped.
  static constexpr std::size_t size_max = 16 << 20;

  // False if the message was dropped.
  bool add(const Message& message);
  void add(const Greeting& greeting);
  void add(const Error& refusal);
  void add_raw(ByteSpan bytes);

  bool empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }

  // The oldest bytes, in order, and no more than `bytes_max` of them. Not to be called when empty.
  using Pieces = boost::container::static_vector<ByteSpan, 32>;
  Pieces pieces(std::size_t bytes_max) const;
  ByteSpan front() const { return pieces(size_).front(); }

  // Drops some of those.
  void consume(std::size_t size);

 private:
  // A batch goes to three replicas, so its body is referred to and not copied.
  struct Chunk {
    Bytes bytes;
    std::vector<codec::Splice> splices;
    std::size_t size = 0;  // Of both.
  };

  template <class Payload>
  bool add_frame(FrameKind kind, const Payload& payload);
  Chunk& open_chunk();

  std::deque<Chunk> chunks_;
  std::size_t sent_ = 0;  // Of the first chunk.
  std::size_t size_ = 0;
};

}  // namespace freezeframe::runtime
