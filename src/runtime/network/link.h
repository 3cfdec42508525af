// Our way to one node: a connection that is dialled whenever there is something to send.
#pragma once

#include "runtime/network/connection.h"
#include "runtime/network/dialler.h"

namespace freezeframe::runtime {

class Link {
 public:
  Link(Endpoint& endpoint, NodeId node);

  // Returns whether this is the first message since the last flush.
  bool queue(const Message& message);
  void flush();
  void drop_if_revoked();

  // Dials with nothing to send. False if there is a connection already.
  bool dial_ahead();

  // Null until the node has greeted.
  const Descriptor* socket() const { return greeted_ ? &connection_->socket() : nullptr; }
  const InflowMeter* meter() const { return greeted_ ? &connection_->meter() : nullptr; }
  bool has_unsent() const { return greeted_ ? connection_->unsent() > 0 : !waiting_.empty(); }

  std::optional<int> process() const { return process_; }

 private:
  void on_dialled(Result<Descriptor> socket);
  void on_ready(std::uint32_t events);
  Result<> on_frame(FrameKind kind, ByteSpan payload);
  Result<> on_greeting(ByteSpan payload);
  Error note_refusal(const Error& cause);
  void check_peer_is_there();
  bool has_moved() const;
  void drop(const Error& cause);

  Endpoint& endpoint_;
  NodeId node_;
  Dialler dialler_;
  std::unique_ptr<Connection> connection_;
  std::string address_;  // Of that connection, as the cluster file had it.
  FrameReader frames_;
  bool greeted_ = false;
  Identity identity_;  // Under TLS, once it has greeted.
  Outbox waiting_;     // Until the node has said who it is.
  bool flush_due_ = false;
  bool was_used_ = false;
  bool reported_down_ = false;
  std::optional<int> process_;
  Uptime connected_;
  Uptime unanswered_since_ = never;  // The first send since the node's machine last gave a sign.
  Uptime next_check_ = long_ago;
};

}  // namespace freezeframe::runtime
