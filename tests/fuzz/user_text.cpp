// Any text, as a line for `write`, a pattern or a condition, is understood or gets an error.
#include "base/check.h"
#include "base/glob.h"
#include "directory/names.h"
#include "reader/events.h"
#include "write/json_record.h"

using namespace freezeframe;

namespace {

void try_as_record(const std::string& text) {
  const Result<JsonRecord> record = parse_json_record(text);
  if (!record) return CHECK(!record.error().message.empty(), "an error says why");
  const Result<SensorSpec> spec = spec_of(*record);
  Bytes values;
  if (spec && pack_values(*record, spec->channels, values)) {
    CHECK(values.size() == size_of(layout_of(spec->channels)), "values fill their layout");
  }
}

void try_as_pattern(const std::string& text) {
  const std::string glob = text.substr(0, text.size() / 2);
  std::string name = text.substr(glob.size());
  if (!directory::check_text("a name", name)) name = "a";  // No sensor could have it.
  if (!check_patterns({&glob, 1})) return;
  const bool matches = glob_matches(glob, name);
  CHECK(is_pattern(glob) || matches == (glob == name), "plain text matches only itself");
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  try_as_record(text);
  try_as_pattern(text);
  std::ignore = reads::parse_condition(text);
  return 0;
}
