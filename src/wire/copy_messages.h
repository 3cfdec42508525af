// How a replica copies a peer's base, or one file of history to repair its own.
#pragma once

#include <variant>

#include "base/bytes.h"

namespace freezeframe {

// A file of history is named by its checksum, so equal names mean equal bytes on any replica.
enum class FileName : std::uint64_t {};

// Asks for whatever the peer's base is now. The answer gives its name, for the chunks after it.
constexpr FileName current_base{0};

struct AskChunk {
  std::uint64_t serial = 0;  // Repeated in the answer.
  FileName file{};
  std::uint64_t offset = 0;
};

struct FileChunk {
  std::uint64_t serial = 0;
  FileName file{};
  std::uint64_t offset = 0;
  std::uint64_t file_size = 0;
  SharedBytes bytes;  // Empty if the peer has no such file.
};

using CopyMessage = std::variant<AskChunk, FileChunk>;

}  // namespace freezeframe
