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
};

struct ControlBlock {
  Protocol protocol = Protocol::sv;
  std::string id;  // The svID or gocbRef of its frames.
  std::optional<std::uint16_t> app_id;
  std::uint32_t revision = 0;
  std::string ied;
  double nominal_hertz = 0;  // Zero if it is not known, as are the next two.
  std::uint32_t samples_a_second = 0;
  std::uint32_t samples_a_cycle = 0;
  Result<std::vector<Attribute>> attributes;  // A fault here spoils no other block.
};

struct Scl {
  std::vector<ControlBlock> blocks;

  // Of those with this id, the one that fits best. Null if there is none.
  const ControlBlock* find(Protocol protocol, std::string_view id, std::uint16_t app_id,
                           std::uint32_t revision) const;
};

using SclPtr = std::shared_ptr<const Scl>;

constexpr std::size_t scl_size_max = 512 << 20;

// `origin` is for messages.
Result<SclPtr> parse_scl(std::string_view text, std::string_view origin);

}  // namespace freezeframe::formats::iec61850
