// From a file's bytes to text, and the small cuts that every text format makes.
#pragma once

#include <string>
#include <string_view>

#include "freezeframe/error.h"
#include "freezeframe/records.h"

namespace freezeframe::formats {

// Always valid UTF-8. A byte that `encoding` (UTF-8 if empty) does not have is spelled as "\xE7",
// so that nothing is lost and names that differ stay apart. Fails only if there is no such
// encoding.
Result<std::string> to_utf8(std::string_view bytes, const std::string& encoding = {});

// A whole file as text, less any byte-order mark and a closing 0x1A. UTF-8 is neither copied nor
// checked; anything else is decoded into `storage`.
Result<std::string_view> text_of_file(std::string_view bytes, const std::string& encoding,
                                      std::string& storage);

// Whether `to_utf8` had to spell out a byte, and what a report then says.
bool is_garbled(std::string_view utf8);
constexpr std::string_view garbled_note =
    "some text is not valid UTF-8, and those bytes are spelled as \\xE7 (--encoding windows-1252, "
    "for one, reads them)";

// A value as an error shows it: valid, short and with no control characters.
std::string quote(std::string_view value);

// Without spaces, no-break spaces and line ends.
std::string_view trim(std::string_view text);

// Counts from 1. A line ends in LF, CRLF or CR.
std::size_t line_at(std::string_view text, const char* place);

constexpr bool is_digit(char c) { return c >= '0' && c <= '9'; }

inline ByteSpan as_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

inline std::string_view as_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace freezeframe::formats
