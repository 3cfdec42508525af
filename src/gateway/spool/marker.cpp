#include "gateway/spool/marker.h"

namespace freezeframe::gateway {
namespace {

constexpr std::size_t checksum_at = marker_changes_from + sizeof(Instant);

}  // namespace

Bytes encode_marker(Instant began, Instant safe_through) {
  Bytes marker(marker_size);
  store(marker.data(), began);
  store(&marker[sizeof(Instant)], began);
  store(&marker[marker_changes_from], safe_through);
  store(&marker[checksum_at], checksum(ByteSpan(marker).first(checksum_at)));
  return marker;
}

std::optional<Instant> decode_marker(ByteSpan marker) {
  if (marker.size() < marker_changes_from) return std::nullopt;
  const bool stated = marker.size() >= marker_size && load<std::uint64_t>(&marker[checksum_at]) ==
                                                          checksum(marker.first(checksum_at));
  if (stated) return load<Instant>(&marker[marker_changes_from]);
  // An earlier release stated nothing, and had another use for the second instant.
  const Instant began = load<Instant>(marker.data());
  const bool sound =
      marker.size() == marker_changes_from || began == load<Instant>(&marker[sizeof(Instant)]);
  return sound ? std::optional(began) : std::nullopt;
}

}  // namespace freezeframe::gateway
