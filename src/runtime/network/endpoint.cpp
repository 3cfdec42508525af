#include "runtime/network/endpoint.h"

#include "base/codec.h"
#include "runtime/clock.h"
#include "runtime/files/whole_file.h"
#include "runtime/monitoring/log.h"
#include "runtime/network/writer_id.h"
#include "runtime/timing.h"

namespace freezeframe::runtime {
namespace {

constexpr std::size_t read_size = 256 << 10;
constexpr std::size_t tls_record_size = 16 << 10;

constexpr std::size_t bad_credentials_max = 16;

std::string describe(std::optional<NodeId> node) { return node ? name_of(*node) : "a client"; }

}  // namespace

void Refusals::note(NodeId node, const Error& refusal) {
  if (is_collector(node)) return;  // No read fails for want of one.
  const std::lock_guard lock(mutex_);
  by_node_[node] = refusal;
}

void Refusals::forget(NodeId node) {
  const std::lock_guard lock(mutex_);
  by_node_.erase(node);
}

Error Refusals::explain(Error error) const {
  const std::lock_guard lock(mutex_);
  if (by_node_.empty()) return error;
  const Error& refusal = by_node_.begin()->second;
  if (error.code == ErrorCode::unavailable) return refusal;
  if (error.code == ErrorCode::unstable) error.message += "; " + refusal.message;
  return error;
}

Endpoint::Endpoint(ClusterFile cluster, std::optional<NodeId> self, std::unique_ptr<TlsContext> tls,
                   Poller& poller, Workers& workers, Deliver deliver)
    : self(self),
      tls(std::move(tls)),
      poller(poller),
      workers(workers),
      deliver(std::move(deliver)),
      now(steady_now()),
      received(read_size),
      decrypted(this->tls ? tls_record_size : 0),
      cluster_(std::move(cluster)) {
  if (this->tls) keep_refreshing();
}

void Endpoint::keep_refreshing() {
  poller.at(now + timing::refresh_under_tls_every, [this] {
    refresh_cluster();
    keep_refreshing();
  });
}

// The text is compared, since two writes within a clock tick leave the same modification time.
void Endpoint::refresh_cluster() {
  if (now < next_refresh_) return;
  next_refresh_ = never;
  auto fresh = std::make_shared<std::optional<Result<ClusterFile>>>();
  const auto read = [this, fresh, path = cluster_.path] {
    if (tls) tls->reload();
    Result<std::string> text = read_whole_file(path);
    if (!text || *text == cluster_text_) return;
    cluster_text_ = std::move(*text);
    *fresh = parse_cluster_file(cluster_text_, path);
  };
  workers.run(Lane::query, read, [this, fresh] {
    next_refresh_ = now + timing::refresh_pause;
    if (*fresh) adopt(std::move(**fresh));
  });
}

void Endpoint::adopt(Result<ClusterFile> fresh) {
  if (fresh && fresh->id == cluster_.id) {
    cluster_.nodes = std::move(fresh->nodes);
    cluster_.collectors = std::move(fresh->collectors);
    has_new_revocations |= tls && cluster_.revoked != fresh->revoked;
    cluster_.revoked = std::move(fresh->revoked);
    return;
  }
  log_event(Level::warning, "cluster_file_ignored",
            {{"cause", fresh ? "it now names another cluster" : fresh.error().message}});
}

Result<> Endpoint::check_not_revoked(const Identity& identity) const {
  return freezeframe::check_not_revoked(cluster_, identity);
}

void Endpoint::note_bad_credential(const SocketAddress& from, const Error& cause) {
  const std::string text = fmt::format("{} is refused: {}", from.address().host, cause.message);
  if (bad_credentials_.size() < bad_credentials_max || bad_credentials_.contains(text)) {
    bad_credentials_[text] = now;
  }
}

std::vector<std::string> Endpoint::warnings() {
  std::erase_if(bad_credentials_, [this](const auto& each) {
    return now > each.second + timing::bad_credential_shown_for;
  });
  std::vector<std::string> all;
  all.reserve(bad_credentials_.size());
  for (const auto& [text, seen_at] : bad_credentials_) all.push_back(text);
  if (tls && tls->certificate_expiry() < wall_now() + expiry_shown_from) {
    all.emplace_back("a certificate expires within 30 days; renew it with `freezeframe cert NAME`");
  }
  return all;
}

Greeting Endpoint::greeting_to(std::optional<NodeId> peer) const {
  // To the nodes, a collector is a client like any other.
  const bool as_client = peer && self && is_collector(*self);
  const bool may_write = !self && peer && !is_collector(*peer);
  return {wire_version, cluster_.id, as_client ? std::nullopt : self,
          peer,         ::getpid(),  may_write ? own_secret() : 0};
}

Result<Greeting> Endpoint::read_greeting(ByteSpan payload, bool dialled) const {
  Greeting greeting = TRY(deserialize<Greeting>(payload));
  if (greeting.version != wire_version) {
    return fail(ErrorCode::invalid, "wire version {} cannot talk to version {}", greeting.version,
                wire_version);
  }
  if (greeting.cluster != cluster_.id) {
    return fail(ErrorCode::unavailable, "this is cluster {}, not {}; check the cluster file",
                cluster_.id, greeting.cluster);
  }
  if (greeting.to != (dialled && self && is_collector(*self) ? std::nullopt : self)) {
    return fail(ErrorCode::unavailable, "this is {}, not {}; check the cluster file",
                describe(self), describe(greeting.to));
  }
  return greeting;
}

std::optional<Message> Endpoint::read_message(ByteSpan payload, const SharedBytes* whole) {
  Result<Message> message = decode_message(payload, whole);
  if (!message) {
    log_event(Level::warning, "message_ignored", {{"cause", message.error().message}});
    return std::nullopt;
  }
  ++counts.messages_received;
  return std::move(*message);
}

}  // namespace freezeframe::runtime
