#include "write/json_record.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/fail.h"
#include "text/cells.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

using Kind = JsonRecord::Value::Kind;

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

// Python writes NaN and the infinities with no quotes, which is not JSON. This adds them, to values
// in an inner object.
std::string with_specials_quoted(std::string_view line) {
  std::string text;
  int depth = 0;
  bool in_string = false;
  while (!line.empty()) {
    std::size_t size = in_string && line[0] == '\\' ? 2 : 1;
    bool special = false;
    for (const std::string_view word : {"NaN", "Infinity", "-Infinity"}) {
      if (in_string || depth != 2 || !line.starts_with(word)) continue;
      size = word.size();
      special = true;
    }
    in_string ^= line[0] == '"';
    if (!in_string) depth += line[0] == '{' ? 1 : line[0] == '}' ? -1 : 0;
    const std::string_view taken = line.substr(0, size);
    text += special ? fmt::format("\"{}\"", taken) : std::string(taken);
    line.remove_prefix(taken.size());
  }
  return text;
}

// Takes the parser's events, because a document would keep numbers only as doubles.
class Builder final : public nlohmann::json_sax<nlohmann::json> {
 public:
  JsonRecord record;
  std::string error;

  bool null() override { return depth_ == 1 || scalar(Kind::null, ""); }
  bool boolean(bool value) override { return scalar(Kind::boolean, value ? "1" : "0"); }
  bool number_integer(number_integer_t value) override {
    return scalar(Kind::number, std::to_string(value));
  }
  bool number_unsigned(number_unsigned_t value) override {
    return scalar(Kind::number, std::to_string(value));
  }
  bool number_float(number_float_t /*value*/, const string_t& text) override {
    return scalar(Kind::number, text);
  }
  bool string(string_t& text) override { return scalar(Kind::text, text); }
  bool binary(binary_t& /*bytes*/) override { return mistake(); }
  bool start_object(std::size_t /*size*/) override { return enter(Shape::object); }
  bool start_array(std::size_t /*size*/) override { return enter(Shape::array); }
  bool end_object() override { return --depth_ >= 0; }
  bool end_array() override { return --depth_ >= 0; }

  bool key(string_t& text) override {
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

  bool parse_error(std::size_t position, const std::string& /*token*/,
                   const nlohmann::json::exception& cause) override {
    const std::string_view what = cause.what();
    const std::size_t dash = what.find(" - ");
    const std::string_view reason = what.substr(dash != what.npos ? dash + 3 : what.find("] ") + 2);
    return refuse(fmt::format("not JSON at byte {}: {}", position,
                              reason.substr(0, reason.find("; last read")).substr(0, 200)));
  }

 private:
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

  bool scalar(Kind kind, const std::string& text) {
    if (depth_ == 0 || (depth_ == 1) != (rule_->shape == Shape::scalar)) return mistake();
    if (rule_->name == Name::values) {
      record.values.push_back({inner_key_, kind, text});
      return true;
    }
    const bool is_count = rule_->name == Name::session || rule_->name == Name::seq;
    if (kind != (is_count ? Kind::number : Kind::text)) return mistake();
    return is_count ? count(text) : words(text);
  }

  bool count(const std::string& text) {
    if (rule_->name == Name::session) {
      record.session = whole_number<std::uint32_t>(text);
      return record.session || mistake();
    }
    record.seq = whole_number<std::uint64_t>(text);
    return (record.seq && *record.seq < std::uint64_t{1} << 60U) || mistake();
  }

  bool words(const std::string& text) {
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
        record.types.push_back({inner_key_, text});
        return true;
      case Name::units:
        record.units.push_back({inner_key_, text});
        return true;
      case Name::tags:
        record.tags.push_back({inner_key_, text});
        return true;
      default:
        return true;
    }
  }

  int depth_ = 0;
  const FieldRule* rule_ = nullptr;
  std::uint32_t seen_ = 0;
  std::string inner_key_;
};

}  // namespace

Result<JsonRecord> parse_json_record(std::string_view line) {
  Builder builder;
  if (!nlohmann::json::sax_parse(line, &builder)) {
    if (const std::string quoted = with_specials_quoted(line); quoted != line)
      return parse_json_record(quoted);
    return fail(Error{ErrorCode::invalid, std::move(builder.error)});
  }
  const JsonRecord& record = builder.record;
  if (record.sensor.empty()) return fail(ErrorCode::invalid, "it needs a \"sensor\"");
  if (record.values.empty()) return fail(ErrorCode::invalid, "it needs some \"values\"");
  if (record.session && !record.seq) return fail(ErrorCode::invalid, R"("session" needs a "seq")");
  return std::move(builder.record);
}

}  // namespace freezeframe
