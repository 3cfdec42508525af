#include "web/write_body.h"

#define ZLIB_CONST
#include <zlib.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>

#include <algorithm>
#include <memory>

#include "write/json_record.h"
#include "write/json_tokens.h"

namespace freezeframe::web {
namespace {

constexpr std::string_view gzip_magic = "\x1f\x8b";

// A body in another format is refused after this many lines, however many it has.
constexpr std::size_t unreadable_lines_max = 1000;

// Reads gzip, of one member or several, and zlib's own format, which HTTP calls "deflate".
Result<std::string> decompress(std::string_view body, std::size_t size_max) {
  constexpr int either_format = 32;
  constexpr std::size_t piece_size = 64 << 10;
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(body.data()),
                  .avail_in = static_cast<uInt>(body.size())};
  if (inflateInit2(&stream, MAX_WBITS + either_format) != Z_OK)
    return fail(ErrorCode::overloaded, "there is no memory to decompress the body");
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> ender(&stream, inflateEnd);
  std::string piece(piece_size, '\0');
  std::string text;
  while (true) {
    stream.next_out = reinterpret_cast<Bytef*>(piece.data());
    stream.avail_out = piece_size;
    const int status = inflate(&stream, Z_NO_FLUSH);
    if (status != Z_OK && status != Z_STREAM_END) {
      return fail(ErrorCode::invalid, "the body cannot be decompressed: {}",
                  stream.msg != nullptr ? stream.msg : "it ends too soon");
    }
    const std::size_t size = piece_size - stream.avail_out;
    if (text.size() + size > size_max) {
      return fail(ErrorCode::usage, "a body may have at most {} MiB once decompressed: split it",
                  size_max >> 20U);
    }
    text.append(piece, 0, size);
    if (status == Z_STREAM_END && stream.avail_in == 0) return text;
    if (status == Z_STREAM_END) inflateReset(&stream);
  }
}

// Gives a line for each element of the arrays in `text`. It only finds where an element ends, and
// leaves the rest to the parser of records.
Result<std::string> elements_of(std::string_view text) {
  using Kind = JsonTokens::Kind;
  JsonTokens tokens(text);
  const auto not_json = [&](std::string_view why) {
    return fail(ErrorCode::invalid, "the body is not a JSON array at byte {}: {}",
                tokens.position(), why);
  };
  std::string lines;
  std::size_t depth = 0;
  std::size_t start = 0;  // Just after the '[' or ',' that is before the element.
  for (auto token = tokens.next(); token.kind != Kind::end; token = tokens.next()) {
    if (token.kind == Kind::mistake) return not_json(token.text);
    if (depth == 0 && !token.is('[')) return not_json("something follows the array");
    if (depth == 1 && token.is('}')) return not_json("expected ',' or ']'");
    if (depth == 1 && (token.is(',') || token.is(']'))) {
      const std::string_view element =
          boost::trim_copy(text.substr(start, tokens.position() - 1 - start));
      if (!element.empty()) {
        std::ranges::replace_copy(element, std::back_inserter(lines), '\n', ' ');
        lines += '\n';
      } else if (text[start - 1] == ',' || token.is(',')) {
        return not_json("expected a record");
      }
    }
    if (token.is('[') || token.is('{')) ++depth;
    if (token.is(']') || token.is('}')) --depth;
    if (depth == 1 && (token.is('[') || token.is(','))) start = tokens.position();
  }
  if (depth > 0) return not_json("it ends too soon");
  return lines;
}

// A body with no lines at all passes, since nothing in it can be lost.
Result<> check_has_a_record(std::string_view lines) {
  std::string first_mistake;
  for (std::size_t number = 1, unreadable = 0; !lines.empty() && unreadable < unreadable_lines_max;
       ++number) {
    const std::string_view line = lines.substr(0, lines.find('\n'));
    lines.remove_prefix(std::min(line.size() + 1, lines.size()));
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
    const Result<JsonRecord> record = parse_json_record(line);
    if (record) return {};
    if (unreadable++ == 0)
      first_mistake = fmt::format("line {}: {}", number, record.error().message);
  }
  if (first_mistake.empty()) return {};
  return fail(ErrorCode::invalid,
              "no record can be read, so nothing is saved. Send JSON lines, or a JSON array, of "
              "records; {}",
              first_mistake);
}

}  // namespace

Result<Coding> parse_coding(std::string_view text) {
  const std::string name = boost::to_lower_copy(std::string(boost::trim_copy(text)));
  if (name.empty() || name == "identity") return Coding::identity;
  if (name == "gzip" || name == "x-gzip" || name == "deflate") return Coding::compressed;
  return fail(ErrorCode::usage, "the Content-Encoding must be gzip or deflate, or be left out");
}

Result<std::string> unpacked(std::string body, Coding coding, std::size_t size_max) {
  // No text starts as gzip does, so a sender that leaves out the header is understood too.
  if (!body.empty() && (coding == Coding::compressed || body.starts_with(gzip_magic)))
    return decompress(body, size_max);
  return body;
}

Result<std::string> lines_in(std::string body, Coding coding, std::size_t size_max) {
  body = TRY(unpacked(std::move(body), coding, size_max));
  if (JsonTokens(body).next().is('[')) body = TRY(elements_of(body));
  TRY(check_has_a_record(body));
  return body;
}

}  // namespace freezeframe::web
