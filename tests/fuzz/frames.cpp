// Any bytes on a connection give the same frames, or the same error, however they are cut up.
#include "runtime/network/frames.h"

#include "base/check.h"

using namespace freezeframe;
using namespace freezeframe::runtime;

namespace {

struct Outcome {
  std::vector<std::pair<FrameKind, Bytes>> frames;
  bool failed = false;
  bool operator==(const Outcome&) const = default;
};

Outcome read_in_pieces(ByteSpan bytes, std::size_t piece) {
  FrameReader reader;
  Outcome outcome;
  const auto take = [&](FrameKind kind, ByteSpan payload) -> Result<> {
    outcome.frames.emplace_back(kind, Bytes(payload.begin(), payload.end()));
    if (kind == FrameKind::refusal) std::ignore = deserialize<Error>(payload);
    if (kind == FrameKind::message) std::ignore = decode_message(payload, reader.gathered());
    if (kind == FrameKind::greeting && deserialize<Greeting>(payload)) reader.allow_messages();
    return {};
  };
  for (std::size_t at = 0; at < bytes.size() && !outcome.failed; at += piece) {
    outcome.failed = !reader.feed(bytes.subspan(at, std::min(piece, bytes.size() - at)), take);
    CHECK(reader.memory() <= 4 * bytes.size() + (64 << 10), "memory follows what has arrived");
  }
  return outcome;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size < 2) return 0;
  const ByteSpan bytes(data + 1, size - 1);
  CHECK(read_in_pieces(bytes, 1U + *data) == read_in_pieces(bytes, size), "cuts change nothing");
  return 0;
}
