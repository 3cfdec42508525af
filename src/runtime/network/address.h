// A host and a port, as people write them and as sockets take them.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>
#include <vector>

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
  Address address() const;
  std::string text() const { return address().text(); }
};

// Empty if the host is a name. Never blocks.
std::optional<SocketAddress> resolve_numeric(const Address& address);

// These block while a name is looked up. A name may have several addresses, any of which may be
// the only one that works, so whoever connects must try them all.
Result<std::vector<SocketAddress>> resolve_all(const Address& address);
Result<SocketAddress> resolve(const Address& address);  // The first.

// Where to listen so as to be reached at `address`. A machine's own name often means loopback
// there, so a name other than "localhost" stands for every interface, over IPv4 and IPv6.
Result<SocketAddress> address_to_listen_at(const Address& address);

}  // namespace freezeframe
