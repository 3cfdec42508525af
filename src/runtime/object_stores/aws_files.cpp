#include "runtime/object_stores/aws_files.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>

#include <optional>
#include <sstream>

namespace freezeframe::runtime {
namespace {

std::string heading_in(std::string_view text) {
  std::string heading;
  std::string unquoted(text);
  std::erase_if(unquoted, [](char c) { return c == '"' || c == '\''; });
  std::istringstream words(unquoted);
  for (std::string word; words >> word;) heading += (heading.empty() ? "" : " ") + word;
  return heading;
}

// The library's parser of INI files knows neither nested keys nor `key: value`.
class Parser {
 public:
  AwsSections sections;

  Result<> take(std::string_view line) {
    const std::string_view text = boost::trim_copy(line);
    if (text.empty() || text.starts_with('#') || text.starts_with(';')) return {};
    const auto indent = static_cast<std::size_t>(text.data() - line.data());
    if (last_key_ && indent > last_indent_) {
      std::string& value = section_->at(*last_key_);
      if (value.empty()) {
        TRY(add(*last_key_ + ".", text, "="));
      } else {
        value.append("\n").append(text);
      }
      return {};
    }
    if (text.starts_with('[')) return begin_section(text);
    if (section_ == nullptr) return fail(ErrorCode::denied, "it is before the first [heading]");
    last_key_ = TRY(add("", text, "=:"));
    last_indent_ = indent;
    return {};
  }

 private:
  Result<> begin_section(std::string_view text) {
    const std::size_t end = text.find(']');
    if (end == std::string_view::npos) return fail(ErrorCode::denied, "the heading lacks its ']'");
    const auto [section, is_new] = sections.try_emplace(heading_in(text.substr(1, end - 1)));
    if (!is_new) return fail(ErrorCode::denied, "the heading is given twice");
    section_ = &section->second;
    last_key_.reset();
    return {};
  }

  // Gives the key.
  Result<std::string> add(const std::string& prefix, std::string_view text, const char* signs) {
    const std::size_t sign = text.find_first_of(signs);
    if (sign == 0 || sign == std::string_view::npos)
      return fail(ErrorCode::denied, "expected KEY = VALUE");
    std::string key =
        prefix + boost::to_lower_copy(std::string(boost::trim_copy(text.substr(0, sign))));
    // In `endpoint_url http://...`, the ':' would pass for the missing '='.
    if (key.find_first_of(" \t") != std::string::npos)
      return fail(ErrorCode::denied, "expected KEY = VALUE");
    if (!section_->try_emplace(key, boost::trim_copy(text.substr(sign + 1))).second)
      return fail(ErrorCode::denied, "the key is given twice");
    return key;
  }

  AwsSection* section_ = nullptr;
  std::optional<std::string>
      last_key_;  // Of this section. Lines that are indented further are its.
  std::size_t last_indent_ = 0;
};

}  // namespace

Result<AwsSections> parse_aws_file(std::string_view text) {
  Parser parser;
  for (std::size_t number = 1; !text.empty(); ++number) {
    // A lone '\r' ends a line too, or a file of such lines would be taken for one heading.
    const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
    text.remove_prefix(line.size());
    text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<std::size_t>(text.size(), 1));
    if (const Result<> taken = parser.take(line); !taken)
      return fail(taken.error().code, "line {}: {}", number, taken.error().message);
  }
  return std::move(parser.sections);
}

}  // namespace freezeframe::runtime
