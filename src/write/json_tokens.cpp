#include "write/json_tokens.h"

#include <array>
#include <nlohmann/json.hpp>

namespace freezeframe {
namespace {

using Kind = JsonTokens::Kind;

constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

constexpr auto words = std::to_array<JsonTokens::Token>({{Kind::boolean, "true"},
                                                         {Kind::boolean, "false"},
                                                         {Kind::null, "null"},
                                                         {Kind::special, "NaN"},
                                                         {Kind::special, "Infinity"},
                                                         {Kind::special, "-Infinity"}});

bool is_digit(char c) { return c >= '0' && c <= '9'; }
bool is_space(char c) { return c == ' ' || c == '\t' || c == '\r' || c == '\n'; }
bool is_mark(char c) {
  return c == ':' || c == ',' || c == '{' || c == '}' || c == '[' || c == ']';
}

}  // namespace

JsonTokens::JsonTokens(std::string_view line)
    : line_(line), at_(line.starts_with(byte_order_mark) ? byte_order_mark.size() : 0) {}

JsonTokens::Token JsonTokens::next() {
  while (is_space(peek())) ++at_;
  start_ = at_;
  if (at_ == line_.size()) return {};
  if (is_mark(peek())) return {Kind::mark, line_.substr(at_++, 1)};
  if (peek() == '"') return take_text();
  if (is_digit(peek())) return take_number();
  for (const Token& word : words) {
    if (!line_.substr(at_).starts_with(word.text)) continue;
    at_ += word.text.size();
    return word;
  }
  return peek() == '-' ? take_number() : Token{Kind::mistake, "text needs double quotes"};
}

bool JsonTokens::skip_digits() {
  const std::size_t first = at_;
  while (is_digit(peek())) ++at_;
  return at_ > first;
}

JsonTokens::Token JsonTokens::take_number() {
  const auto skip = [this](char c) {
    const bool found = peek() == c;
    at_ += found ? 1 : 0;
    return found;
  };
  skip('-');
  bool is_whole = skip('0') || skip_digits();
  if (is_whole && skip('.')) is_whole = skip_digits();
  if (is_whole && (skip('e') || skip('E'))) {
    if (!skip('+')) skip('-');
    is_whole = skip_digits();
  }
  if (!is_whole) return {Kind::mistake, "a number lacks a digit"};
  const std::string_view text = line_.substr(start_, at_ - start_);
  return {Kind::number, text == "-0" ? "0" : text};
}

// The library checks and decodes any text that is not plain ASCII.
JsonTokens::Token JsonTokens::take_text() {
  bool is_plain = true;
  std::size_t end = at_ + 1;
  for (; end < line_.size() && line_[end] != '"'; ++end) {
    if (line_[end] >= ' ' && line_[end] <= '~' && line_[end] != '\\') continue;
    is_plain = false;
    if (line_[end] == '\\') ++end;
  }
  if (end >= line_.size()) return {Kind::mistake, "text lacks its closing quote"};
  at_ = end + 1;
  if (is_plain) return {Kind::text, line_.substr(start_ + 1, end - start_ - 1)};
  const auto text = nlohmann::json::parse(line_.substr(start_, at_ - start_), nullptr, false);
  if (!text.is_string())
    return {Kind::mistake, "text has a bad escape or a control character, or is not UTF-8"};
  unescaped_ = text.get<std::string>();
  return {Kind::text, unescaped_};
}

}  // namespace freezeframe
