#include "reading.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

Result<> print_digest(Reading& reading) {
  const Instant instant = TRY(reading.open()).front();
  const auto [records, hash] = TRY(reading.reader().digest(instant, reading.options()));
  const std::string at = format_instant(instant);
  if (reading.notation() == Notation::json) {
    return emit(fmt::format(R"({{"at":"{}","digest":"{}","records":{}}})", at, hash, records) +
                '\n');
  }
  if (reading.notation() == Notation::csv) {
    return emit(fmt::format("at,digest,records\n{},{},{}\n", at, hash, records));
  }
  return emit(fmt::format("{}  {}\n", hash, at));
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app, Reading::Scope::snapshot);
  reading->add_instant(app, "T", "The instant, written as for `at`")->required();
  return [reading] { return print_digest(*reading); };
}

const Command command(Section::read, "digest", "Hash the whole snapshot at an instant",
                      "freezeframe digest 2027-01-04T14:02:07.000350Z", define);

}  // namespace
}  // namespace freezeframe
