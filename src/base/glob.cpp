#include "base/glob.h"

#include <boost/locale/utf.hpp>
#include <cwctype>
#include <optional>
#include <string>

#include "base/fail.h"

namespace freezeframe {
namespace {

constexpr std::size_t class_size_max = sizeof "[:xdigit:]" - 1;

// Each pattern is tried on every name, and a set perhaps at each of its characters.
constexpr std::size_t patterns_max = 1000;
constexpr std::size_t pattern_bytes_max = 1024;
constexpr std::size_t set_pattern_bytes_max = 4096;

// From text that is not empty.
char32_t take_character(std::string_view& text) {
  const char* next = text.begin();
  const char32_t character = boost::locale::utf::utf_traits<char>::decode(next, text.end());
  text = {next, text.end()};
  return character;
}

char32_t take_escaped(std::string_view& glob) {
  if (glob.size() > 1 && glob.front() == '\\') glob.remove_prefix(1);
  return take_character(glob);
}

// Takes a set such as "[!a-z[:digit:]]", and says whether it has the character. If it is never
// closed, it is no set, and nothing is taken.
std::optional<bool> take_set(std::string_view& glob, char32_t character) {
  std::string_view rest = glob.substr(1);
  const bool negated = rest.starts_with('!') || rest.starts_with('^');
  rest.remove_prefix(negated ? 1 : 0);
  bool found = false;
  for (bool first = true; !rest.empty(); first = false) {
    if (rest.front() == ']' && !first) {
      glob = rest.substr(1);
      return found != negated;
    }
    const std::size_t end =
        rest.starts_with("[:") ? rest.substr(0, class_size_max).find(":]", 2) : rest.npos;
    if (end != rest.npos) {
      const std::string name(rest.substr(2, end - 2));
      found |= character < 0x80 && std::iswctype(character, std::wctype(name.c_str())) != 0;
      rest.remove_prefix(end + 2);
      continue;
    }
    const char32_t least = take_escaped(rest);
    const bool is_range = rest.size() > 1 && rest[0] == '-' && rest[1] != ']';
    rest.remove_prefix(is_range ? 1 : 0);
    const char32_t greatest = is_range ? take_escaped(rest) : least;
    found |= least <= character && character <= greatest;
  }
  return std::nullopt;
}

// Takes a character of the name, and what stands for one in the glob. Neither is empty.
bool take_both(std::string_view& glob, std::string_view& name) {
  const char32_t character = take_character(name);
  if (glob.front() == '[') {
    if (const std::optional<bool> found = take_set(glob, character)) return *found;
  }
  const bool any = glob.front() == '?';
  return take_escaped(glob) == character || any;
}

}  // namespace

Result<> check_patterns(std::span<const std::string> globs) {
  std::size_t patterns = 0;
  std::size_t with_sets = 0;
  for (const std::string& glob : globs) {
    if (!is_pattern(glob)) continue;
    if (glob.find('[') != std::string::npos) with_sets += glob.size();
    if (++patterns > patterns_max || glob.size() > pattern_bytes_max ||
        with_sets > set_pattern_bytes_max) {
      return fail(ErrorCode::usage,
                  "there may be {} patterns of up to {} bytes, and those with a '[' may have {} "
                  "bytes in all",
                  patterns_max, pattern_bytes_max, set_pattern_bytes_max);
    }
  }
  return {};
}

bool glob_matches(std::string_view glob, std::string_view name) {
  // What follows the last star, and the part of the name that it was last tried on.
  std::optional<std::string_view> after_star;
  std::string_view tried;
  while (!name.empty()) {
    if (glob.starts_with('*')) {
      glob.remove_prefix(1);
      if (glob.empty()) return true;
      after_star = glob;
      tried = name;
    } else if (glob.empty() || !take_both(glob, name)) {
      if (!after_star) return false;
      take_character(tried);
      glob = *after_star;
      name = tried;
    }
  }
  return glob.find_first_not_of('*') == std::string_view::npos;
}

}  // namespace freezeframe
