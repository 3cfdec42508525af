// One accepted connection: from a node, a client, an HTTP client or a stranger.
#pragma once

#include "runtime/network/connection.h"

namespace freezeframe::runtime {

class Visitor {
 public:
  // Given all that an HTTP client has sent, returns the whole response once there is one.
  using AnswerHttp = std::function<std::optional<std::string>(std::string_view request)>;

  // Asked as it greets as a client. It is told the error, and closed.
  using Admit = std::function<Result<>(const Visitor&)>;

  // `peer` is who it is, unless it turns out to be a node.
  Visitor(Endpoint& endpoint, Descriptor socket, const SocketAddress& address, Peer peer,
          const AnswerHttp& answer_http, const Admit& admit);

  Connection& connection() { return connection_; }

  // Each returns false once the connection should be closed.
  bool on_ready(std::uint32_t events);
  bool flush();

  // Returns whether this is the first message since the last flush.
  bool queue(const Message& message);

  bool greeted() const { return stage_ == Stage::messages; }
  Peer peer() const { return peer_; }
  const Identity& identity() const { return identity_; }  // Nameless until TLS has shown one.
  Uptime arrived() const { return arrived_; }
  const SocketAddress& address() const { return address_; }

  // For frames that are half received or not yet sent.
  std::size_t memory() const { return frames_.memory() + connection_.unsent(); }

 private:
  enum class Stage { silent, opening, greeting, messages, http, answered };

  Result<> receive();
  Result<> choose_protocol();
  Result<> on_bytes(ByteSpan bytes);
  Result<> on_http(ByteSpan bytes);
  Result<> on_frame(FrameKind kind, ByteSpan payload);
  Result<> on_greeting(ByteSpan payload);
  void refuse(const Error& cause);

  Endpoint& endpoint_;
  Connection connection_;
  SocketAddress address_;
  Peer peer_;
  const AnswerHttp& answer_http_;
  const Admit& admit_;
  Uptime arrived_;
  Stage stage_ = Stage::silent;
  Identity identity_{Role::node};  // Without TLS nobody is told from anybody.
  WriterId writer_{};
  FrameReader frames_;
  std::string request_;
  bool flush_due_ = false;
};

}  // namespace freezeframe::runtime
