// A token names something that a later record may give as its cause: a record, or a read.
#pragma once

#include <optional>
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

  static Token of_record(Key key, GroupId group, Instant not_before = beginning_of_time) {
    return {key, group, not_before};
  }
  static Token of_read(Instant at) { return {std::nullopt, GroupId{}, at}; }

  bool operator==(const Token&) const = default;
};

// Letters, digits and hyphens, with a checksum against slips in copying.
std::string format_token(const Token& token);
Result<Token> parse_token(std::string_view text);

}  // namespace freezeframe
