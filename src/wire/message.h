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
  // I1. Of the dataset, or of the cluster, that the sender takes the group to be part of. Zero if
  // it does not say, as an earlier release does not.
  Life life{};
};

// What a replica that knows no life says in place of one.
constexpr Life no_config_yet{2};
constexpr Life from_before_lives{4};

constexpr bool is_known(Life life) { return raw(life) % 2 == 1; }
constexpr bool differ(Life one, Life other) {
  return is_known(one) && is_known(other) && one != other;
}

// Whether it may be large, so that it must not travel between nodes ahead of rows.
bool is_bulk(const Message& message);

// Appends the encoding to `out`.
void encode_message(const Message& message, Bytes& out);

// Safe on any bytes.
Result<Message> decode_message(ByteSpan bytes, const SharedBytes* whole = nullptr);

}  // namespace freezeframe
