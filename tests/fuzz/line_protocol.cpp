// Any bytes are points or mistakes, line by line. A sensor's name tells its series and field back.
#include "write/line_protocol.h"

#include "base/check.h"
#include "base/host.h"

using namespace freezeframe;

namespace {

// The parts of a name, without their escapes.
std::vector<std::string> parts_of(std::string_view name) {
  std::vector<std::string> parts(1);
  for (std::size_t at = 0; at < name.size(); ++at) {
    if (name[at] == ',' || name[at] == '=' || name[at] == '/') {
      parts.emplace_back();
    } else {
      parts.back() += name.at(name[at] == '\\' ? ++at : at);
    }
  }
  return parts;
}

void check_point(const Point& point, const Bytes& bytes) {
  CHECK(!point.values.empty(), "a point has a field");
  const Result<Series> series = parse_series(point.series);
  for (const Point::Value& value : point.values) {
    CHECK(value.offset + value.field.size <= bytes.size(), "a value has its bytes");
    if (!series) continue;
    const std::string name = series->sensor_name(value.key);
    const std::vector<std::string> parts = parts_of(name);
    CHECK(parts.size() == 2 * series->tags.size() + 2, "only separators divide a name");
    for (std::size_t nth = 0; const Tag& tag : series->tags) {
      CHECK(tag == Tag(parts[nth + 1], parts[nth + 2]), "a name has its tags");
      nth += 2;
    }
    const Result<SensorSpec> spec = spec_of(name, *series, value.field);
    CHECK(!spec || fits(value.field, spec->channels), "a sensor takes its first value");
  }
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  Bytes bytes;
  PointParser parser(text, size % 2 == 0 ? 1ns : 1s, bytes);
  std::size_t last_line = 0;
  for (Point point; parser.find_point(); last_line = parser.line()) {
    const std::size_t bytes_before = bytes.size();
    if (parser.read(point) != nullptr) {
      CHECK(bytes.size() == bytes_before, "a bad line leaves no value");
    } else {
      const std::string_view before = text.substr(0, point.series.data() - text.data());
      CHECK(std::ranges::count(before, '\n') + 1 == std::ptrdiff_t(parser.line()), "its number");
      check_point(point, bytes);
      const std::size_t end = end_of_point(text, before.size(), false).value_or(0);
      CHECK(point.values.back().key.data() < text.data() + end, "a pipe does not cut a sound line");
    }
    CHECK(parser.line() > last_line, "it moves on");
  }
  return 0;
}
