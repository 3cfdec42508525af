#include "web/read_arguments.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/fail.h"
#include "client/derive/expression.h"
#include "reader/aliases.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

constexpr std::size_t name_bytes_max = 1024;  // As for a stored channel.

template <class T>
Result<T> as_usage(Result<T> parsed) {
  if (!parsed) parsed.error().code = ErrorCode::usage;
  return parsed;
}

}  // namespace

Result<std::vector<Tag>> parse_tags(const std::vector<std::string>& texts) {
  std::vector<Tag> tags;
  for (const std::string& text : texts) {
    const std::size_t equals = text.find('=');
    if (equals == std::string::npos)
      return fail(ErrorCode::usage, "the tag '{}' is not KEY=VALUE", text);
    tags.push_back({text.substr(0, equals), text.substr(equals + 1)});
  }
  return tags;
}

Result<ReadOptions> ReadArguments::parse(const std::string& zone) const {
  ReadOptions options{.filter{.globs = globs},
                      .replica = replica,
                      .channels = channels,
                      .current_names = current_names,
                      .with_late = with_late,
                      .counts = counts};
  options.derive = derive;
  options.classes = classes;
  options.allow_lost = allow_lost;
  for (const std::string& text : derive) TRY(derive::parse_definition(text));
  for (const std::string& text : aliases) {
    if (options.aliases.emplace_back(TRY(reads::parse_alias(text))).name.size() > name_bytes_max)
      return fail(ErrorCode::usage, "the name of an alias may have {} bytes", name_bytes_max);
  }
  if (!revision.empty()) {
    const Zone in_zone = TRY(as_usage(parse_zone(zone)));
    const Result<Instant> parsed = parse_instant(revision, in_zone, wall_now());
    if (!parsed) return fail(ErrorCode::usage, "the revision: {}", parsed.error().message);
    options.revision = *parsed;
  }
  options.filter.tags = TRY(parse_tags(tags));
  options.wait = TRY(as_usage(parse_duration(wait)));
  if (options.wait < Duration{}) return fail(ErrorCode::usage, "the wait cannot be negative");
  if (replica > 2U) return fail(ErrorCode::usage, "the replica must be 0, 1 or 2");
  return options;
}

Result<Moments> Moments::parse(const std::vector<std::string>& texts, const std::string& zone) {
  const Zone in_zone = TRY(as_usage(parse_zone(zone)));
  const Instant now = wall_now();
  Moments moments;
  for (const std::string& text : texts) {
    std::optional<Instant>& instant = moments.instants_.emplace_back();
    if (text != "stable") instant = TRY(as_usage(parse_instant(text, in_zone, now)));
  }
  return moments;
}

Result<std::vector<Instant>> Moments::resolve(Reader& reader, const ReadOptions& options) const {
  const bool frontier_needed = std::ranges::count(instants_, std::optional<Instant>()) > 0;
  const Instant stable = frontier_needed ? TRY(reader.stable(options)) : Instant();
  std::vector<Instant> instants;
  instants.reserve(instants_.size());
  for (const auto& instant : instants_) instants.push_back(instant.value_or(stable));
  return instants;
}

Result<std::optional<Duration>> parse_step(const std::optional<std::string>& text) {
  if (!text) return std::optional<Duration>();
  const Result<Duration> step = parse_duration(*text);
  if (!step) return fail(ErrorCode::usage, "the step: {}", step.error().message);
  return std::optional(*step);
}

Result<std::optional<double>> parse_matrix_rate(const std::optional<std::string>& text,
                                                bool has_step, bool is_long) {
  if (!text) return std::optional<double>();
  if (has_step || is_long)
    return fail(ErrorCode::usage,
                "`rate` gives a matrix, so it goes with neither `every` nor `long`");
  double rate = 0;
  if (!absl::SimpleAtod(*text, &rate))
    return fail(ErrorCode::usage, "the rate '{}' is no number", *text);
  return std::optional(rate);
}

Result<RangeOrder> parse_order(const std::optional<std::string>& text) {
  if (!text || text == "time") return RangeOrder::time;
  if (text == "stored") return RangeOrder::stored;
  return fail(ErrorCode::usage, "the order must be `time` or `stored`, and not '{}'", *text);
}

}  // namespace freezeframe
