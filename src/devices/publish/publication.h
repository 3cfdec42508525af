// What the operator has asked `publish` to serve.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe::devices {

struct Publication {
  ReadOptions options;
  double rate = 0;
  std::uint16_t stream = 1;     // IDCODE.
  std::optional<Instant> from;  // Each client starts after it. Otherwise, at the present.
  std::optional<Instant> to;
  // A broken connection then loses no frame, a gain that has no measured figure. Off, since all
  // clients of a host share one place, and one that wants the present would get stale frames. Turn
  // it on for one client on each host that needs every frame. See journal/publishing.md.
  bool resume = false;  // A host that connects again goes on from where it was.

  // What the catalogue may not say.
  std::optional<unsigned> nominal_hertz;
  std::vector<std::pair<std::string, std::string>> units;  // By a glob of channels.
  std::map<SensorId, std::uint16_t> idcodes;
};

}  // namespace freezeframe::devices
