// What a substation's SCL file (IEC 61850-6: .scd, .cid, .icd) says of its streams.
#pragma once

#include <filesystem>

#include "formats/iec61850/frames.h"
#include "freezeframe/catalog.h"

namespace freezeframe::formats::iec61850 {

// One value of a data set, whose structures and arrays are laid out flat.
struct Attribute {
  std::string name;  // Such as "XCBR1.Pos.stVal".
  std::string type;  // Its `bType`.
  std::string unit;
  Scaling scaling;
  bool operator==(const Attribute&) const = default;
};

// Where a stream is sent, as far as that is known.
struct Address {
  std::optional<std::uint16_t> app_id;
  std::optional<std::uint64_t> destination;
};

struct ControlBlock {
  Protocol protocol = Protocol::sv;
  std::string id;  // The svID or gocbRef of its frames.
  std::vector<Address> addresses;
  std::uint32_t revision = 0;
  std::string ied;
  double nominal_hertz = 0;  // Zero if it is not known, as are the next two.
  std::uint32_t samples_a_second = 0;
  std::uint32_t samples_a_cycle = 0;
  Result<std::vector<Attribute>> attributes;  // A fault here spoils no other block.
};

struct Scl {
  std::vector<ControlBlock> blocks;

  struct Found {
    const ControlBlock* block = nullptr;
    bool is_only = true;     // Otherwise others fit as well, and say the same of the stream.
    std::string_view doubt;  // Why there is none, although some have its id.
    bool operator==(const Found&) const = default;
  };

  bool has_several(Protocol protocol, std::string_view id) const;

  // Devices leave the factory with one id, so a block with another address is another device's.
  Found find(Protocol protocol, std::string_view id, const Address& address,
             std::uint32_t revision) const;
};

using SclPtr = std::shared_ptr<const Scl>;

constexpr std::size_t scl_size_max = 512 << 20;

// `origin` is for messages.
Result<SclPtr> parse_scl(std::string_view text, std::string_view origin);

}  // namespace freezeframe::formats::iec61850
