#include "runtime/network/connection.h"

#include <sys/socket.h>

namespace freezeframe::runtime {
namespace {

constexpr std::size_t buffers_per_turn = 4;

// A longer queue goes on in the next turn, so that catching up one peer never delays the others.
constexpr std::size_t bytes_per_flush = 512 << 10;

}  // namespace

Connection::Connection(Endpoint& endpoint, Descriptor socket)
    : endpoint_(endpoint), socket_(std::move(socket)) {
  ++endpoint_.counts.connections;
}

Connection::~Connection() {
  endpoint_.poller.unwatch(socket_.get());
  --endpoint_.counts.connections;
}

Result<> Connection::watch(Poller::Handler ready) {
  return endpoint_.poller.watch(socket_.get(), EPOLLIN, std::move(ready));
}

Result<> Connection::receive(FrameReader& frames, const Plaintext& handler) {
  const std::span<std::uint8_t> common = endpoint_.received;
  for (std::size_t taken = 0; taken < buffers_per_turn * common.size();) {
    const std::span<std::uint8_t> buffer = tls_ ? common : frames.room(common);
    const ssize_t got = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (got < 0 && errno == EAGAIN) break;
    if (got < 0) return fail_errno("receive from", "the peer");
    if (got == 0) return fail(ErrorCode::failed, "the peer has closed");
    const ByteSpan bytes(buffer.data(), static_cast<std::size_t>(got));
    taken += bytes.size();
    endpoint_.counts.bytes_received += bytes.size();
    const std::uint64_t frames_before = frames.frames_read();
    TRY(tls_ ? tls_->open(bytes, endpoint_.decrypted, handler) : handler(bytes));
    meter_.on_read(bytes.size(), frames.frames_read() > frames_before, frames.unfinished_size(),
                   endpoint_.now);
    // A short read has emptied the socket. Asking again would cost a system call for each batch.
    if (bytes.size() < buffer.size()) break;
  }
  return {};
}

Result<> Connection::send_from(Outbox& outbox) {
  boost::container::static_vector<iovec, Outbox::Pieces::static_capacity> pieces;
  std::size_t offered = 0;
  for (const ByteSpan piece : outbox.pieces(bytes_per_flush)) {
    pieces.push_back({const_cast<std::uint8_t*>(piece.data()), piece.size()});
    offered += piece.size();
  }
  const msghdr header{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  // Most messages are one piece, and `send` costs less.
  const ssize_t sent = pieces.size() == 1
                           ? ::send(socket_.get(), pieces[0].iov_base, offered, MSG_NOSIGNAL)
                           : ::sendmsg(socket_.get(), &header, MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN) return fail_errno("send to", "the peer");
  const std::size_t size = sent < 0 ? 0 : static_cast<std::size_t>(sent);
  full_ = size < offered;
  outbox.consume(size);
  endpoint_.counts.bytes_sent += size;
  return {};
}

Result<> Connection::flush() {
  Outbox& wire = tls_ ? tls_->sealed() : outbox_;
  const std::uint64_t enough = endpoint_.counts.bytes_sent + bytes_per_flush;
  while (!full_) {
    if (tls_ && wire.empty()) TRY(tls_->seal(outbox_));
    if (wire.empty()) break;
    if (endpoint_.counts.bytes_sent >= enough) {
      full_ = true;
    } else {
      TRY(send_from(wire));
    }
  }
  if (std::exchange(watching_for_room_, full_) != full_) {
    endpoint_.poller.change(socket_.get(), full_ ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }
  return {};
}

Result<> Connection::flush_to_end() {
  TRY(flush());
  if (!tls_ || !outbox_.empty()) return {};
  tls_->finish();
  return flush();
}

}  // namespace freezeframe::runtime
