#include "runtime/network/listening.h"

#include "base/fail.h"
#include "runtime/descriptor.h"

namespace freezeframe {
namespace {

bool is_of_this_machine(const SocketAddress& address) {
  const std::optional<SocketAddress> any_port = resolve_numeric({address.address().host, 0});
  const Descriptor socket(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return any_port && socket && ::bind(socket.get(), any_port->get(), any_port->size) == 0;
}

// If the name is another machine's, listening there fails and says so.
Result<SocketAddress> local_address_of(const Address& address) {
  if (address.host == "localhost") return resolve({"127.0.0.1", address.port});
  const std::vector<SocketAddress> all = TRY(resolve_all(address));
  const auto local = all.size() > 1 ? std::ranges::find_if(all, is_of_this_machine) : all.end();
  return local != all.end() ? *local : all.front();
}

}  // namespace

Result<SocketAddress> guarded_address(const ClusterFile& cluster, const Address& address,
                                      Access access, std::optional<NodeId> own) {
  const SocketAddress local = TRY(own ? address_to_listen_at(address) : local_address_of(address));
  const bool needs_credential = access == Access::cluster && cluster.uses_tls();
  if (local.is_loopback() || needs_credential || access == Access::declared || cluster.insecure)
    return local;
  const std::string remedy =
      access == Access::cluster
          ? fmt::format(
                "set `certificates` in {} (see `freezeframe cert --help`), or else "
                "`insecure = true`",
                cluster.path.native())
          : "this protocol has no TLS, so give --insecure only if that network is private";
  return fail(ErrorCode::unsafe,
              "listening at {} would let anyone on the network read {}the data; {}", address.text(),
              own ? "and change " : "", remedy);
}

}  // namespace freezeframe
