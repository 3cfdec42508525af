#include "reading.h"
#include "text/digest_printer.h"

namespace freezeframe {
namespace {

Result<> verify(Reading& reading, const CLI::Option& given) {
  const std::string expected = given.empty() ? "" : TRY(parse_hash(given.results().front()));
  const Instant at = TRY(reading.open()).front();
  const Digests digests = reading.reader().verify(at, reading.options().wait);
  Result<> verdict = compare_digests(digests, expected);
  if (verdict || verdict.error().code == ErrorCode::mismatch) {
    TRY(emit(print_comparison(at, digests, verdict.has_value(), reading.notation())));
  }
  return verdict;
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app, Reading::Scope::every_replica);
  reading->add_instant(app, "T", "The instant, written as for `at`")->required();
  const CLI::Option* digest = app.add_option("DIGEST")
                                  ->description("What `digest` gave for it")
                                  ->expected(1, 2)
                                  ->allow_extra_args();
  return [reading, digest] { return verify(*reading, *digest); };
}

const Command command(Section::read, "verify", "Check that every replica has the same snapshot",
                      "freezeframe verify 14:02:07.000350 9f3c51e07a2b48d6c1e5f0a7b3d29e84",
                      define);

}  // namespace
}  // namespace freezeframe
