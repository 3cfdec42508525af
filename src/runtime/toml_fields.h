// Reading TOML strictly: every error names its file and line, and no key is ignored.
#pragma once

// The library asserts on some malformed text, such as "[[!", that it would go on to refuse in the
// usual way. So include it only through this header.
#define TOML_ASSERT(condition) static_assert(true)
#include <toml++/toml.h>

#include <algorithm>

#include "base/fail.h"

namespace freezeframe::toml_fields {

inline tl::unexpected<Error> fail_at(const toml::source_region& place, std::string_view cause) {
  return fail(ErrorCode::invalid, "{}:{}: {}", place.path ? *place.path : "configuration",
              std::max(place.begin.line, 1U), cause);
}

inline Result<toml::table> parse_table(std::string_view text, const std::string& path) {
  try {
    return toml::parse(text, path);
  } catch (const toml::parse_error& error) {
    return fail_at(error.source(), error.description());
  }
}

inline Result<> check_keys(const toml::table& table,
                           std::initializer_list<std::string_view> known) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(known, key.str()) != known.end()) continue;
    return fail_at(value.source(), fmt::format("unknown key \"{}\"", key.str()));
  }
  return {};
}

template <class T>
Result<T> field(const toml::table& table, std::string_view key,
                std::optional<T> otherwise = std::nullopt) {
  const toml::node* node = table.get(key);
  if (node == nullptr && otherwise) return *otherwise;
  if (node == nullptr) return fail_at(table.source(), fmt::format("\"{}\" is missing", key));
  if (const std::optional<T> value = node->value_exact<T>()) return *value;
  const char* kind = std::is_same_v<T, bool>          ? "true or false"
                     : std::is_same_v<T, std::string> ? "text in quotes"
                                                      : "a whole number";
  return fail_at(node->source(), fmt::format("\"{}\" must be {}", key, kind));
}

}  // namespace freezeframe::toml_fields
