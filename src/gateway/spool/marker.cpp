#include "gateway/spool/marker.h"

namespace freezeframe::gateway {
namespace {

constexpr std::size_t machine_started_at = marker_changes_from + sizeof(Instant);
constexpr std::size_t checksum_at = machine_started_at + sizeof(Instant);

// A clock that has since been set back takes the span with it. A restart of the machine looks like
// one that was set forward, and so moves nothing.
Instant by_the_present_clock(Statement statement, Now now) {
  const Instant started = machine_start_by(now);
  if (statement.machine_started <= started) return statement.safe_through;
  return statement.safe_through - (statement.machine_started - started);
}

}  // namespace

Bytes encode_marker(Instant began, Statement statement) {
  Bytes marker(marker_size);
  store(marker.data(), began);
  store(&marker[sizeof(Instant)], began);
  store(&marker[marker_changes_from], statement.safe_through);
  store(&marker[machine_started_at], statement.machine_started);
  store(&marker[checksum_at], checksum(ByteSpan(marker).first(checksum_at)));
  return marker;
}

std::optional<Instant> decode_marker(ByteSpan marker, Now now) {
  if (marker.size() < marker_changes_from) return std::nullopt;
  const bool stated = marker.size() >= marker_size && load<std::uint64_t>(&marker[checksum_at]) ==
                                                          checksum(marker.first(checksum_at));
  if (stated) {
    return by_the_present_clock(
        {load<Instant>(&marker[marker_changes_from]), load<Instant>(&marker[machine_started_at])},
        now);
  }
  // An earlier release stated nothing, and had another use for the second instant.
  const Instant began = load<Instant>(marker.data());
  const bool sound =
      marker.size() == marker_changes_from || began == load<Instant>(&marker[sizeof(Instant)]);
  return sound ? std::optional(began) : std::nullopt;
}

}  // namespace freezeframe::gateway
