#include "devices/datagrams.h"

#include <netinet/in.h>

#include <array>

#include "base/bytes.h"

namespace freezeframe::devices {
namespace {

// What arrives during a pause of the gateway waits here, and UDP drops whatever does not fit.
constexpr int receive_buffer_size = 8 << 20;

template <class T>
int set_option(const Descriptor& socket, int level, int name, const T& value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value);
}

bool is_multicast(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_MULTICAST(&reinterpret_cast<const sockaddr_in6*>(address.get())->sin6_addr);
  }
  return IN_MULTICAST(ntohl(reinterpret_cast<const sockaddr_in*>(address.get())->sin_addr.s_addr));
}

}  // namespace

Result<Descriptor> open_datagrams(const std::optional<SocketAddress>& local,
                                  const std::optional<SocketAddress>& peer) {
  const SocketAddress known = local.value_or(peer.value_or(SocketAddress()));
  Descriptor socket(
      ::socket(known.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return fail_errno("open a socket for", known.text());
  set_option(socket, SOL_SOCKET, SO_RCVBUF, receive_buffer_size);
  note_arrival_times(socket);
  if (local) {
    if (peer || is_multicast(*local)) set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    if (::bind(socket.get(), local->get(), local->size) != 0)
      return fail_errno("listen at", local->text());
    const int level = known.storage.ss_family == AF_INET6 ? IPPROTO_IPV6 : IPPROTO_IP;
    if (is_multicast(*local) &&
        set_option(socket, level, MCAST_JOIN_GROUP, group_req{0, local->storage}) != 0) {
      return fail_errno("join the group", local->text());
    }
  }
  if (peer) {
    const SocketAddress from = local ? with_port(*peer, 0) : *peer;  // Port 0 stands for any.
    if (::connect(socket.get(), from.get(), from.size) != 0)
      return fail_errno("reach", peer->text());
  }
  return socket;
}

void note_arrival_times(const Descriptor& socket) {
  set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
}

Received receive(const Descriptor& socket, std::span<std::uint8_t> buffer) {
  Received received;
  iovec piece{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{&received.sender.storage,
                 sizeof received.sender.storage,
                 &piece,
                 1,
                 control.data(),
                 control.size()};
  received.size = ::recvmsg(socket.get(), &message, 0);
  received.sender.size = message.msg_namelen;
  const cmsghdr* note = received.size > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (note != nullptr && note->cmsg_type == SCM_TIMESTAMPNS) {
    const auto time = load<timespec>(CMSG_DATA(note));
    received.arrival = Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }
  return received;
}

SocketAddress with_port(SocketAddress address, std::uint16_t port) {
  // Both families keep the port in the same place.
  reinterpret_cast<sockaddr_in*>(&address.storage)->sin_port = htons(port);
  return address;
}

}  // namespace freezeframe::devices
