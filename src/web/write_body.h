// The body of a write, which may be compressed, and may have its records in a JSON array.
#pragma once

#include <string>

#include "base/fail.h"

namespace freezeframe::web {

// Of a body as it is sent, and again once it is decompressed.
constexpr std::size_t body_size_max = 32 << 20;

enum class Coding { identity, compressed };

// From the value of Content-Encoding.
Result<Coding> parse_coding(std::string_view text);

// Fails with `usage` if it is too large once it is decompressed.
Result<std::string> unpacked(std::string body, Coding coding, std::size_t size_max = body_size_max);

// Gives the records as JSON lines. It fails if none can be read, because many senders look only at
// the status, and would count them as delivered.
Result<std::string> lines_in(std::string body, Coding coding, std::size_t size_max = body_size_max);

}  // namespace freezeframe::web
