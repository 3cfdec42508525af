// Non-blocking TCP sockets.
#pragma once

#include "freezeframe/time.h"
#include "runtime/descriptor.h"
#include "runtime/network/address.h"

namespace freezeframe {

Result<Descriptor> listen_at(const SocketAddress& address);

// Not open if that failed; `errno` says why.
Descriptor accept_from(const Descriptor& listener, SocketAddress& peer);

// The socket becomes writable once `finish_connect` can tell how it went.
Result<Descriptor> begin_connect(const SocketAddress& address);
Result<> finish_connect(const Descriptor& socket, const SocketAddress& address);

// What TCP knows of the peer's kernel, which goes on acknowledging while its process is paused.
struct Delivery {
  bool awaiting_ack = false;
  Duration since_last_ack{};
  Duration round_trip{};
};
Delivery delivery_on(const Descriptor& socket);

// Raises this process's limit on open files to the most that it may have.
void allow_many_descriptors();
std::size_t descriptors_allowed();

}  // namespace freezeframe
