// Splits a line of JSON into tokens. A number stays as it was written, so that no digit is lost.
// The library's parser also converts each, and took a third of all of `write`'s time.
#pragma once

#include <string>
#include <string_view>

namespace freezeframe {

class JsonTokens {
 public:
  // `special` is NaN or an infinity with no quotes, which is not JSON, but is what Python writes.
  enum class Kind { mark, text, number, boolean, null, special, end, mistake };

  struct Token {
    Kind kind = Kind::end;
    // It lasts until the next token. Text is unescaped, and a mistake has its reason.
    std::string_view text;

    bool is(char mark) const { return kind == Kind::mark && text[0] == mark; }
  };

  explicit JsonTokens(std::string_view line);

  Token next();

  // Of the last token's first byte, from 1.
  std::size_t position() const { return start_ + 1; }

 private:
  char peek() const { return at_ < line_.size() ? line_[at_] : '\0'; }
  bool skip_digits();
  Token take_number();
  Token take_text();

  std::string_view line_;
  std::size_t start_ = 0;
  std::size_t at_ = 0;
  std::string unescaped_;
};

}  // namespace freezeframe
