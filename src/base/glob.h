// Shell patterns over UTF-8 names.
#pragma once

#include <span>
#include <string_view>

#include "freezeframe/error.h"

namespace freezeframe {

// As `fnmatch` with no flags, but `?` and `[...]` take a whole character whatever the locale, so
// that a pattern selects the same sensors on every machine.
bool glob_matches(std::string_view glob, std::string_view name);

// Refuses patterns that would take too long to try on every sensor.
Result<> check_patterns(std::span<const std::string> globs);

// Whether it has a character that is special in a pattern.
inline bool is_pattern(std::string_view glob) {
  return glob.find_first_of("*?[\\") != std::string_view::npos;
}

}  // namespace freezeframe
