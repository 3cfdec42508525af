// Any text is refused as a cursor, or is one that prints and parses to itself. So are any fields
// under a right checksum.
#include "client/cursor.h"

#include "base/check.h"
#include "base/codec.h"
#include "freezeframe/changes.h"

using namespace freezeframe;
using namespace freezeframe::reads;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  if (const Result<Partition> partition = parse_partition(text))
    CHECK(partition->number < partition->count, "a partition exists");
  if (const Result<FeedCursor> cursor = parse_cursor("c1-" + text))
    CHECK(parse_cursor(format_cursor(*cursor)).value() == *cursor, "a cursor prints as itself");
  if (const Result<FeedCursor> fields = deserialize<FeedCursor>(ByteSpan(data, size)))
    CHECK(parse_cursor(format_cursor(*fields)).value_or(*fields) == *fields, "or is refused");
  return 0;
}
