// The TOML library bounds the depth of values but not of keys, and a deep key overflows its stack.
#pragma once

#include <optional>
#include <string_view>

namespace freezeframe::toml_fields {

constexpr std::size_t key_parts_max = 16;

// The first line with a key of more parts than that.
std::optional<std::size_t> line_of_deep_key(std::string_view text);

}  // namespace freezeframe::toml_fields
