#include "runtime/cluster/toml_depth.h"

#include <algorithm>
#include <string>

namespace freezeframe::toml_fields {
namespace {

// The place after the string that starts at `at`. One of several lines may end in five quotes.
std::size_t end_of_string(std::string_view text, std::size_t at) {
  const char quote = text[at];
  const std::string fence(text.substr(at, 3) == std::string(3, quote) ? 3 : 1, quote);
  for (at += fence.size(); at < text.size() && !text.substr(at).starts_with(fence);)
    at += quote == '"' && text[at] == '\\' ? 2 : 1;
  return fence.size() == 1 ? at + 1 : text.find_first_not_of(quote, at);
}

}  // namespace

// Outside strings and comments, a value has at most one dot.
std::optional<std::size_t> line_of_deep_key(std::string_view text) {
  std::size_t dots = 0;
  for (std::size_t at = 0; at < text.size();) {
    const char next = text[at];
    if (next == '=' || next == ',' || next == '\n') dots = 0;
    if (next == '.' && ++dots == key_parts_max)
      return 1 + std::ranges::count(text.substr(0, at), '\n');
    at = next == '"' || next == '\'' ? end_of_string(text, at)
         : next == '#'               ? text.find('\n', at)
                                     : at + 1;
  }
  return std::nullopt;
}

}  // namespace freezeframe::toml_fields
