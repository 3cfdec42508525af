// UDP sockets, and receiving with the kernel's time of arrival.
#pragma once

#include "freezeframe/records.h"
#include "runtime/address.h"
#include "runtime/descriptor.h"

namespace freezeframe::devices {

// Non-blocking. With `local` it is bound there, or joins that multicast group, and `peer` limits it
// to that host, so that many devices can share a port. With only `peer`, it is connected.
Result<Descriptor> open_datagrams(const std::optional<SocketAddress>& local,
                                  const std::optional<SocketAddress>& peer);

void note_arrival_times(const Descriptor& socket);

struct Received {
  ssize_t size = 0;                // As from recv.
  std::optional<Instant> arrival;  // Of the last byte.
  SocketAddress sender;
};

Received receive(const Descriptor& socket, std::span<std::uint8_t> buffer);

SocketAddress with_port(SocketAddress address, std::uint16_t port);

}  // namespace freezeframe::devices
