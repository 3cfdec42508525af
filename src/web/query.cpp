#include "web/query.h"

#include <absl/strings/numbers.h>

namespace freezeframe::web {

std::optional<std::string> Query::take(const std::string& name) {
  const auto [first, last] = left_.equal_range(name);
  if (first == last) return std::nullopt;
  return std::move(left_.extract(first).mapped());
}

std::vector<std::string> Query::take_all(const std::string& name) {
  std::vector<std::string> values;
  while (std::optional<std::string> value = take(name)) values.push_back(std::move(*value));
  return values;
}

Result<std::optional<unsigned>> Query::take_number(const std::string& name) {
  const std::optional<std::string> text = take(name);
  if (!text) return std::optional<unsigned>();
  unsigned number = 0;
  if (absl::SimpleAtoi(*text, &number)) return std::optional(number);
  return fail(ErrorCode::usage, "{}={} is not a whole number", name, *text);
}

Result<bool> Query::take_flag(const std::string& name) {
  const std::optional<std::string> text = take(name);
  bool on = text.has_value();
  if (!text || text->empty() || absl::SimpleAtob(*text, &on)) return on;
  return fail(ErrorCode::usage, "{}={} is neither true nor false", name, *text);
}

Result<std::string> Query::require(const std::string& name) {
  if (std::optional<std::string> value = take(name)) return std::move(*value);
  return fail(ErrorCode::usage, "the parameter '{}' is missing", name);
}

Result<ReadArguments> Query::take_read_arguments() {
  ReadArguments arguments;
  arguments.globs = take_all("sensors");
  arguments.tags = take_all("tag");
  arguments.classes = take_all("class");
  arguments.channels = take_all("channels");
  arguments.current_names = TRY(take_flag("current_names"));
  arguments.derive = take_all("derive");
  arguments.aliases = take_all("alias");
  arguments.counts = TRY(take_flag("counts"));
  arguments.with_late = TRY(take_flag("with_late"));
  arguments.allow_lost = TRY(take_flag("allow_lost"));
  arguments.revision = take("revision").value_or("");
  arguments.wait = take("wait").value_or(arguments.wait);
  arguments.replica = TRY(take_number("replica"));
  return arguments;
}

Result<> Query::finish() const {
  if (left_.empty()) return {};
  return fail(ErrorCode::usage, "the parameter '{}' is unknown here, or repeated",
              left_.begin()->first);
}

}  // namespace freezeframe::web
