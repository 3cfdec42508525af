#include "stream/opening.h"

#include <algorithm>

#include "base/fail.h"
#include "base/sensor_search.h"

namespace freezeframe {
namespace {

bool claims(const Stream& stream, SensorId sensor) { return is_among(stream.claims, sensor); }

}  // namespace

bool closes_if_silent(const Stream& stream, const Config& config) {
  return config.settings.kind == DatasetKind::live || stream.owner.starts_with(script_owner);
}

const Stream* claimant_of(const Config& config, SensorId sensor) {
  for (const Stream& stream : config.streams) {
    if (claims(stream, sensor)) return &stream;
  }
  return nullptr;
}

std::optional<Error> obstacle_to(const Open& open, const Config& config) {
  if (config.finished()) return Error{ErrorCode::unsafe, "the archive is finished, and so final"};
  std::size_t others = 0;
  for (const Stream& stream : config.streams) {
    if (stream.closed || stream.slot == open.slot || stream.side != open.side) continue;
    ++others;
    const auto taken =
        std::ranges::find_if(open.claims, [&](SensorId sensor) { return claims(stream, sensor); });
    if (taken != open.claims.end()) {
      return Error{ErrorCode::denied,
                   fmt::format("sensor {} is being written by {}", raw(*taken), stream.owner)};
    }
  }
  if (others >= open_streams_max) {
    return Error{ErrorCode::overloaded,
                 fmt::format("the group has {} writers, which is the limit", others)};
  }
  return std::nullopt;
}

}  // namespace freezeframe
