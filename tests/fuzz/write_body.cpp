// Any bytes, as the body of a write, are refused or give lines. An array gives all its elements.
#include "web/write_body.h"

#include <zlib.h>

#include <nlohmann/json.hpp>

#include "base/check.h"

using namespace freezeframe;
using namespace freezeframe::web;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::size_t size_max = 1 << 20;
  const std::string body(data, data + size);
  const Result<std::string> unpacked = lines_in(body, Coding::compressed, size_max);
  CHECK(!unpacked || unpacked->size() <= size_max, "the limit holds");
  if (body.starts_with('\x1f')) return 0;

  const Result<std::string> lines = lines_in(body, Coding::identity);
  uLongf packed_size = compressBound(size);
  std::string packed(packed_size, '\0');
  CHECK(compress(reinterpret_cast<Bytef*>(packed.data()), &packed_size, data, size) == Z_OK,
        "compresses");
  packed.resize(packed_size);
  const Result<std::string> again = lines_in(packed, Coding::compressed);
  CHECK(again.value_or("refused") == lines.value_or("refused"), "compression changes nothing");

  const auto array = nlohmann::json::parse(body, nullptr, false);
  if (!lines || !array.is_array()) return 0;
  std::string_view rest = *lines;
  for (const nlohmann::json& element : array) {
    const std::size_t end = rest.find('\n');
    CHECK(nlohmann::json::parse(rest.substr(0, end)) == element, "a line is its element");
    rest.remove_prefix(end + 1);
  }
  CHECK(rest.empty(), "there is no other line");
  return 0;
}
