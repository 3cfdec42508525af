#include "wire/message.h"

#include "base/codec.h"

namespace freezeframe {

bool is_bulk(const Message& message) {
  const auto* body = std::get_if<GroupMessage>(&message.body);
  return body == nullptr || std::holds_alternative<Fetched>(*body) ||
         std::holds_alternative<Append>(*body);
}

void encode_message(const Message& message, Bytes& out) { codec::Writer(out).put(message); }

Result<Message> decode_message(ByteSpan bytes, const SharedBytes* whole) {
  return deserialize<Message>(bytes, whole);
}

}  // namespace freezeframe
