#include "runtime/user.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>

namespace freezeframe {
namespace {

// The user database is not asked, since a static program cannot load its modules.
std::string user_name() {
  for (const char* variable : {"SUDO_USER", "USER", "LOGNAME"}) {
    const char* name = std::getenv(variable);
    if (name != nullptr && *name != '\0') return name;
  }
  return getuid() == 0 ? "root" : fmt::format("uid-{}", getuid());
}

}  // namespace

std::string user_at_host() {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  std::string text = fmt::format("{:.255}@{}", user_name(), host.data());
  std::ranges::replace_if(
      text, [](unsigned char c) { return c < ' ' || c > '~'; }, '?');
  return text;
}

}  // namespace freezeframe
