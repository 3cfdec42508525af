#include "reading.h"
#include "text/time_text.h"

namespace freezeframe::at_command {
namespace {

Result<> print_picture(Reading& reading) {
  const Instant at = TRY(reading.open()).front();
  const Picture picture = TRY(reading.reader().at(at, reading.options()));
  const Records& records = *picture.records;
  if (reading.raw() || (reading.notation() == Notation::csv && records.empty())) {
    fmt::print(stderr, "at {}: {} sensors\n", format_instant(at), records.size());
  }
  TRY(reading.raw() ? emit_raw(records, false) : reading.output().picture(picture));
  reading.print_notices(picture);
  return {};
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app);
  reading
      ->add_instant(app, "T",
                    "2027-01-04T14:02:07.000350Z, 14:02:07.000350, @NANOSECONDS, now, now-5s or "
                    "stable")
      ->required();
  reading->add_long(app);
  return [reading] { return print_picture(*reading); };
}

const Command command(Section::read, "at", "Show what every sensor showed at an instant",
                      "freezeframe at 14:02:07.000350 --sensors 'north/*'", define);

}  // namespace
}  // namespace freezeframe::at_command
