// Any bytes, as a COMTRADE .cff, are read or get an error; and what is read can be exported.
#include "formats/comtrade/comtrade.h"

#include "field_data.h"
#include "formats/characters.h"
#include "formats/comtrade/writer.h"

using namespace freezeframe;
using namespace freezeframe::formats;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Result<Contents> contents = comtrade::read_combined(as_text({data, size}), "file", {});
  check_contents(contents);
  if (!contents || contents->recordings[0].size() == 0) return 0;
  sort_by_time(contents->recordings[0]);
  CHECK(comtrade::write_record(contents->recordings[0], 60).has_value(), "it has numbers to write");
  return 0;
}
