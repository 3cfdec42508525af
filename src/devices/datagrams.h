// UDP sockets, and receiving with the kernel's time of arrival.
#pragma once

#include "freezeframe/records.h"
#include "runtime/descriptor.h"
#include "runtime/network/address.h"

namespace freezeframe::devices {

// What arrives during a pause of the gateway waits in this much room, if the kernel allows it.
constexpr std::size_t receive_buffer_size = 8 << 20;

// Non-blocking. With `local` it is bound there, or joins that multicast group, and `peer` limits it
// to that host, so that many devices can share a port. With only `peer`, it is connected.
// `interface` is the name or an address of the one to join on; if empty, the routes decide.
Result<Descriptor> open_datagrams(const std::optional<SocketAddress>& local,
                                  const std::optional<SocketAddress>& peer,
                                  const std::string& interface = {});

std::size_t receive_buffer_of(const Descriptor& socket);

// Datagrams that the kernel has had no room for. The count wraps.
std::uint32_t drops_of(const Descriptor& socket);

void note_arrival_times(const Descriptor& socket);

struct Received {
  ssize_t size = 0;                // As from recv.
  std::optional<Instant> arrival;  // Of the last byte.
  SocketAddress sender;
};

Received receive(const Descriptor& socket, std::span<std::uint8_t> buffer);

SocketAddress with_port(SocketAddress address, std::uint16_t port);
bool is_multicast(const SocketAddress& address);
bool same_host(const SocketAddress& one, const SocketAddress& other);
std::string host_of(const SocketAddress& address);

}  // namespace freezeframe::devices
