#include "client/derive/expression.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>

namespace freezeframe::derive {
namespace {

// They bound the depth of every recursion over a tree.
constexpr std::size_t terms_max = 256;
constexpr std::size_t text_size_max = 1024;

struct Operator {
  std::string_view sign;
  int level = 0;  // A higher one binds more tightly.
};

constexpr int not_level = 3;
constexpr int power_level = 7;

// Each comes before any that it begins with.
constexpr std::array<Operator, 13> operators{{{"or", 1},
                                              {"and", 2},
                                              {"<=", 4},
                                              {">=", 4},
                                              {"==", 4},
                                              {"!=", 4},
                                              {"<", 4},
                                              {">", 4},
                                              {"+", 5},
                                              {"-", 5},
                                              {"*", 6},
                                              {"/", 6},
                                              {"^", power_level}}};

bool is_digit(char c) { return c >= '0' && c <= '9'; }
bool starts_name(char c) {
  return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' ||
         static_cast<unsigned char>(c) >= 0x80;
}
bool is_of_name(char c) { return starts_name(c) || is_digit(c) || c == '.'; }

// `a < b <= c` is `a < b and b <= c`, as in mathematics.
bool continues_chain(std::string_view first, std::string_view second) {
  const auto orders = [](std::string_view sign) { return sign[0] == '<' || sign[0] == '>'; };
  return (orders(first) && orders(second)) || (first == "==" && (second == "==" || orders(second)));
}

std::size_t size_of(const Term& term) {
  std::size_t size = 1;
  for (const Term& argument : term.arguments) size += size_of(argument);
  return size;
}

class Parser {
 public:
  explicit Parser(const std::string& text) : made_{text, text}, text_(text) {}

  Result<Definition> parse(bool is_named) {
    if (text_.size() > text_size_max)
      return fail(ErrorCode::usage, "an expression may have {} bytes", text_size_max);
    if (is_named) {
      made_.name = TRY(name());
      if (made_.name.empty() || sees("==") || !take("="))
        return refuse("write it as NAME = EXPRESSION");
    }
    made_.value = TRY(expression(0));
    if (sees("=")) return refuse("this is no comparison; write == for that");
    if (at_ < text_.size()) return refuse("an operator must come between two names or numbers");
    return std::move(made_);
  }

 private:
  tl::unexpected<Error> refuse(std::string_view why) const { return made_.fail_at(at_, why); }

  tl::unexpected<Error> too_many_parts() const {
    return refuse("the expression has too many parts; name some of them");
  }

  char peek() {
    at_ = std::min(text_.find_first_not_of(" \t\r\n", at_), text_.size());
    return text_[at_];
  }

  bool sees(std::string_view sign) {
    peek();
    return text_.compare(at_, sign.size(), sign) == 0 &&
           !(starts_name(sign[0]) && is_of_name(text_[at_ + sign.size()]));
  }

  bool take(std::string_view sign) {
    const bool is_there = sees(sign);
    if (is_there) at_ += sign.size();
    return is_there;
  }

  // Empty if none begins here.
  Result<std::string> name() {
    const char first = peek();
    const std::size_t start = at_;
    if (first == '"' || first == '\'') {
      const std::size_t end = text_.find(first, start + 1);
      if (end == std::string::npos) return refuse("this quotation mark is never closed");
      at_ = end + 1;
      return text_.substr(start + 1, end - start - 1);
    }
    while (starts_name(first) && is_of_name(text_[at_])) ++at_;
    return text_.substr(start, at_ - start);
  }

  // With the operators of that level and above.
  Result<Term> expression(int least) {
    if (++terms_ > terms_max) return too_many_parts();
    Term left = TRY(operand());
    std::optional<Term> last;  // The comparison that `left` ends with, outside any brackets.
    for (;;) {
      const auto* next =
          std::ranges::find_if(operators, [this](const Operator& each) { return sees(each.sign); });
      if (next == operators.end() || next->level < least) return left;
      Term call{.kind = Term::Kind::call, .name = std::string(next->sign), .place = at_};
      take(next->sign);
      const bool chains = last && continues_chain(last->name, call.name);
      if (chains && (terms_ += size_of(last->arguments.back())) > terms_max)
        return too_many_parts();
      call.arguments.push_back(chains ? last->arguments.back() : left);
      call.arguments.push_back(TRY(expression(std::min(next->level + 1, power_level))));
      last = call;
      if (chains) {
        call.name = "and";
        call.arguments = {left, *last};
      }
      left = std::move(call);
    }
  }

  Result<Term> operand() {
    const char first = peek();
    Term term{.place = at_};
    if (take("(")) {
      term = TRY(expression(0));
      if (!take(")")) return refuse("a closing bracket is missing");
    } else if (take("+")) {
      return expression(power_level);
    } else if (take("-") || take("not")) {
      term.kind = Term::Kind::call;
      term.name = first == '-' ? "neg" : "not";
      term.arguments.push_back(TRY(expression(first == '-' ? power_level : not_level)));
    } else if (is_digit(first) || first == '.') {
      const auto [end, error] =
          std::from_chars(&text_[at_], text_.data() + text_.size(), term.number);
      if (error != std::errc()) return refuse("this is not a usable number");
      at_ = end - text_.data();
    } else {
      term.name = TRY(name());
      if (term.name.empty()) return refuse("there is no channel, number or function here");
      term.kind = starts_name(first) && take("(") ? Term::Kind::call : Term::Kind::name;
      if (term.kind == Term::Kind::call) term.arguments = TRY(arguments());
    }
    return term;
  }

  Result<std::vector<Term>> arguments() {
    std::vector<Term> all;
    while (all.empty() || take(",")) all.push_back(TRY(expression(0)));
    if (!take(")")) return refuse("a closing bracket is missing");
    return all;
  }

  Definition made_;
  const std::string& text_;  // Its closing NUL may be read.
  std::size_t at_ = 0;
  std::size_t terms_ = 0;
};

}  // namespace

tl::unexpected<Error> Definition::fail_at(std::size_t place, std::string_view why,
                                          ErrorCode code) const {
  const auto starts_character = [](unsigned char byte) { return (byte & 0xC0) != 0x80; };
  const auto column = std::ranges::count_if(text.substr(0, place), starts_character) + 1;
  return fail(code, "at column {}: {}\n  {}\n  {:>{}}", column, why, text, "^", column);
}

Result<Definition> parse_definition(const std::string& text) { return Parser(text).parse(true); }
Result<Definition> parse_expression(const std::string& text) { return Parser(text).parse(false); }

}  // namespace freezeframe::derive
