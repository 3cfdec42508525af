#include "text/extent_printer.h"

#include <fmt/format.h>

#include "text/time_text.h"

namespace freezeframe {

std::string print_extent(const Extent& extent, Notation notation) {
  const auto cell = [&](std::optional<Instant> instant) -> std::string {
    if (notation == Notation::json) return instant ? '"' + format_instant(*instant) + '"' : "null";
    return instant ? format_instant(*instant) : notation == Notation::csv ? "" : "-";
  };
  const char* form = notation == Notation::json  ? "{{\"first\":{},\"last\":{},\"stable\":{}}}\n"
                     : notation == Notation::csv ? "first,last,stable\n{},{},{}\n"
                                                 : "first   {}\nlast    {}\nstable  {}\n";
  return fmt::format(fmt::runtime(form), cell(extent.first), cell(extent.last),
                     cell(extent.stable));
}

}  // namespace freezeframe
