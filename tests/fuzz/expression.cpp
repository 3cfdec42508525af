// Each line is a definition. Those that compile give a number or NaN for any record.
#include <boost/algorithm/string/split.hpp>

#include "base/bytes.h"
#include "base/check.h"
#include "client/derive/derivation.h"

using namespace freezeframe;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::vector<std::string> lines;
  boost::split(lines, std::string(data, data + size), [](char c) { return c == '\n'; });
  std::vector<derive::Wanted> definitions;
  for (const std::string& line : lines) {
    if (const auto parsed = derive::parse_definition(line)) definitions.push_back({*parsed});
  }
  const std::vector<Channel> channels{{"v"}, {"p.mag"}, {"p.angle", {}, "rad"}};
  const Layout layout = layout_of(channels);
  Dataset dataset;
  dataset.sensors.push_back({.name = "s",
                             .schema = std::make_shared<const Schema>(Schema{channels, layout}),
                             .timing = {400},
                             .installation = {.nominal_hertz = 60}});
  dataset.names.add(dataset.sensors, SensorId{});
  const auto derivation = derive::Derivation::of(dataset, std::array{SensorId{}}, definitions, {});
  if (!derivation) return 0;

  Records records;
  for (std::size_t row = 0; row < 20; ++row) {
    Bytes values(size_of(layout));
    for (std::size_t i = 0; i < values.size() && size > 0; ++i) values[i] = data[(row + i) % size];
    const Duration time(2'500'000 * row);
    records.push_back(
        {.stamp = {Instant(time)}, .time = SensorTime(time), .layout = &layout, .values = values});
  }
  Records out;
  CHECK(derive::Deriver(*derivation, beginning_of_time).add(records, true, out) &&
            out.size() == records.size(),
        "each record is given");
  for (std::size_t row = 0; row < out.size(); ++row) {
    for (std::size_t at = size_of(layout); at < out.values_of(row).size(); at += sizeof(double))
      CHECK(!std::isinf(load<double>(&out.values_of(row)[at])), "no result is infinite");
  }
  return 0;
}
