#include "bench/run/control_messages.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <zstd.h>

#include <thread>

#include "base/codec.h"

namespace freezeframe::bench {
namespace {

using Length = std::uint32_t;

// Ten seconds of lifted verdicts from a gateway with 10 million records a second.
constexpr Length note_size_max = 1 << 30;
constexpr Length compressed_bit = 1U << 31;

}  // namespace

Line::Line(Descriptor socket) : socket_(std::move(socket)) {
  const int on = 1;
  ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

Result<std::unique_ptr<Line>> Line::dial(const Address& address, Duration patience) {
  const SocketAddress target = TRY(resolve(address));
  for (const Uptime deadline = steady_now() + patience;; std::this_thread::sleep_for(100ms)) {
    Descriptor socket(::socket(target.get()->sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (socket && ::connect(socket.get(), target.get(), target.size) == 0) {
      return std::make_unique<Line>(std::move(socket));
    }
    if (steady_now() > deadline) return fail_errno("reach the benchmark at", address.text());
  }
}

Result<> Line::send(const Note& note, bool compress) {
  const std::lock_guard lock(sending_);
  outgoing_.resize(sizeof(Length));
  plain_outgoing_.clear();
  codec::Writer(compress ? plain_outgoing_ : outgoing_).put(note);
  if (compress) {
    const std::size_t room = ZSTD_compressBound(plain_outgoing_.size());
    outgoing_.resize(sizeof(Length) + room);
    const std::size_t size = ZSTD_compress(&outgoing_[sizeof(Length)], room, plain_outgoing_.data(),
                                           plain_outgoing_.size(), 1);
    if (ZSTD_isError(size) != 0) return fail(ErrorCode::failed, "{}", ZSTD_getErrorName(size));
    outgoing_.resize(sizeof(Length) + size);
  }
  store(outgoing_.data(),
        static_cast<Length>(outgoing_.size() - sizeof(Length)) | (compress ? compressed_bit : 0));
  for (ByteSpan left = outgoing_; !left.empty();) {
    const ssize_t sent = ::send(socket_.get(), left.data(), left.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) return fail_errno("write to", "the benchmark's connection");
    left = left.subspan(std::max<ssize_t>(sent, 0));
  }
  return {};
}

Result<> Line::read_fully(std::span<std::uint8_t> into) {
  while (!into.empty()) {
    const ssize_t received = ::recv(socket_.get(), into.data(), into.size(), MSG_WAITALL);
    if (received == 0) return fail(ErrorCode::unavailable, "the benchmark's connection closed");
    if (received < 0 && errno != EINTR) return fail_errno("read", "the benchmark's connection");
    into = into.subspan(std::max<ssize_t>(received, 0));
  }
  return {};
}

Result<Note> Line::receive() {
  incoming_.resize(sizeof(Length));
  TRY(read_fully(incoming_));
  const auto header = load<Length>(incoming_.data());
  const Error stranger{ErrorCode::invalid, "the peer is not a benchmark process"};
  if ((header & ~compressed_bit) > note_size_max) return fail(stranger);
  incoming_.resize(header & ~compressed_bit);
  TRY(read_fully(incoming_));
  if ((header & compressed_bit) == 0) return deserialize<Note>(incoming_);
  const std::uint64_t size = ZSTD_getFrameContentSize(incoming_.data(), incoming_.size());
  if (size > note_size_max) return fail(stranger);
  plain_incoming_.resize(size);
  if (ZSTD_decompress(plain_incoming_.data(), size, incoming_.data(), incoming_.size()) != size) {
    return fail(stranger);
  }
  return deserialize<Note>(plain_incoming_);
}

void Line::hang_up() { ::shutdown(socket_.get(), SHUT_RDWR); }

}  // namespace freezeframe::bench
