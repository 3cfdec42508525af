// The Ethernet frames of Sampled Values (IEC 61850-9-2) and GOOSE (IEC 61850-8-1). All that is read
// here borrows from the frame.
#pragma once

#include <optional>

#include "formats/packets.h"

namespace freezeframe::formats::iec61850 {

// The numbers are their EtherTypes.
enum class Protocol : std::uint16_t { goose = 0x88B8, sv = 0x88BA };

constexpr std::string_view name_of(Protocol protocol) {
  return protocol == Protocol::sv ? "sv" : "goose";
}

constexpr bool is_iec61850(const LinkFrame& frame) {
  return Protocol{frame.type} == Protocol::sv || Protocol{frame.type} == Protocol::goose;
}

// What is wrong with a frame. It costs nothing to make, since a flood of frames may be bad.
template <class T = void>
using Parsed = tl::expected<T, const char*>;

struct Envelope {
  std::uint16_t app_id = 0;
  bool simulated = false;  // A test set sent it.
  ByteSpan body;           // Without any padding, or trailer of PRP.
};

Parsed<Envelope> open_envelope(const LinkFrame& frame);

// One instant of one stream, which the standard calls an ASDU.
struct Sample {
  std::string_view id;
  std::uint32_t count = 0;  // Within its second.
  std::uint32_t revision = 0;
  std::uint32_t synch = 0;      // 0 to no clock, 2 to a global one, and otherwise to a local one.
  std::uint32_t rate = 0;       // Zero if it is not given.
  std::uint32_t rate_unit = 0;  // 0 in a cycle, 1 in a second, 2 seconds for a sample.
  ByteSpan data;
  SensorTime refreshed;  // refrTm, or zero if it is not given or its clock is not locked.
};

Parsed<> parse_samples(ByteSpan body, std::vector<Sample>& samples);

// One value of a GOOSE data set, whose structures and arrays are laid out flat.
struct Entry {
  enum class Kind : std::uint8_t {
    boolean,
    position,
    quality,
    integer,
    float32,
    float64,
    text,
    octets
  };

  Kind kind{};
  std::int64_t number = 0;  // A float's bits; a time's nanoseconds since 1970.
  ByteSpan bytes;           // Of text or octets.
};

struct Goose {
  std::string_view id;  // gocbRef
  Duration lifetime{};  // timeAllowedtoLive
  SensorTime changed;
  bool unlocked = false;
  std::uint32_t state = 0;   // stNum
  bool is_repeated = false;  // By its sqNum. Otherwise it was sent as the state changed.
  std::uint32_t revision = 0;
  bool simulated = false;
  bool needs_commissioning = false;
  std::vector<Entry> entries;
};

constexpr std::size_t text_size = 256;

Parsed<> parse_goose(ByteSpan body, Goose& goose);

}  // namespace freezeframe::formats::iec61850
