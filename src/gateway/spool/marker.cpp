#include "gateway/spool/marker.h"

#include "base/codec.h"

namespace freezeframe::gateway {
namespace {

constexpr std::size_t machine_started_at = marker_changes_from + sizeof(Instant);
constexpr std::size_t checksum_at = machine_started_at + sizeof(Instant);
constexpr std::size_t listing_at = checksum_at + sizeof(std::uint64_t);

// Two readings of an unmoved clock may differ by this much, if the process is paused between them.
constexpr Duration same_clock_within = 1s;

struct Listing {
  std::vector<ListedFile> files;
};

// An unconfirmed clock may have been wrong by any amount. Only while the machine has the same one
// will its error come to light, so after a step or a restart its instants say nothing.
Instant by_the_present_clock(Instant instant, Instant machine_started, Now now) {
  if (machine_started == beginning_of_time) return instant;
  const Duration step = machine_start_by(now) - machine_started;
  return std::chrono::abs(step) > same_clock_within ? any_time : instant + std::min(step, 0ns);
}

// Its checksum covers all before it, so it belongs to that statement. An older one's end may
// follow.
std::optional<std::vector<ListedFile>> read_listing(ByteSpan bytes) {
  codec::Reader reader(bytes.subspan(listing_at));
  Listing listing = reader.next<Listing>();
  const std::size_t end = bytes.size() - reader.left();
  const auto sum = reader.next<std::uint64_t>();
  if (!reader.ok() || sum != checksum(bytes.first(end))) return std::nullopt;
  return std::move(listing.files);
}

}  // namespace

Bytes encode_marker(Instant began, const Statement& statement) {
  Bytes marker;
  codec::Writer writer(marker);
  for (const Instant each : {began, began, statement.safe_through, statement.machine_started})
    writer.put(each);
  writer.put(checksum(marker));
  writer.put(Listing{statement.files});
  writer.put(checksum(marker));
  return marker;
}

Marker decode_marker(ByteSpan bytes, Now now) {
  if (bytes.size() < marker_changes_from) return {};
  const bool stated = bytes.size() >= listing_at && load<std::uint64_t>(&bytes[checksum_at]) ==
                                                        checksum(bytes.first(checksum_at));
  if (!stated) {
    // An earlier release stated nothing, and had another use for the second instant.
    const Instant began = load<Instant>(bytes.data());
    const bool sound =
        bytes.size() == marker_changes_from || began == load<Instant>(&bytes[sizeof(Instant)]);
    return {sound ? std::optional(began) : std::nullopt};
  }
  const auto started = load<Instant>(&bytes[machine_started_at]);
  Marker marker{by_the_present_clock(load<Instant>(&bytes[marker_changes_from]), started, now),
                read_listing(bytes)};
  if (!marker.files) return marker;
  for (ListedFile& file : *marker.files)
    file.heard_after = by_the_present_clock(file.heard_after, started, now);
  return marker;
}

std::vector<ListedFile> Marker::lacking(const SizeOf& size_of) const {
  std::vector<ListedFile> found = files.value_or(std::vector<ListedFile>());
  std::erase_if(found, [&](const ListedFile& file) { return size_of(file.name) >= file.size; });
  return found;
}

Instant Marker::lost_from(bool killed, const SizeOf& size_of) const {
  if (!killed && !files) return any_time;
  Instant from = killed ? safe_through.value_or(any_time) : end_of_time;
  for (const ListedFile& file : lacking(size_of)) from = std::min(from, file.heard_after);
  return from;
}

}  // namespace freezeframe::gateway
