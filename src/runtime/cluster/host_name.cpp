#include "runtime/cluster/host_name.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <filesystem>
#include <fstream>
#include <set>

namespace freezeframe {
namespace {

// Where /etc/hosts puts a machine's own name, which every machine's would then seem to share.
bool means_any_machine(const std::string& host) {
  return host == "127.0.0.1" || host == "127.0.1.1" || host == "::1";
}

std::string name_of_this_machine(const std::string& fallback) {
  std::array<char, HOST_NAME_MAX + 1> name{};
  if (gethostname(name.data(), name.size() - 1) != 0) return fallback;
  const std::string found = absl::AsciiStrToLower(name.data());
  return found.empty() || found.starts_with("localhost") ? fallback : found;
}

}  // namespace

std::string own_host_at(const Address& address) {
  std::string written = absl::AsciiStrToLower(address.host);
  if (written == "localhost") return "127.0.0.1";
  if (const std::optional<SocketAddress> numeric = resolve_numeric(address)) {
    const std::string host = numeric->address().host;
    return host == "::1" ? "127.0.0.1" : host;
  }
  const Result<std::vector<SocketAddress>> found = resolve_all(address);
  if (!found) return written;
  std::set<std::pair<bool, std::string>> hosts;  // IPv4 first, whatever order the answer had.
  for (const SocketAddress& each : *found) {
    const std::string host = each.address().host;
    if (!means_any_machine(host) && !host.starts_with("fe80:"))
      hosts.emplace(host.find(':') != std::string::npos, host);
  }
  return hosts.empty() ? name_of_this_machine(written) : hosts.begin()->second;
}

MachineName own_machine_at(const std::string& host) {
  const std::optional<SocketAddress> numeric = resolve_numeric({host, 0});
  if (numeric && numeric->is_loopback()) return {};
  MachineName machine;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> machine.kernel;
  std::error_code unreadable;
  machine.network = std::filesystem::read_symlink("/proc/self/ns/net", unreadable);
  return machine;
}

}  // namespace freezeframe
