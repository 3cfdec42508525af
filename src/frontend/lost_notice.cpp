#include "frontend/lost_notice.h"

#include <fmt/format.h>

#include <algorithm>

#include "frontend/gap_notice.h"
#include "text/time_text.h"

namespace freezeframe {

std::string LostNotice::text() const {
  if (!sensors) return "it was not checked for lost records: " + why_not.message;
  return sentence_naming(*sensors,
                         "last reported before a lost span ended, and may be out of date");
}

std::vector<LostSpan> spans_left_out(const Dataset& dataset, Instant from, Instant to,
                                     const ReadOptions& options) {
  std::vector<LostSpan> spans;
  for (const auto& [after, through] : dataset.lost_spans()) {
    const LostSpan part{std::max(after, from), std::min(through, to)};
    if (options.allow_lost && part.after < part.through) spans.push_back(part);
  }
  return spans;
}

std::string describe_left_out(std::span<const LostSpan> spans) {
  std::string text;
  for (const auto& [after, through] : spans) {
    text += fmt::format("{} ({}, {}]", text.empty() ? "lost instants were read as a gap:" : ",",
                        format_instant(after), format_instant(through));
  }
  return text;
}

Instant lost_through_by(const Dataset& dataset, Instant at) {
  Instant last = beginning_of_time;
  for (const auto& [after, through] : dataset.lost_spans()) {
    if (through <= at) last = std::max(last, through);
  }
  return last;
}

// Rows only get newer, so the first picture after the lost span has all that are out of date.
LostNotice find_lost_notice(Reader& reader, Instant from, Instant to, Duration step,
                            const ReadOptions& options) {
  const Instant lost_through = lost_through_by(*reader.dataset(), to);
  if (lost_through == beginning_of_time) return {std::vector<std::string>()};
  const Instant start = std::max(from, lost_through);
  const Duration to_first = step - start.time_since_epoch() % step;
  if (to_first > to - start) return {std::vector<std::string>()};
  const Result<Picture> first = reader.at(start + to_first, options);
  return first ? find_lost_notice(reader, *first, options) : LostNotice{.why_not = first.error()};
}

LostNotice find_lost_notice(Reader& reader, const Picture& picture, const ReadOptions& options) {
  const Instant lost_through = lost_through_by(*reader.dataset(), picture.at);
  std::vector<std::string> names;
  if (lost_through == beginning_of_time) return {names};
  const auto dataset = reader.dataset_of(picture, options);
  if (!dataset) return {.why_not = dataset.error()};
  const Records& records = *picture.records;
  for (std::size_t row = 0; row < records.size(); ++row) {
    if (records.stamp[row] < lost_through)
      names.push_back((*dataset)->find(records.sensor[row])->name);
  }
  return {std::move(names)};
}

}  // namespace freezeframe
