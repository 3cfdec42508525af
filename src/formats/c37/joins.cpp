#include "formats/c37/joins.h"

#include <algorithm>
#include <set>
#include <vector>

namespace freezeframe::formats::c37 {
namespace {

using Entry = std::pair<const StreamKey, Survey>;
using Port = std::pair<std::uint16_t, bool>;  // And whether it is of UDP.

Port port_of(const Survey& survey) { return {survey.origin.port, survey.is_udp}; }

bool sent_meanwhile(const Survey& one, const Survey& other) {
  return one.data && other.data && one.data->first <= other.data->second &&
         other.data->first <= one.data->second;
}

// `kin` are all the streams of its host and IDCODE.
std::optional<Port> describing_port(const Survey& orphan, const std::vector<const Entry*>& kin) {
  std::set<Port> ports;
  bool has_rival = false;
  for (const Entry* each : kin) {
    const Survey& other = each->second;
    if (other.configures) ports.insert(port_of(other));
    has_rival = has_rival || (port_of(other) != port_of(orphan) && sent_meanwhile(orphan, other));
  }
  if (ports.contains(port_of(orphan))) return port_of(orphan);
  if (orphan.is_udp && !has_rival && ports.size() == 1) return *ports.begin();
  return std::nullopt;
}

}  // namespace

void Survey::add(const Frame& frame) {
  configures = configures || frame.kind == FrameKind::config2 || frame.kind == FrameKind::config3;
  if (frame.kind != FrameKind::data) return;
  const Time time(frame.second, frame.fraction);
  const auto [least, greatest] = data.value_or(std::pair(time, time));
  data = {std::min(least, time), std::max(greatest, time)};
}

Joins find_joins(const std::map<StreamKey, Survey>& surveys) {
  std::map<std::pair<std::string_view, std::uint16_t>, std::vector<const Entry*>> families;
  for (const Entry& each : surveys)
    families[{each.second.origin.host, each.second.origin.id}].push_back(&each);
  Joins joins;
  for (const auto& [name, kin] : families) {
    for (const Entry* orphan : kin) {
      if (orphan->second.configures || !orphan->second.data) continue;
      const std::optional<Port> port = describing_port(orphan->second, kin);
      for (const Entry* other : kin) {
        if (other->second.configures && port_of(other->second) == port)
          joins.emplace(other->first, orphan->first);
      }
    }
  }
  return joins;
}

}  // namespace freezeframe::formats::c37
