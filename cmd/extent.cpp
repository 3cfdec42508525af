#include "reading.h"
#include "text/extent_printer.h"

namespace freezeframe::extent_command {
namespace {

Result<> show_extent(Reading& reading) {
  TRY(reading.open());
  const Extent extent =
      TRY(find_extent(reading.reader(), {}, reading.options().wait, reading.options().classes));
  return emit(print_extent(extent, reading.notation()));
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app, Reading::Scope::every_replica);
  app.remove_option(app.get_option("--tz"));
  return [reading] { return show_extent(*reading); };
}

const Command command(Section::read, "extent", "The instants of a dataset's first and last records",
                      "freezeframe extent --dataset sag", define);

}  // namespace
}  // namespace freezeframe::extent_command
