// How far a feed of changes has got, and the text that its consumer stores.
#pragma once

#include "wire/query.h"

namespace freezeframe::reads {

// It is stored by consumers, so new fields go at the end.
struct FeedCursor {
  Life life{};
  std::uint64_t selection = 0;  // A hash of all that decides which records it gives.
  std::uint64_t losses = 0;     // A hash of the dataset's lost spans that began before `through`.

  // The final records have been given up to this instant, and then up to that position.
  Instant through;
  std::optional<RangePosition> after;

  // The late ones that were logged by this instant have been given. So have those that were logged
  // by `through`, up to that position.
  Instant logged;
  std::optional<RangePosition> late_after;

  bool operator==(const FeedCursor&) const = default;
};

std::string format_cursor(const FeedCursor& cursor);
Result<FeedCursor> parse_cursor(std::string_view text);

}  // namespace freezeframe::reads
