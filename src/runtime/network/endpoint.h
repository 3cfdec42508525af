// What all the connections of one loop share: who we are, and where their news goes.
#pragma once

#include <mutex>

#include "runtime/poller.h"
#include "runtime/security/tls.h"

namespace freezeframe::runtime {

struct TrafficCounts {
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t messages_sent = 0;
  std::uint64_t messages_received = 0;
  std::uint64_t messages_dropped = 0;
  std::uint64_t dials = 0;
  std::uint64_t refusals = 0;
  std::uint64_t connections = 0;  // Open now.
};

// The latest refusal by each node, until it accepts us. Any thread may use it.
class Refusals {
 public:
  void note(NodeId node, const Error& refusal);
  void forget(NodeId node);
  Error explain(Error error) const;

 private:
  mutable std::mutex mutex_;
  std::map<NodeId, Error> by_node_;
};

class Endpoint {
 public:
  using Deliver = std::function<void(Peer, Message&&)>;

  Endpoint(ClusterFile cluster, std::optional<NodeId> self, std::unique_ptr<TlsContext> tls,
           Poller& poller, Workers& workers, Deliver deliver);

  const ClusterFile& cluster() const { return cluster_; }

  // Soon takes up the file's nodes and revocations, and the credential, if they have changed. Cheap
  // enough to call often. Under TLS it is called every second anyway.
  void refresh_cluster();

  // `denied` if the cluster file, as last read, revokes it.
  Result<> check_not_revoked(const Identity& identity) const;

  // For `status`: credentials that were refused in the last minute, and our own if it expires soon.
  void note_bad_credential(const SocketAddress& from, const Error& cause);
  std::vector<std::string> warnings();

  Greeting greeting_to(std::optional<NodeId> peer) const;

  // Accepts only a greeting in our version, from our cluster and meant for us.
  Result<Greeting> read_greeting(ByteSpan payload, bool dialled) const;

  // Empty if it is malformed, or of a kind that only a later release knows.
  std::optional<Message> read_message(ByteSpan payload, const SharedBytes* whole);

  const std::optional<NodeId> self;
  const std::unique_ptr<TlsContext> tls;  // Null without TLS.
  Poller& poller;
  Workers& workers;
  const Deliver deliver;
  std::vector<Peer> lost;            // Since the machine was last told.
  bool has_new_revocations = false;  // Since the open connections were last checked.
  int dialling = 0;                  // How many nodes.
  Refusals refusals;
  TrafficCounts counts;
  bool has_live_priority = false;
  Uptime now;  // As of this turn.

  // Each read of any connection lands here, so an idle connection holds no buffer.
  Bytes received;
  Bytes decrypted;

 private:
  void keep_refreshing();
  void adopt(Result<ClusterFile> fresh);

  ClusterFile cluster_;
  std::string cluster_text_;                       // Only the job that reads the file touches this.
  std::map<std::string, Uptime> bad_credentials_;  // With when each was last seen.
  Uptime next_refresh_ = long_ago;
};

}  // namespace freezeframe::runtime
