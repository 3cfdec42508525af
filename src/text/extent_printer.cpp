#include "text/extent_printer.h"

#include <fmt/format.h>

#include "text/time_text.h"

namespace freezeframe {

std::string print_extent(const Extent& extent, Notation notation) {
  const auto cell = [&](std::optional<Instant> instant) -> std::string {
    if (notation == Notation::json) return instant ? '"' + format_instant(*instant) + '"' : "null";
    return instant ? format_instant(*instant) : notation == Notation::csv ? "" : "-";
  };
  const std::array ends{cell(extent.first), cell(extent.last), cell(extent.stable),
                        cell(extent.from())};
  if (notation == Notation::csv)
    return fmt::format("first,last,stable,from\n{}\n", fmt::join(ends, ","));
  std::vector<std::string> spans;
  spans.reserve(extent.spans.size());
  for (const auto& [from, to] : extent.spans)
    spans.push_back(cell(from) + (notation == Notation::json ? "," : " ") + cell(to));
  if (notation == Notation::json) {
    const bool is_whole =
        spans.empty() || (spans.size() == 1 && extent.spans[0].second == extent.last);
    const std::string parts =
        is_whole ? "" : fmt::format(R"(,"spans":[[{}]])", fmt::join(spans, "],["));
    return fmt::format(R"({{"first":{},"last":{},"stable":{},"from":{}{}}})", ends[0], ends[1],
                       ends[2], ends[3], parts) +
           "\n";
  }
  if (spans.empty()) spans = {ends[3] + " " + ends[1]};
  return fmt::format("first   {}\nlast    {}\nstable  {}\nspan    {}\n", ends[0], ends[1], ends[2],
                     fmt::join(spans, "\nspan    "));
}

}  // namespace freezeframe
