#include "reading.h"
#include "text/digest_printer.h"
#include "verify_bundle.h"

namespace freezeframe::verify_command {
namespace {

// The history can still be checked, though not on every replica.
Result<> verify_any(Reading& reading, Instant at, const std::string& expected, const Error& why) {
  const Result<Digest> digest = reading.reader().digest(
      at, {.wait = reading.options().wait, .classes = reading.options().classes});
  if (!digest) return fail(why);
  TRY(compare_digests({ReplicaDigest{*digest}}, expected));
  return fail(why.code, "the digest is {}{}, but not every replica was checked: {}", digest->hash,
              expected.empty() ? "" : " as given", why.message);
}

Result<> verify(Reading& reading, const CLI::Option& given) {
  const std::string expected = given.empty() ? "" : TRY(parse_hash(given.results().front()));
  const Instant at = TRY(reading.open()).front();
  const Digests digests =
      reading.reader().verify(at, reading.options().wait, reading.options().classes);
  Result<> verdict = compare_digests(digests, expected);
  if (!verdict && verdict.error().code == ErrorCode::unavailable)
    return verify_any(reading, at, expected, verdict.error());
  if (verdict || verdict.error().code == ErrorCode::mismatch) {
    TRY(emit(print_comparison(at, digests, verdict.has_value(), reading.notation())));
  }
  return verdict;
}

Result<> run(Reading& reading, const CLI::App& app, BundleCheck check) {
  const auto given = [&](const char* name) { return !app.get_option(name)->empty(); };
  if (given("--bundle") == given("T"))
    return fail(ErrorCode::usage, "give either T or --bundle DIR");
  check.cluster_file = reading.cluster_file();
  if (given("T") && check.cluster_file.empty())
    return fail(ErrorCode::usage, "--cluster is required");
  if (given("T")) return verify(reading, *app.get_option("DIGEST"));
  TRY(reading.check());
  if (reading.notation() == Notation::csv || given("--dataset"))
    return fail(ErrorCode::usage, "--bundle takes neither --dataset nor --format csv");
  if (given("--class")) return fail(ErrorCode::usage, "a bundle names its own classes");
  check.wait = reading.options().wait;
  check.json = reading.notation() == Notation::json;
  return verify_bundle(check);
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app, Reading::Scope::every_replica);
  app.get_option("--cluster")->required(false);
  reading->add_instant(app, "T", "The instant, written as for `at`");
  app.add_option("DIGEST")
      ->description("What `digest` gave for it")
      ->expected(1, 2)
      ->allow_extra_args();
  const auto check = std::make_shared<BundleCheck>();
  CLI::Option* bundle =
      app.add_option("--bundle", check->folder,
                     "Or check what `export --bundle` made; against the store too, given a cluster")
          ->type_name("DIR");
  app.add_option("--key", check->key, "The public key or certificate that must have signed it")
      ->type_name("FILE")
      ->needs(bundle);
  return [reading, &app, check] { return run(*reading, app, *check); };
}

const Command command(Section::read, "verify",
                      "Check that every replica has the same snapshot, or that a bundle is whole",
                      "freezeframe verify 14:02:07.000350 9f3c51e07a2b48d6c1e5f0a7b3d29e84\n"
                      "  freezeframe verify --bundle evidence --key signer.pem",
                      define);

}  // namespace
}  // namespace freezeframe::verify_command
