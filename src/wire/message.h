// Everything that one process says to another.
#pragma once

#include "wire/copy_messages.h"
#include "wire/directory_messages.h"
#include "wire/group_messages.h"
#include "wire/key_messages.h"
#include "wire/read_messages.h"

namespace freezeframe {

constexpr std::uint16_t wire_version = 1;

// The largest encoded message. Whatever may grow past it is sent in pages.
constexpr std::size_t message_size_max = 32 << 20;

struct Message {
  GroupId group{};
  std::variant<GroupMessage, CopyMessage, KeyMessage, ReadMessage, DirectoryMessage> body;
};

// Whether it may be large, so that it must not travel between nodes ahead of rows.
bool is_bulk(const Message& message);

// Appends the encoding to `out`.
void encode_message(const Message& message, Bytes& out);

// Safe on any bytes.
Result<Message> decode_message(ByteSpan bytes, const SharedBytes* whole = nullptr);

}  // namespace freezeframe
