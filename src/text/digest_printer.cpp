#include "text/digest_printer.h"

#include <absl/strings/ascii.h>

#include "base/fail.h"
#include "text/json_line.h"
#include "text/table.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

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

}  // namespace

std::string print_digest(Instant instant, const Digest& digest, Notation notation) {
  const std::string at = format_instant(instant);
  const auto& [records, hash] = digest;
  if (notation == Notation::json) {
    return fmt::format(R"({{"at":"{}","digest":"{}","records":{}}})", at, hash, records) + '\n';
  }
  if (notation == Notation::csv)
    return fmt::format("at,digest,records\n{},{},{}\n", at, hash, records);
  return fmt::format("{}  {}\n", hash, at);
}

Result<std::string> parse_hash(const std::string& text) {
  constexpr std::size_t digits = 32;
  std::string hash = absl::AsciiStrToLower(text.substr(0, text.find(' ')));
  if (hash.size() == digits && hash.find_first_not_of("0123456789abcdef") == std::string::npos) {
    return hash;
  }
  return fail(ErrorCode::usage, "'{}' is not a digest, which has {} hexadecimal digits", text,
              digits);
}

Result<> compare_digests(const Digests& digests, const std::string& expected) {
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

std::string print_comparison(Instant instant, const Digests& digests, bool agree,
                             Notation notation) {
  const std::string at = format_instant(instant);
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

}  // namespace freezeframe
