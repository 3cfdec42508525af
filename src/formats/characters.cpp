#include "formats/characters.h"

#include <iconv.h>

#include <array>
#include <cerrno>

#include "base/fail.h"
#include "text/cells.h"

namespace freezeframe::formats {
namespace {

constexpr std::string_view no_break_space = "\u00A0";
constexpr std::string_view byte_order_mark = "\uFEFF";

constexpr bool is_space(char c) { return c == ' ' || (c >= '\t' && c <= '\r'); }

}  // namespace

Result<std::string> to_utf8(std::string_view bytes, const std::string& encoding) {
  iconv_t converter = iconv_open("UTF-8", encoding.empty() ? "UTF-8" : encoding.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1) {
    return fail(ErrorCode::usage, "unknown encoding '{}': `iconv -l` lists them", encoding);
  }
  std::string text;
  char* in = const_cast<char*>(bytes.data());
  std::size_t in_left = bytes.size();
  while (in_left > 0) {
    std::array<char, 4096> piece;
    char* out = piece.data();
    std::size_t out_left = piece.size();
    const bool stuck =
        iconv(converter, &in, &in_left, &out, &out_left) == SIZE_MAX && errno != E2BIG;
    text.append(piece.data(), out);
    if (stuck && in_left > 0) {
      text += fmt::format("\\x{:02X}", static_cast<std::uint8_t>(*in++));
      --in_left;
    }
  }
  iconv_close(converter);
  return text;
}

Result<std::string_view> text_of_file(std::string_view bytes, const std::string& encoding,
                                      std::string& storage) {
  const bool utf16 = bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF");
  if (bytes.starts_with(byte_order_mark)) {
    bytes.remove_prefix(byte_order_mark.size());
  } else if (utf16 || !encoding.empty()) {
    bytes = storage = TRY(to_utf8(bytes, utf16 ? "UTF-16" : encoding));
  }
  while (bytes.ends_with('\x1A')) bytes.remove_suffix(1);
  return bytes;
}

bool is_garbled(std::string_view utf8) { return utf8.find("\\x") != std::string_view::npos; }

std::string quote(std::string_view value) {
  constexpr std::size_t size_max = 60;
  std::string text = "'";
  append_text(text, to_utf8(value.substr(0, size_max)).value_or(""), Notation::table);
  return text + (value.size() > size_max ? "...'" : "'");
}

std::string_view trim(std::string_view text) {
  while (!text.empty() && (is_space(text.front()) || text.starts_with(no_break_space))) {
    text.remove_prefix(is_space(text.front()) ? 1 : no_break_space.size());
  }
  while (!text.empty() && (is_space(text.back()) || text.ends_with(no_break_space))) {
    text.remove_suffix(is_space(text.back()) ? 1 : no_break_space.size());
  }
  return text;
}

std::size_t line_at(std::string_view text, const char* place) {
  std::size_t line = 1;
  for (const char* at = text.data(); at < place; ++at) {
    if (*at == '\n' || (*at == '\r' && (at + 1 == text.end() || at[1] != '\n'))) ++line;
  }
  return line;
}

}  // namespace freezeframe::formats
