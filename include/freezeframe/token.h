// A token names something that a later record may give as its cause: a record, or a read.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "freezeframe/error.h"
#include "freezeframe/ids.h"
#include "freezeframe/time.h"

namespace freezeframe {

// Plain data. It is good within its dataset, in any process, before or after its record is acked.
struct Token {
  std::optional<Key> key;  // Empty for a read.
  GroupId group{};         // The sensor's group when the record was appended, or an earlier one.
  Instant instant;  // Of a read. For a record, a hint: it is not stamped or rejected before this.
  std::uint16_t life = 0;  // Stands for its dataset's, unless it is 0.
  // Stands for the record's time and values, unless it is 0. If its key proves to have a record
  // with others, this one was a `conflict`, and so its effects are rejected.
  std::uint64_t content = 0;
  // Only from the verdict `saved`: the record's stamp is `instant` and this. Its effects ask
  // nobody.
  std::optional<std::uint32_t> logical;

  static constexpr std::uint64_t content_max = (std::uint64_t{1} << 46) - 1;
  static std::uint64_t content_of(SensorTime time, std::uint32_t flags,
                                  std::span<const std::uint8_t> values);

  static constexpr std::uint16_t mark_of(Life life) {
    return life == Life{} ? 0 : static_cast<std::uint16_t>(raw(life) >> 1 | 0x8000);
  }

  static Token of_record(Key key, GroupId group, Instant not_before = beginning_of_time,
                         Life life = {}) {
    return {key, group, not_before, mark_of(life)};
  }
  static Token of_read(Instant at) { return {std::nullopt, GroupId{}, at}; }

  // The text of a saved record's token leaves its group out.
  bool operator==(const Token& other) const {
    return key == other.key && instant == other.instant && life == other.life &&
           content == other.content && (group == other.group || (logical && other.logical));
  }
};

// Letters, digits and hyphens, with a checksum against slips in copying.
std::string format_token(const Token& token);
Result<Token> parse_token(std::string_view text);

}  // namespace freezeframe
