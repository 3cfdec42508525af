#include "runtime/network/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

namespace freezeframe {
namespace {

constexpr int socket_flags = SOCK_NONBLOCK | SOCK_CLOEXEC;

void set_option(const Descriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

// BBR, the default on some systems, paces a batch out over time, and now and then shrinks its
// window to less than one batch. Reno is always permitted.
void avoid_pacing(const Descriptor& socket) {
  for (const std::string_view name : {"cubic", "reno"}) {
    const auto size = static_cast<socklen_t>(name.size());
    if (setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), size) == 0) return;
  }
}

// An accepted socket inherits all this from its listener.
Result<Descriptor> new_socket(const SocketAddress& address) {
  Descriptor socket(::socket(address.storage.ss_family, SOCK_STREAM | socket_flags, 0));
  if (!socket) return fail_errno("open a socket for", address.text());
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  avoid_pacing(socket);
  // These only clear away connections to machines that are gone. Link finds out far sooner.
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 5);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 2);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 15'000);
  return socket;
}

}  // namespace

Result<Descriptor> listen_at(const SocketAddress& address) {
  Descriptor socket = TRY(new_socket(address));
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (address.storage.ss_family == AF_INET6) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  if (::bind(socket.get(), address.get(), address.size) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    return fail_errno("listen at", address.text());
  }
  return socket;
}

Descriptor accept_from(const Descriptor& listener, SocketAddress& peer) {
  peer.size = sizeof peer.storage;
  return Descriptor(::accept4(listener.get(), reinterpret_cast<sockaddr*>(&peer.storage),
                              &peer.size, socket_flags));
}

Result<Descriptor> begin_connect(const SocketAddress& address) {
  Descriptor socket = TRY(new_socket(address));
  if (::connect(socket.get(), address.get(), address.size) != 0 && errno != EINPROGRESS) {
    return fail_errno("connect to", address.text());
  }
  return socket;
}

Result<> finish_connect(const Descriptor& socket, const SocketAddress& address) {
  int error = 0;
  socklen_t size = sizeof error;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size) == 0) errno = error;
  if (errno != 0) return fail_errno("connect to", address.text());
  return {};
}

Delivery delivery_on(const Descriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return {.awaiting_ack = info.tcpi_unacked > 0,
          .since_last_ack = std::chrono::milliseconds(info.tcpi_last_ack_recv),
          .round_trip = std::chrono::microseconds(info.tcpi_rtt)};
}

void allow_many_descriptors() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::size_t descriptors_allowed() {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 ? limit.rlim_cur : SIZE_MAX;
}

}  // namespace freezeframe
