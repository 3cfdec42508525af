#include "web/server.h"

#include <poll.h>

#include <nlohmann/json.hpp>
#include <semaphore>
#include <thread>

#include "runtime/socket.h"
#include "text/json_line.h"

namespace freezeframe::web {
namespace {

// Further connections wait in the kernel's queue. Each of these is dropped if it stalls.
constexpr std::ptrdiff_t connections_max = 256;

constexpr Duration pause_after_failure = 10ms;

unsigned status_of(ErrorCode code) {
  switch (code) {
    case ErrorCode::usage:
    case ErrorCode::invalid:
      return 400;
    case ErrorCode::denied:
      return 403;
    case ErrorCode::not_found:
      return 404;
    case ErrorCode::unstable:
      return 409;
    case ErrorCode::expired:
    case ErrorCode::lost:
      return 410;
    case ErrorCode::overloaded:
      return 429;
    case ErrorCode::unavailable:
      return 503;
    default:
      return 500;
  }
}

Result<> refuse(Exchange& exchange, unsigned status, const Error& error) {
  const nlohmann::ordered_json body{{"error", name_of(error.code)}, {"message", error.message}};
  return exchange.respond(status, "application/json", json_line(body));
}

// Any web page can point a name of its own at 127.0.0.1, and then read what is served there.
bool names_this_machine(const std::string& host) {
  if (host.empty()) return true;
  const Result<Address> address = parse_address(host, 80);
  return address && (address->host == "localhost" || resolve_numeric(*address));
}

}  // namespace

Result<Server> Server::listen(const ClusterFile& cluster, const Address& address) {
  const SocketAddress local = TRY(resolve(address));
  Server server;
  if (cluster.uses_tls()) {
    server.tls_ = TRY(runtime::TlsContext::create(cluster, {Role::reader}));
    server.revocations_ = std::make_unique<Revocations>(cluster);
  } else if (!local.is_loopback() && !cluster.insecure) {
    return fail(ErrorCode::unsafe,
                "listening at {} would let anyone on the network read the data; set `certificates` "
                "in {}, or else `insecure = true`",
                address.text(), cluster.path.native());
  }
  server.local_only_ = local.is_loopback() && !server.tls_;
  server.listener_ = TRY(listen_at(local));
  return server;
}

void Server::run(const Handler& handler) const {
  std::counting_semaphore<connections_max> room(connections_max);
  while (true) {
    pollfd watched{.fd = listener_.get(), .events = POLLIN};
    ::poll(&watched, 1, -1);
    SocketAddress peer;
    Descriptor socket = accept_from(listener_, peer);
    if (!socket) {
      std::this_thread::sleep_for(pause_after_failure);
      continue;
    }
    room.acquire();
    std::thread([this, &handler, &room, socket = std::move(socket)]() mutable {
      serve(std::move(socket), handler);
      room.release();
    }).detach();
  }
}

void Server::serve(Descriptor socket, const Handler& handler) const {
  Exchange exchange(std::move(socket), tls_.get());
  const Result<Request> request = exchange.receive();
  if (!request && request.error().code != ErrorCode::usage) return;
  const Result<> outcome = request ? answer(exchange, *request, handler) : fail(request.error());
  if (outcome || exchange.responding()) return;
  std::ignore = refuse(exchange, status_of(outcome.error().code), outcome.error());
}

Result<> Server::answer(Exchange& exchange, const Request& request, const Handler& handler) const {
  // The nodes see only this server's credential, so they cannot refuse the client's.
  if (tls_) TRY(revocations_->check(TRY(exchange.tls()->peer()).name));
  if (!request.reads) return refuse(exchange, 405, {ErrorCode::usage, "this server only reads"});
  if (local_only_ && !names_this_machine(request.host)) {
    return fail(ErrorCode::denied, "ask for this server by its address, or as localhost");
  }
  return handler(request, exchange);
}

}  // namespace freezeframe::web
