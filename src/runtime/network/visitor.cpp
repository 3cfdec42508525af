#include "runtime/network/visitor.h"

#include "runtime/monitoring/log.h"
#include "runtime/network/writer_id.h"

namespace freezeframe::runtime {
namespace {

constexpr std::uint8_t tls_handshake_record = 0x16;
constexpr std::size_t request_size_max = 8 << 10;

}  // namespace

Visitor::Visitor(Endpoint& endpoint, Descriptor socket, const SocketAddress& address, Peer peer,
                 const AnswerHttp& answer_http, const Admit& admit)
    : endpoint_(endpoint),
      connection_(endpoint, std::move(socket)),
      address_(address),
      peer_(peer),
      answer_http_(answer_http),
      admit_(admit),
      arrived_(endpoint.now) {}

bool Visitor::queue(const Message& message) {
  TrafficCounts& counts = endpoint_.counts;
  ++(connection_.outbox().add(message) ? counts.messages_sent : counts.messages_dropped);
  return !std::exchange(flush_due_, true);
}

bool Visitor::flush() {
  flush_due_ = false;
  if (stage_ != Stage::answered) return connection_.flush().has_value();
  return connection_.flush_to_end() && connection_.unsent() > 0;
}

bool Visitor::on_ready(std::uint32_t events) {
  if ((events & EPOLLOUT) != 0) connection_.note_writable();
  const Result<> received = events == EPOLLOUT ? Result<>() : receive();
  if (received) return flush_due_ || flush();
  if (received.error().code != ErrorCode::failed) {
    if (received.error().code == ErrorCode::denied && connection_.tls() != nullptr) {
      endpoint_.note_bad_credential(address_, received.error());
    }
    refuse(received.error());
    flush();
  }
  return false;
}

Result<> Visitor::receive() {
  if (stage_ == Stage::silent) TRY(choose_protocol());
  if (stage_ == Stage::silent) return {};
  return connection_.receive(frames_, [this](ByteSpan bytes) { return on_bytes(bytes); });
}

// A look at the first byte lets a peer with the wrong setting be told so in terms that it can read.
Result<> Visitor::choose_protocol() {
  std::uint8_t first = 0;
  const ssize_t got = ::recv(connection_.socket().get(), &first, 1, MSG_PEEK);
  if (got < 0 && errno == EAGAIN) return {};
  stage_ = Stage::opening;
  if (endpoint_.tls && first == tls_handshake_record) connection_.secure(endpoint_.tls->accept());
  return {};
}

Result<> Visitor::on_bytes(ByteSpan bytes) {
  if (stage_ == Stage::opening) {
    stage_ = std::isupper(bytes[0]) != 0 ? Stage::http : Stage::greeting;
    if (connection_.tls() != nullptr) {
      identity_ = TRY(connection_.tls()->peer());
      TRY(endpoint_.check_not_revoked(identity_));
    } else if (endpoint_.tls) {
      return fail(ErrorCode::denied, "this cluster needs TLS and a certificate");
    }
  }
  if (stage_ == Stage::answered) return {};
  if (stage_ == Stage::http) return on_http(bytes);
  return frames_.feed(bytes,
                      [this](FrameKind kind, ByteSpan payload) { return on_frame(kind, payload); });
}

Result<> Visitor::on_http(ByteSpan bytes) {
  if (request_.size() + bytes.size() > request_size_max) {
    return fail(ErrorCode::invalid, "an HTTP request is longer than {} bytes", request_size_max);
  }
  request_.append(bytes.begin(), bytes.end());
  if (const std::optional<std::string> response = answer_http_(request_)) {
    connection_.outbox().add_raw(
        {reinterpret_cast<const std::uint8_t*>(response->data()), response->size()});
    stage_ = Stage::answered;
  }
  return {};
}

Result<> Visitor::on_frame(FrameKind kind, ByteSpan payload) {
  if (kind != (greeted() ? FrameKind::message : FrameKind::greeting)) {
    return fail(ErrorCode::invalid, "a connection must carry one greeting, and then messages");
  }
  if (!greeted()) return on_greeting(payload);
  std::optional<Message> message = endpoint_.read_message(payload, frames_.gathered());
  if (!message) return {};
  if (const Role needed = role_needed_for(*message); identity_.role < needed) {
    refuse(
        {ErrorCode::denied, fmt::format("\"{}\" has the role {}, and this needs {}", identity_.name,
                                        name_of(identity_.role), name_of(needed))});
    return {};
  }
  if (auto* directory = std::get_if<DirectoryMessage>(&message->body)) {
    auto* asked = std::get_if<AskChange>(&directory->body);
    if (asked != nullptr) asked->author.certificate = endpoint_.tls ? identity_.name : "";
  }
  name_writer(*message, writer_);
  // One of a crowd of readers mostly asks for an instant that only a later batch can answer.
  const auto* read = std::get_if<Read>(std::get_if<ReadMessage>(&message->body));
  endpoint_.poller.let_gather(connection_.socket().get(), read != nullptr && read->alone);
  endpoint_.deliver(peer_, std::move(*message));
  return {};
}

Result<> Visitor::on_greeting(ByteSpan payload) {
  if (!endpoint_.self) return fail(ErrorCode::unavailable, "this process is not a node");
  const Greeting greeting = TRY(endpoint_.read_greeting(payload, false));
  if (greeting.from) {
    if (is_collector(*greeting.from)) {
      return fail(ErrorCode::denied, "a collector must greet as a client");
    }
    if (endpoint_.tls && !identity_.is(*greeting.from)) {
      return fail(ErrorCode::denied, "the certificate of \"{}\" is not that of node {}",
                  identity_.name, raw(*greeting.from));
    }
    peer_ = peer_of(*greeting.from);
  } else {
    TRY(admit_(*this));
  }
  writer_ = writer_with(greeting.secret);
  stage_ = Stage::messages;
  frames_.allow_messages();
  connection_.outbox().add(endpoint_.greeting_to(greeting.from));
  return {};
}

void Visitor::refuse(const Error& cause) {
  ++endpoint_.counts.refusals;
  log_event(Level::warning, "peer_refused", {{"from", address_.text()}, {"cause", cause.message}});
  if (stage_ == Stage::greeting || greeted()) connection_.outbox().add(cause);
}

}  // namespace freezeframe::runtime
