#include "write/json_record.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/fail.h"
#include "text/cells.h"
#include "text/time_text.h"
#include "write/json_tokens.h"

namespace freezeframe {
namespace {

using Kind = JsonRecord::Value::Kind;

constexpr std::size_t values_usual = 6;

enum class Shape { scalar, object, array };
enum class Name { sensor, time, session, seq, values, causes, flags, types, units, tags, ignored };

struct FieldRule {
  std::string_view key;
  Name name;
  Shape shape;
  std::string_view expected;
};

// "stamp" and "state" are let through so that the output of `range` can be written elsewhere.
constexpr std::array<FieldRule, 12> rules{{
    {"sensor", Name::sensor, Shape::scalar, "a name in quotes"},
    {"time", Name::time, Shape::scalar, "RFC 3339, or '@' and nanoseconds, in quotes"},
    {"values", Name::values, Shape::object, "an object of numbers, such as {\"volts\": 230.1}"},
    {"session", Name::session, Shape::scalar, "a whole number from 0 to 4294967295"},
    {"seq", Name::seq, Shape::scalar, "a whole number from 0 to 2^60 - 1"},
    {"causes", Name::causes, Shape::array, "a list of tokens in quotes"},
    {"flags", Name::flags, Shape::array, "a list of unlocked, leap_second, bad_data or trigger"},
    {"types", Name::types, Shape::object, "an object such as {\"count\": \"int64\"}"},
    {"units", Name::units, Shape::object, "an object such as {\"volts\": \"V\"}"},
    {"tags", Name::tags, Shape::object, "an object such as {\"bay\": \"north\"}"},
    {"stamp", Name::ignored, Shape::scalar, "text"},
    {"state", Name::ignored, Shape::scalar, "text"},
}};

template <class Number>
std::optional<Number> whole_number(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

// The store sets these itself, so they are let through and dropped.
constexpr std::uint32_t stores_flags = flag::corrected | flag::lifted | flag::untimed | flag::late;

// Each step gives false once there is an error.
class Builder {
 public:
  JsonRecord record;
  std::string error;

  explicit Builder(std::string_view line) : tokens_(line) {}

  bool read() {
    if (!value(tokens_.next())) return false;
    const JsonTokens::Token after = tokens_.next();
    return after.kind == JsonTokens::Kind::end || unexpected(after, "the end of the line");
  }

 private:
  bool value(JsonTokens::Token token) {
    switch (token.kind) {
      case JsonTokens::Kind::text:
        return scalar(Kind::text, token.text);
      case JsonTokens::Kind::number:
        return scalar(Kind::number, token.text);
      case JsonTokens::Kind::boolean:
        return scalar(Kind::boolean, token.text == "true" ? "1" : "0");
      case JsonTokens::Kind::null:
        return depth_ == 1 || scalar(Kind::null, "");
      case JsonTokens::Kind::special:
        return depth_ == 2 && rule_->shape == Shape::object ? scalar(Kind::text, token.text)
                                                            : unexpected(token, "a value");
      default:
        if (token.is('{')) return members(Shape::object, '}');
        return token.is('[') ? members(Shape::array, ']') : unexpected(token, "a value");
    }
  }

  bool members(Shape shape, char closing) {
    if (!enter(shape)) return false;
    JsonTokens::Token token = tokens_.next();
    for (bool more = !token.is(closing); more;) {
      if (!(shape == Shape::object ? member(token) : value(token))) return false;
      token = tokens_.next();
      more = token.is(',');
      if (more) token = tokens_.next();
    }
    --depth_;
    return token.is(closing) || unexpected(token, fmt::format("',' or '{}'", closing));
  }

  bool member(JsonTokens::Token name) {
    if (name.kind != JsonTokens::Kind::text) return unexpected(name, "a name in double quotes");
    if (!key(name.text)) return false;
    const JsonTokens::Token colon = tokens_.next();
    return colon.is(':') ? value(tokens_.next()) : unexpected(colon, "':'");
  }

  bool key(std::string_view text) {
    if (depth_ > 1) {
      inner_key_ = text;
      return true;
    }
    rule_ = std::ranges::find(rules, text, &FieldRule::key);
    if (rule_ == rules.end()) {
      return refuse(fmt::format(R"("{}" is not a field of a record; readings go inside "values")",
                                text.substr(0, 80)));
    }
    const std::uint32_t bit = 1U << (rule_ - rules.begin());
    if ((std::exchange(seen_, seen_ | bit) & bit) == 0) return true;
    return refuse(fmt::format("\"{}\" is given twice", text));
  }

  bool unexpected(JsonTokens::Token token, std::string_view wanted) {
    const bool says_why = token.kind == JsonTokens::Kind::mistake;
    return refuse(fmt::format("not JSON at byte {}: {}{}", tokens_.position(),
                              says_why ? "" : "expected ", says_why ? token.text : wanted));
  }

  bool refuse(std::string why) {
    error = std::move(why);
    return false;
  }

  bool mistake() {
    if (depth_ == 0) return refuse("each line must be one JSON object");
    if (depth_ > 1 && rule_->name == Name::values) {
      return refuse(fmt::format(R"(the value of "{}" must be a number, true, false, null or "NaN")",
                                inner_key_));
    }
    return refuse(fmt::format("\"{}\" must be {}", rule_->key, rule_->expected));
  }

  bool enter(Shape shape) {
    const bool fits = depth_ == 0 ? shape == Shape::object : depth_ == 1 && shape == rule_->shape;
    if (!fits) return mistake();
    ++depth_;
    return true;
  }

  template <class T, class Into>
  bool take(Result<T> parsed, Into into) {
    if (!parsed) return refuse(fmt::format("\"{}\": {}", rule_->key, parsed.error().message));
    into(std::move(*parsed));
    return true;
  }

  bool scalar(Kind kind, std::string_view text) {
    if (depth_ == 0 || (depth_ == 1) != (rule_->shape == Shape::scalar)) return mistake();
    if (rule_->name == Name::values) {
      if (record.values.empty()) record.values.reserve(values_usual);
      record.values.push_back({std::move(inner_key_), kind, std::string(text)});
      return true;
    }
    const bool is_count = rule_->name == Name::session || rule_->name == Name::seq;
    if (kind != (is_count ? Kind::number : Kind::text)) return mistake();
    return is_count ? count(text) : words(text);
  }

  bool count(std::string_view text) {
    if (rule_->name == Name::session) {
      record.session = whole_number<std::uint32_t>(text);
      return record.session || mistake();
    }
    record.seq = whole_number<std::uint64_t>(text);
    return (record.seq && *record.seq < std::uint64_t{1} << 60U) || mistake();
  }

  bool words(std::string_view text) {
    switch (rule_->name) {
      case Name::sensor:
        record.sensor = text;
        return true;
      case Name::time:
        return take(parse_instant(text), [&](Instant time) { record.time = time; });
      case Name::causes:
        return take(parse_token(text), [&](Token token) { record.causes.push_back(token); });
      case Name::flags:
        record.flags |= flag_named(text).value_or(0) & ~stores_flags;
        return flag_named(text) || mistake();
      case Name::types:
        record.types.push_back({inner_key_, std::string(text)});
        return true;
      case Name::units:
        record.units.push_back({inner_key_, std::string(text)});
        return true;
      case Name::tags:
        record.tags.push_back({inner_key_, std::string(text)});
        return true;
      default:
        return true;
    }
  }

  JsonTokens tokens_;
  int depth_ = 0;
  const FieldRule* rule_ = nullptr;
  std::uint32_t seen_ = 0;
  std::string inner_key_;
};

}  // namespace

Result<JsonRecord> parse_json_record(std::string_view line) {
  Builder builder(line);
  if (!builder.read()) return fail(Error{ErrorCode::invalid, std::move(builder.error)});
  const JsonRecord& record = builder.record;
  if (record.sensor.empty()) return fail(ErrorCode::invalid, "it needs a \"sensor\"");
  if (record.values.empty()) return fail(ErrorCode::invalid, "it needs some \"values\"");
  if (record.session && !record.seq) return fail(ErrorCode::invalid, R"("session" needs a "seq")");
  return std::move(builder.record);
}

}  // namespace freezeframe
