// Any bytes either fail to decode, or give a message that survives a round trip.
#include "wire/message.h"

#include "base/check.h"

using namespace freezeframe;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const Result<Message> message = decode_message({data, size});
  if (!message) return 0;
  Bytes first;
  encode_message(*message, first);
  const Result<Message> again = decode_message(first);
  CHECK(again, "an encoded message decodes");
  Bytes second;
  encode_message(*again, second);
  CHECK(first == second, "a round trip changes nothing");
  return 0;
}
