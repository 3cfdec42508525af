#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "reading.h"
#include "text/json_line.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

using Digests = std::vector<Result<ReplicaDigest>>;

// Takes the hash alone, or the whole line that `digest` printed.
Result<std::string> parse_hash(const std::string& text) {
  constexpr std::size_t digits = 32;
  const std::string hash = CLI::detail::to_lower(text.substr(0, text.find(' ')));
  if (hash.size() == digits && hash.find_first_not_of("0123456789abcdef") == std::string::npos) {
    return hash;
  }
  return fail(ErrorCode::usage, "'{}' is not a digest, which has {} hexadecimal digits", text,
              digits);
}

// Names each group in which two positions disagree.
std::string differences(const ReplicaDigest& a, const ReplicaDigest& b) {
  std::string text;
  for (const ReplicaDigest::Share& left : a.shares) {
    const auto right = std::ranges::find(b.shares, left.group, &ReplicaDigest::Share::group);
    if (right == b.shares.end() || right->digest == left.digest) continue;
    text +=
        fmt::format("; in group {}, node {} has {} ({} records) and node {} has {} ({} records)",
                    raw(left.group), raw(left.node), left.digest.hash, left.digest.records,
                    raw(right->node), right->digest.hash, right->digest.records);
  }
  return text;
}

// A difference among those that answered matters more than one that did not answer.
Result<> judge(const Digests& digests, const std::string& expected) {
  const auto first = std::ranges::find_if(digests, [](const auto& one) { return one.has_value(); });
  for (const auto& other : digests) {
    if (other && other->digest != (*first)->digest) {
      return fail(ErrorCode::mismatch, "the replicas differ{}", differences(**first, *other));
    }
  }
  if (first != digests.end() && !expected.empty() && (*first)->digest.hash != expected) {
    return fail(ErrorCode::mismatch, "the snapshot's digest is {}, not {}", (*first)->digest.hash,
                expected);
  }
  for (const auto& one : digests) {
    if (!one) return fail(one.error());
  }
  return {};
}

std::string report(const std::string& at, const Digests& digests, bool agree, Notation notation) {
  nlohmann::ordered_json replicas = nlohmann::json::array();
  std::string csv = "at,replica,digest,records\n";
  Table table({"replica", "digest", "records"});
  for (std::size_t position = 0; position < digests.size(); ++position) {
    if (!digests[position]) continue;
    const auto& [records, hash] = digests[position]->digest;
    replicas.push_back({{"replica", position}, {"digest", hash}, {"records", records}});
    csv += fmt::format("{},{},{},{}\n", at, position, hash, records);
    table.add({std::to_string(position), hash, std::to_string(records)});
  }
  if (notation == Notation::csv) return csv;
  if (notation == Notation::table) {
    return fmt::format("at {}: {}\n{}", at, agree ? "every replica agrees" : "digests differ",
                       table.take());
  }
  const nlohmann::ordered_json whole{{"at", at},
                                     {"agree", agree},
                                     {"digest", agree ? replicas[0]["digest"] : nullptr},
                                     {"replicas", replicas}};
  return json_line(whole);
}

Result<> verify(Reading& reading, const CLI::Option& given) {
  const std::string expected = given.empty() ? "" : TRY(parse_hash(given.results().front()));
  const Instant at = TRY(reading.open()).front();
  const Digests digests = reading.reader().verify(at, reading.options().wait);
  Result<> verdict = judge(digests, expected);
  if (verdict || verdict.error().code == ErrorCode::mismatch) {
    TRY(emit(report(format_instant(at), digests, verdict.has_value(), reading.notation())));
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
