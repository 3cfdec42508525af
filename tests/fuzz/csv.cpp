// Any bytes, as a CSV file, are read or get an error. The first byte chooses the options.
#include "formats/csv/csv.h"

#include "field_data.h"
#include "formats/angle_channels.h"
#include "formats/characters.h"

using namespace freezeframe;
using namespace freezeframe::formats;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  FileOptions options;
  if ((data[0] & 7) < 6) options.time_unit = static_cast<TimeUnit>(data[0] & 7);
  if ((data[0] & 8) != 0) options.start = Instant();
  if ((data[0] & 16) != 0) options.time_columns = {"1", "2"};
  if ((data[0] & 32) != 0) options.date_order = DateOrder::ymd;
  if ((data[0] & 64) != 0) options.fraction_digits = 3;
  if ((data[0] & 128) != 0) options.stat_covers = StatCovers::pmu;
  Result<Contents> contents = read_csv(as_text({data + 1, size - 1}), "file", options);
  if (contents) settle_angles(contents->recordings, {}, contents->notes);
  check_contents(contents);
  return 0;
}
