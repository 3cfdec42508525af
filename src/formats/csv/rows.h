// Cuts delimited text into rows and cells, as RFC 4180 does, with any line end.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace freezeframe::formats {

// Without the quotes around them, and as a rule trimmed. A quote inside a cell is still doubled.
using Cells = std::vector<std::string_view>;

class RowReader {
 public:
  enum class Spaces { trimmed, kept };

  RowReader(std::string_view text, char separator, Spaces spaces = Spaces::trimmed)
      : at_(text.data()), end_(text.data() + text.size()), separator_(separator), spaces_(spaces) {}

  bool done() const { return at_ == end_; }
  const char* position() const { return at_; }

  // False if a quote is never closed, or is followed by anything but the end of its cell.
  bool next(Cells& cells);

 private:
  const char* end_of_cell(const char* from) const;
  bool take_quoted(Cells& cells);

  const char* at_;
  const char* end_;
  char separator_;
  Spaces spaces_;
};

bool is_blank(const Cells& cells);

// A cell as a name or a word: valid UTF-8, with doubled quotes made single.
std::string text_of_cell(std::string_view cell);

}  // namespace freezeframe::formats
