// A few bits that tell a record from another with its key. A token from before the verdict has
// them, so that its effect is not saved on the strength of the record that it clashed with.
#pragma once

#include "base/bytes.h"
#include "freezeframe/records.h"
#include "freezeframe/token.h"

namespace freezeframe {

// In an answer, from one that no longer has the record's values. An earlier release gives zero.
constexpr std::uint64_t content_unknown = Token::content_max + 1;

inline std::uint64_t content_of(const Record& record) {
  return Token::content_of(record.time, record.flags, record.values);
}

bool is_content_untimed(std::uint64_t content);

// Whether the one would be a retry of the other. True if either is zero.
bool contents_agree(std::uint64_t one, std::uint64_t other);

}  // namespace freezeframe
