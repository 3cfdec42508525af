#include "reading.h"
#include "text/digest_printer.h"

namespace freezeframe::digest_command {
namespace {

Result<> show_digest(Reading& reading) {
  const Instant instant = TRY(reading.open()).front();
  const Digest digest = TRY(reading.reader().digest(instant, reading.options()));
  return emit(print_digest(instant, digest, reading.notation()));
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app, Reading::Scope::snapshot);
  reading->add_instant(app, "T", "The instant, written as for `at`")->required();
  return [reading] { return show_digest(*reading); };
}

const Command command(Section::read, "digest", "Hash the whole snapshot at an instant",
                      "freezeframe digest 2027-01-04T14:02:07.000350Z", define);

}  // namespace
}  // namespace freezeframe::digest_command
