// Reads an answer and writes it out, in the same bytes for a command and for HTTP.
#pragma once

#include "freezeframe/reader.h"
#include "text/cells.h"

namespace freezeframe {

struct AnswerOutput {
  Reader& reader;
  const ReadOptions& options;
  Notation notation = Notation::json;
  bool is_arrow = false;  // In place of the notation.
  bool is_long = false;   // Records get a row for each channel.
  std::function<Result<>(std::string_view)> write;

  Result<> picture(const Picture& picture) const;

  // These give the number of records, pictures or events.
  Result<std::size_t> range(Instant from, Instant to, RangeOrder order) const;
  Result<std::size_t> pictures(Instant from, Instant to, Duration step) const;
  Result<std::size_t> events(Instant from, Instant to,
                             const std::vector<std::string>& conditions) const;

  Result<> rejected(Instant from, Instant to, bool every_reason) const;

  // In windows of `step` on the clock's grid, or else in `points` equal ones.
  Result<> summary(Instant from, Instant to, std::uint32_t points,
                   std::optional<Duration> step) const;

  Result<> ranking(Instant from, Instant to, const std::string& condition) const;
  Result<> gaps(const Gaps& found) const;
};

using EachRejected = std::function<Result<>(const Records&, std::span<const Verdict>)>;

// Passes on only the records that were rejected as `late`.
EachRejected only_late(EachRejected each);

}  // namespace freezeframe
