#include "runtime/network/link.h"

#include "base/codec.h"
#include "runtime/monitoring/log.h"
#include "runtime/network/socket.h"
#include "runtime/timing.h"

namespace freezeframe::runtime {

Link::Link(Endpoint& endpoint, NodeId node)
    : endpoint_(endpoint), node_(node), dialler_(endpoint, node, [this](Result<Descriptor> socket) {
        on_dialled(std::move(socket));
      }) {}

bool Link::queue(const Message& message) {
  if (std::holds_alternative<GroupMessage>(message.body)) dialler_.hurry();
  was_used_ = true;
  Outbox& outbox = greeted_ ? connection_->outbox() : waiting_;
  ++(outbox.add(message) ? endpoint_.counts.messages_sent : endpoint_.counts.messages_dropped);
  return !std::exchange(flush_due_, true);
}

void Link::flush() {
  flush_due_ = false;
  if (!connection_) return dialler_.start();
  if (!greeted_ && endpoint_.now - connected_ > timing::greeting_patience) {
    return drop({ErrorCode::failed, "it accepts connections but does not answer"});
  }
  check_peer_is_there();
  if (const Result<> sent = connection_->flush(); !sent) drop(sent.error());
}

bool Link::dial_ahead() {
  if (!connection_) dialler_.start();
  return !connection_;
}

void Link::drop_if_revoked() {
  if (!greeted_) return;
  const Result<> allowed = endpoint_.check_not_revoked(identity_);
  if (!allowed) drop(note_refusal(allowed.error()));
}

// After a cut or a power loss, TCP backs off for up to minutes. So once the node's machine stops
// acknowledging, we dial it beside the old connection, and use whichever works first.
void Link::check_peer_is_there() {
  const Uptime now = endpoint_.now;
  unanswered_since_ = std::min(unanswered_since_, now);
  if (now - unanswered_since_ < timing::ack_patience || now < next_check_) return;
  next_check_ = now + timing::check_acks_every;
  // The machine of a node that hangs goes on acknowledging, even once the node has been moved.
  if (!endpoint_.self || is_collector(*endpoint_.self)) endpoint_.refresh_cluster();
  if (has_moved()) return dialler_.start();
  const Delivery delivery = delivery_on(connection_->socket());
  if (!delivery.awaiting_ack || now - delivery.since_last_ack > unanswered_since_) {
    unanswered_since_ = now;
    dialler_.cancel();
  } else if (now - unanswered_since_ > timing::ack_patience + 2 * delivery.round_trip) {
    dialler_.start();
  }
}

bool Link::has_moved() const {
  const NodeEntry* entry = endpoint_.cluster().find(node_);
  return entry != nullptr && entry->address.text() != address_;
}

void Link::on_dialled(Result<Descriptor> socket) {
  if (connection_ && has_moved()) {
    if (!socket) return;  // It may not have been restarted yet.
    drop({ErrorCode::failed, "it has another address now"});
  }
  if (!socket) return drop(socket.error());
  if (connection_) {
    // A machine that was frozen wakes up to both. The old one has messages in it, so it is better.
    const Delivery delivery = delivery_on(connection_->socket());
    if (!delivery.awaiting_ack || delivery.since_last_ack < timing::ack_patience) return;
    drop({ErrorCode::failed, "the connection has stalled"});
  }
  connection_ = std::make_unique<Connection>(endpoint_, std::move(*socket));
  connected_ = endpoint_.now;
  address_ = dialler_.address();
  unanswered_since_ = endpoint_.now;
  if (endpoint_.tls) connection_->secure(endpoint_.tls->dial());
  connection_->outbox().add(endpoint_.greeting_to(node_));
  Result<> begun = connection_->watch([this](std::uint32_t events) { on_ready(events); });
  if (begun) begun = connection_->flush();
  if (!begun) drop(begun.error());
}

void Link::on_ready(std::uint32_t events) {
  const bool was_greeted = greeted_;
  const bool writable = (events & EPOLLOUT) != 0;
  if (writable) connection_->note_writable();
  Result<> result;
  if (events != EPOLLOUT) {
    unanswered_since_ = never;
    result = connection_->receive(frames_, [this](ByteSpan bytes) -> Result<> {
      return frames_.feed(
          bytes, [this](FrameKind kind, ByteSpan payload) { return on_frame(kind, payload); });
    });
  }
  if (result && (writable || !was_greeted)) result = connection_->flush();
  if (result) return;
  if (!was_greeted) dialler_.distrust_address();
  const bool only_cut_off = result.error().code == ErrorCode::failed;
  drop(was_greeted || only_cut_off ? result.error() : note_refusal(result.error()));
}

Result<> Link::on_frame(FrameKind kind, ByteSpan payload) {
  if (kind == FrameKind::refusal) {
    const Error refusal = TRY(deserialize<Error>(payload));
    if (!greeted_) return fail(refusal);
    note_refusal(refusal);
    return {};
  }
  if (greeted_ == (kind == FrameKind::greeting)) {
    return fail(ErrorCode::invalid, "a connection must begin with one greeting");
  }
  if (!greeted_) return on_greeting(payload);
  std::optional<Message> message = endpoint_.read_message(payload, frames_.gathered());
  if (!message) return {};
  // A collector has only a reader's role, so nothing else of its may pass for a node's word.
  if (is_collector(node_) && !is_collectors_answer(*message)) {
    return fail(ErrorCode::denied, "it sent a message that no collector may");
  }
  endpoint_.deliver(peer_of(node_), std::move(*message));
  return {};
}

Result<> Link::on_greeting(ByteSpan payload) {
  const Greeting greeting = TRY(endpoint_.read_greeting(payload, true));
  if (const TlsSession* tls = connection_->tls()) {
    identity_ = TRY(tls->peer());
    TRY(endpoint_.check_not_revoked(identity_));
    if (!identity_.is(node_)) {
      return fail(ErrorCode::denied, "it shows the certificate of \"{}\"", identity_.name);
    }
  }
  greeted_ = true;
  process_ = greeting.process;
  frames_.allow_messages();
  connection_->outbox() = std::exchange(waiting_, {});
  endpoint_.refusals.forget(node_);
  if (std::exchange(reported_down_, false)) {
    log_event(Level::info, "node_reached", {{"peer", std::to_string(raw(node_))}});
  }
  return {};
}

Error Link::note_refusal(const Error& cause) {
  const NodeEntry* entry = endpoint_.cluster().find(node_);
  endpoint_.refusals.note(
      node_, {cause.code,
              fmt::format("node {} at {}: {}", raw(node_),
                          entry != nullptr ? entry->address.text() : "no address", cause.message)});
  return cause;
}

void Link::drop(const Error& cause) {
  if (was_used_ && !std::exchange(reported_down_, true)) {
    log_event(Level::warning, "node_unreachable",
              {{"peer", std::to_string(raw(node_))}, {"cause", cause.message}});
  }
  dialler_.cancel();
  connection_.reset();
  frames_ = {};
  waiting_ = {};
  greeted_ = false;
  endpoint_.lost.push_back(peer_of(node_));
}

}  // namespace freezeframe::runtime
