#include "client/doubt_tag.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "text/time_text.h"

namespace freezeframe {

std::vector<DoubtedSpan> doubted_spans(const std::vector<Tag>& tags) {
  const auto tag = std::ranges::find(tags, doubt_tag, &Tag::key);
  if (tag == tags.end()) return {};
  std::vector<std::string> intervals;
  boost::split(intervals, tag->value, boost::is_any_of(","));
  std::vector<DoubtedSpan> spans;
  for (const std::string_view interval : intervals) {
    const std::size_t slash = interval.find('/');
    if (slash == std::string_view::npos) continue;
    const std::string_view start = interval.substr(0, slash);
    const Result<Instant> from = start == open_start ? beginning_of_time : parse_instant(start);
    const Result<Instant> to = parse_instant(interval.substr(slash + 1));
    if (from && to) spans.push_back({*from, *to});
  }
  return spans;
}

bool doubts_all_of(const std::vector<Tag>& tags, DoubtedSpan span) {
  return std::ranges::any_of(doubted_spans(tags), [&](const DoubtedSpan& each) {
    return each.from <= span.from && span.to <= each.to;
  });
}

void add_doubt(std::vector<Tag>& tags, DoubtedSpan span) {
  std::vector<DoubtedSpan> all = doubted_spans(tags);
  all.push_back(span);
  std::string text;
  for (const auto& [from, to] : all) {
    text += fmt::format("{}{}/{}", text.empty() ? "" : ",",
                        from == beginning_of_time ? std::string(open_start) : format_instant(from),
                        format_instant(to));
  }
  std::erase_if(tags, [](const Tag& tag) { return tag.key == doubt_tag; });
  tags.push_back({std::string(doubt_tag), join_intervals(text)});
}

}  // namespace freezeframe
