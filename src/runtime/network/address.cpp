#include "runtime/network/address.h"

#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>

#include "base/fail.h"
#include "runtime/descriptor.h"

namespace freezeframe {
namespace {

Result<std::vector<SocketAddress>> look_up(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int status =
      getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
  if (status != 0) {
    return fail(ErrorCode::unavailable, "cannot look up {}: {}", address.host,
                gai_strerror(status));
  }
  std::vector<SocketAddress> all;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    SocketAddress& added = all.emplace_back(SocketAddress{.size = each->ai_addrlen});
    std::memcpy(&added.storage, each->ai_addr, each->ai_addrlen);
  }
  freeaddrinfo(found);
  return all;
}

bool has_ipv6() { return static_cast<bool>(Descriptor(::socket(AF_INET6, SOCK_STREAM, 0))); }

bool may_be_in_host(unsigned char c) {
  return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_' || c == ':' || c == '%';
}

}  // namespace

std::string Address::text() const {
  const bool ipv6 = host.find(':') != std::string::npos;
  return ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

Result<Address> parse_address(std::string_view text, std::uint16_t default_port) {
  std::string_view host = text;
  std::uint16_t port = default_port;
  if (const std::size_t colon = text.rfind(':'); colon != text.npos && !text.ends_with(']')) {
    host = text.substr(0, colon);
    const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), port);
    if (error != std::errc() || end != text.end()) port = 0;
  }
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const bool has_colon = host.find(':') != host.npos;
  if (host.empty() || has_colon != bracketed || !std::ranges::all_of(host, may_be_in_host)) {
    return fail(ErrorCode::invalid, "\"{}\" is not an address such as host:7400 or [::1]:7400",
                text);
  }
  if (port == 0) return fail(ErrorCode::invalid, "\"{}\" needs a port from 1 to 65535", text);
  return Address{std::string(host), port};
}

bool SocketAddress::is_loopback() const {
  if (storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(&storage)->sin6_addr);
  }
  const in_addr_t ip = ntohl(reinterpret_cast<const sockaddr_in*>(&storage)->sin_addr.s_addr);
  return ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

Address SocketAddress::address() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(get(), size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  Address address{host.data()};
  std::from_chars(port.begin(), port.end(), address.port);
  // A socket that takes both families shows an IPv4 peer in this form.
  constexpr std::string_view mapped = "::ffff:";
  if (address.host.starts_with(mapped)) address.host.erase(0, mapped.size());
  return address;
}

std::optional<SocketAddress> resolve_numeric(const Address& address) {
  const Result<std::vector<SocketAddress>> found = look_up(address, AI_NUMERICHOST);
  return found ? std::optional(found->front()) : std::nullopt;
}

Result<std::vector<SocketAddress>> resolve_all(const Address& address) {
  return look_up(address, 0);
}

Result<SocketAddress> resolve(const Address& address) { return TRY(resolve_all(address)).front(); }

Result<SocketAddress> address_to_listen_at(const Address& address) {
  if (const std::optional<SocketAddress> numeric = resolve_numeric(address)) return *numeric;
  if (address.host == "localhost") return resolve({"127.0.0.1", address.port});
  TRY(resolve(address));  // A misspelt name must not open every interface.
  return resolve({has_ipv6() ? "::" : "0.0.0.0", address.port});
}

}  // namespace freezeframe
