// Any text, as a cluster file, a scenario or an argument, is understood or gets an error.
#include "base/check.h"
#include "bench/load/scenario.h"
#include "freezeframe/token.h"
#include "runtime/cluster/cluster_file.h"
#include "runtime/monitoring/http_text.h"
#include "runtime/security/serial_numbers.h"
#include "text/time_text.h"

using namespace freezeframe;

namespace {

template <class T>
bool understood(const Result<T>& result) {
  CHECK(result || !result.error().message.empty(), "an error says why");
  return result.has_value();
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  understood(parse_cluster_file(text, "/cluster.toml"));
  understood(runtime::parse_http_target(text));
  understood(check_revocation(text));
  for (const std::string& serial : serials_spelled_by(text))
    CHECK(serials_spelled_by("0x" + serial) == std::vector{serial}, "a serial number round-trips");
  understood(bench::parse_scenario(text, "scenario.toml"));
  understood(parse_instant(text, absl::UTCTimeZone(), Instant()));
  if (const auto instant = parse_instant(text); understood(instant)) {
    CHECK(parse_instant(format_instant(*instant)).value() == *instant, "an instant round-trips");
  }
  if (const auto span = parse_duration(text); understood(span)) {
    CHECK(parse_duration(format_duration(*span)).value() == *span, "a duration round-trips");
  }
  if (const auto token = parse_token(text); understood(token)) {
    CHECK(parse_token(format_token(*token)).value() == *token, "a token round-trips");
  }
  return 0;
}
