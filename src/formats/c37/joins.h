// In a capture, whose configuration describes the data of a flow that has none of its own.
#pragma once

#include <map>
#include <string>

#include "formats/c37/frame.h"

namespace freezeframe::formats::c37 {

using StreamKey = std::pair<std::size_t, std::uint16_t>;  // A flow, and an IDCODE.

struct Origin {
  std::string host;
  std::uint16_t port = 0;
  std::uint16_t id = 0;
  auto operator<=>(const Origin&) const = default;
};

// What the frames of one IDCODE in one flow were.
struct Survey {
  using Time = std::pair<std::uint32_t, std::uint32_t>;  // SOC and FRACSEC.

  void add(const Frame& frame);

  Origin origin;
  bool is_udp = false;
  bool configures = false;
  std::optional<std::pair<Time, Time>> data;  // The least time and the greatest.
};

// From each stream with configurations to the others that they describe.
using Joins = std::multimap<StreamKey, StreamKey>;

// A host may be a terminal server or a router with several PMUs behind it, all of one IDCODE. So
// a TCP flow joins only those from its own port. A device may answer on TCP and send its data on
// UDP, so a UDP flow joins those from another port too, if nothing shows a second device there.
Joins find_joins(const std::map<StreamKey, Survey>& surveys);

}  // namespace freezeframe::formats::c37
