// Any bytes, as a capture or as a gateway's settings, are read or get an error.
#include "devices/settings.h"
#include "field_data.h"
#include "formats/c37/capture.h"
#include "formats/c37/frame.h"
#include "formats/characters.h"

using namespace freezeframe;
using namespace freezeframe::formats;

namespace {

// A changed frame fails its checksum, and would never reach the decoder.
Bytes with_checksums_mended(ByteSpan given) {
  Bytes bytes(given.begin(), given.end());
  for (std::size_t at = 0, size = 0; at + c37::frame_overhead <= bytes.size(); at += size) {
    size = c37::load_big<std::uint16_t>(&bytes[at + 2]);
    if (size < c37::frame_overhead || at + size > bytes.size()) break;
    c37::store_big(&bytes[at + size - 2], c37::crc_of({&bytes[at], size - 2}));
  }
  return bytes;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  check_contents(c37::read_capture({data, size}, {}));
  check_contents(c37::read_capture(with_checksums_mended({data, size}), {}));
  const std::string text(as_text({data, size}));
  const auto settings = devices::parse_settings(text, "gateway.toml");
  CHECK(settings || !settings.error().message.empty(), "an error says why");
  return 0;
}
