// A host and a port, as people write them and as sockets take them.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>

#include "freezeframe/error.h"

namespace freezeframe {

struct Address {
  std::string host;  // A name, or an IPv4 or IPv6 address with no brackets.
  std::uint16_t port = 0;

  std::string text() const;
  bool operator==(const Address&) const = default;
};

// "host:7400" or "[::1]:7400". The port may be left out if there is a default.
Result<Address> parse_address(std::string_view text, std::uint16_t default_port = 0);

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  bool is_loopback() const;
  std::string text() const;
};

// Empty if the host is a name. Never blocks.
std::optional<SocketAddress> resolve_numeric(const Address& address);

// Blocks while a name is looked up.
Result<SocketAddress> resolve(const Address& address);

}  // namespace freezeframe
