// Accepts HTTP connections, and gives each a thread.
#pragma once

#include <functional>

#include "web/exchange.h"
#include "web/revocations.h"

namespace freezeframe::web {

class Server {
 public:
  // An error that it returns before responding becomes the response. Called on many threads.
  using Handler = std::function<Result<>(const Request&, Exchange&)>;

  // Speaks mutual TLS if the cluster does. Otherwise only loopback is allowed, unless the cluster
  // file says `insecure`.
  static Result<Server> listen(const ClusterFile& cluster, const Address& address);

  const char* scheme() const { return tls_ ? "https" : "http"; }

  [[noreturn]] void run(const Handler& handler) const;

 private:
  void serve(Descriptor socket, const Handler& handler) const;
  Result<> answer(Exchange& exchange, const Request& request, const Handler& handler) const;

  Descriptor listener_;
  std::unique_ptr<runtime::TlsContext> tls_;
  std::unique_ptr<Revocations> revocations_;  // With TLS.
  bool local_only_ = false;
};

}  // namespace freezeframe::web
