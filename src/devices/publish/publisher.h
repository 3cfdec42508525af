// The `publish` command: serves a dataset's pictures over TCP, as a concentrator does.
#pragma once

#include <functional>

#include "devices/publish/client_session.h"
#include "runtime/network/address.h"

namespace freezeframe::devices {

// Fails at once if a client could not be served. `keep_going` is called once the port is open, and
// then every few milliseconds.
Result<> publish(Reader& reader, const SocketAddress& address, const Publication& publication,
                 const std::function<bool()>& keep_going);

}  // namespace freezeframe::devices
