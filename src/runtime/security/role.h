// What the holder of a certificate may do. docs/security.md has the table.
#pragma once

#include <optional>
#include <string_view>

namespace freezeframe {

struct Message;

// Each may do all that those before it may.
enum class Role : unsigned char { reader, writer, admin, node };

std::string_view name_of(Role role);
std::optional<Role> parse_role(std::string_view name);

// The least role from which a node accepts this message.
Role role_needed_for(const Message& message);

// Whether a collector may send this to one that has dialled it.
bool is_collectors_answer(const Message& message);

}  // namespace freezeframe
