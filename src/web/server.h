// The HTTP server. One thread does all the I/O, and each request being answered has another.
#pragma once

#include "runtime/cluster/cluster_file.h"
#include "web/http.h"

namespace freezeframe::web {

class Server {
 public:
  // Speaks mutual TLS if the cluster does. Otherwise only loopback is allowed, unless the cluster
  // file says `insecure`.
  static Result<Server> listen(const ClusterFile& cluster, const Address& address);

  Server(Server&& other) noexcept;
  ~Server();

  // Where a client finds it, by a name that its certificate is valid for. If there is no such name,
  // the error says how to get one.
  Result<std::string> url() const;

  [[noreturn]] void run(Handler handler);

 private:
  class Impl;
  explicit Server(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace freezeframe::web
