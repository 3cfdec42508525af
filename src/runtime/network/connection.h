// One connected socket, with TLS or without: bytes in, and an outbox out.
#pragma once

#include "runtime/network/endpoint.h"
#include "runtime/network/inflow_meter.h"

namespace freezeframe::runtime {

class Connection {
 public:
  using Plaintext = TlsSession::Plaintext;

  Connection(Endpoint& endpoint, Descriptor socket);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  // Calls `ready` whenever there is something to receive, or room for a flush that fell short.
  Result<> watch(Poller::Handler ready);

  // Before any bytes have been sent or received.
  void secure(std::unique_ptr<TlsSession> tls) { tls_ = std::move(tls); }
  const TlsSession* tls() const { return tls_.get(); }

  // Hands on what has arrived, up to a share that leaves other connections their turn. The
  // handler is to feed `frames`, which says where the bytes are best put.
  Result<> receive(FrameReader& frames, const Plaintext& handler);

  // Sends as much of the outbox as the socket takes. It costs nothing while the socket is full.
  Result<> flush();

  // The same, for a connection's last words. Under TLS the peer is then told that they are whole.
  Result<> flush_to_end();

  void note_writable() { full_ = false; }

  Outbox& outbox() { return outbox_; }
  std::size_t unsent() const { return outbox_.size() + (tls_ ? tls_->sealed().size() : 0); }
  const Descriptor& socket() const { return socket_; }
  const InflowMeter& meter() const { return meter_; }

 private:
  Result<> send_from(Outbox& outbox);

  Endpoint& endpoint_;
  Descriptor socket_;
  std::unique_ptr<TlsSession> tls_;
  Outbox outbox_;
  InflowMeter meter_;
  bool full_ = false;
  bool watching_for_room_ = false;
};

}  // namespace freezeframe::runtime
