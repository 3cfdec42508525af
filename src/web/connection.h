// One client's connection. Between requests it costs a socket and no thread.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <list>

#include "runtime/security/openssl.h"
#include "web/http.h"

namespace freezeframe::web {

// What a server's connections have in common. The counts belong to the server's thread.
struct Connections {
  Handler handler;
  // With TLS: whether the holder of this certificate may still be answered. Thread-safe.
  std::function<Result<>(const X509&)> check_client;

  std::size_t open = 0;
  std::list<boost::asio::ip::tcp::socket*> idle;  // Those that await a request, the oldest first.
};

// Answers requests until the client goes or stalls, or its socket is shut down. `tls` may be null.
void serve_connection(boost::asio::ip::tcp::socket socket, SSL_CTX* tls, Connections& all);

}  // namespace freezeframe::web
