#include "text/extent_printer.h"

#include <fmt/format.h>

#include "text/time_text.h"

namespace freezeframe {

std::string print_extent(const Extent& extent, Notation notation) {
  const auto cell = [&](std::optional<Instant> instant) -> std::string {
    if (notation == Notation::json) return instant ? '"' + format_instant(*instant) + '"' : "null";
    return instant ? format_instant(*instant) : notation == Notation::csv ? "" : "-";
  };
  const char* form =
      notation == Notation::json  ? "{{\"first\":{0},\"last\":{1},\"stable\":{2},\"from\":{3}}}\n"
      : notation == Notation::csv ? "first,last,stable,from\n{0},{1},{2},{3}\n"
                                  : "first   {0}\nlast    {1}\nstable  {2}\nspan    {3} {1}\n";
  return fmt::format(fmt::runtime(form), cell(extent.first), cell(extent.last), cell(extent.stable),
                     cell(extent.from()));
}

}  // namespace freezeframe
