#include "client/cursor.h"

#include <absl/strings/escaping.h>

#include "base/codec.h"
#include "formats/characters.h"

namespace freezeframe::reads {
namespace {

constexpr std::string_view cursor_prefix = "c1-";

}  // namespace

std::string format_cursor(const FeedCursor& cursor) {
  Bytes bytes = serialize(cursor);
  const std::uint64_t sum = checksum(bytes);
  bytes.resize(bytes.size() + sizeof sum);
  store(&bytes[bytes.size() - sizeof sum], sum);
  const std::string_view text = formats::as_text(bytes);
  return std::string(cursor_prefix) + absl::WebSafeBase64Escape({text.data(), text.size()});
}

Result<FeedCursor> parse_cursor(std::string_view text) {
  auto refusal = fail(ErrorCode::usage, "that is not a cursor of `changes`, or is damaged");
  if (!text.starts_with(cursor_prefix)) return refusal;
  text.remove_prefix(cursor_prefix.size());
  std::string decoded;
  if (!absl::WebSafeBase64Unescape({text.data(), text.size()}, &decoded) ||
      decoded.size() < sizeof(std::uint64_t))
    return refusal;
  const ByteSpan all = formats::as_bytes(decoded);
  const ByteSpan bytes = all.first(all.size() - sizeof(std::uint64_t));
  if (checksum(bytes) != load<std::uint64_t>(&all[bytes.size()])) return refusal;
  Result<FeedCursor> cursor = deserialize<FeedCursor>(bytes);
  const bool is_sound = cursor && beginning_of_time <= cursor->logged &&
                        cursor->logged <= cursor->through && cursor->through < end_of_time;
  return is_sound ? cursor : refusal;
}

}  // namespace freezeframe::reads
