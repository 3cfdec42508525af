// Any bytes, as a CSV file, are read or get an error. The first byte chooses the options.
#include "formats/csv/csv.h"

#include "field_data.h"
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
  check_contents(read_csv(as_text({data + 1, size - 1}), "file", options));
  return 0;
}
