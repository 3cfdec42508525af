// The language of derived channels and conditions, as text and as a tree. docs/derived.md has it.
#pragma once

#include <string>
#include <vector>

#include "base/fail.h"

namespace freezeframe::derive {

struct Term {
  enum class Kind : std::uint8_t { number, name, call };

  Kind kind = Kind::number;
  std::string name;  // An operator is a call by its sign, and a minus sign alone is "neg".
  double number = 0;
  std::vector<Term> arguments;
  std::size_t place = 0;  // In the text.
};

struct Definition {
  std::string name;
  std::string text;  // All that the user gave.
  Term value;

  // The message shows the text, with a mark under that place.
  tl::unexpected<Error> fail_at(std::size_t place, std::string_view why,
                                ErrorCode code = ErrorCode::usage) const;
};

// "NAME = EXPRESSION"
Result<Definition> parse_definition(const std::string& text);

// An expression alone, whose text is then its name.
Result<Definition> parse_expression(const std::string& text);

}  // namespace freezeframe::derive
