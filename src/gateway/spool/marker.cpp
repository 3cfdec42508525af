#include "gateway/spool/marker.h"

#include "base/codec.h"
#include "base/fail.h"

namespace freezeframe::gateway {
namespace {

// Many times what the files of the largest spool take.
constexpr std::uint64_t marker_size_max = 16 << 20;

// Only the bytes from here on change during a run, so a torn write leaves `began` whole.
constexpr std::size_t marker_changes_from = 2 * sizeof(Instant);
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

Result<Marker> read_marker(const Result<std::shared_ptr<File>>& file, Now now) {
  if (!file) return fail(file.error());
  Bytes bytes(std::min(TRY((*file)->size()), marker_size_max));
  bytes.resize(TRY((*file)->read(0, bytes)));
  return decode_marker(bytes, now);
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

bool LastMarkers::are_harmed() const {
  const std::optional<Marker>& latest = killed ? killed : stopped;
  return witnessed && !(latest && latest->files);
}

std::vector<ListedFile> LastMarkers::files() const {
  std::vector<ListedFile> all;
  for (const std::optional<Marker>* marker : {&stopped, &killed}) {
    if (*marker && (*marker)->files) std::ranges::copy(*(*marker)->files, std::back_inserter(all));
  }
  return all;
}

Instant LastMarkers::lost_from(const SizeOf& size_of) const {
  if (are_harmed() || (stopped && !stopped->files)) return any_time;
  Instant from = killed ? killed->safe_through.value_or(any_time) : end_of_time;
  for (const ListedFile& file : files()) {
    if (size_of(file.name) < file.size) from = std::min(from, file.heard_after);
  }
  return from;
}

LastMarkers MarkerFiles::read(const std::vector<std::string>& names, Now now) const {
  const auto is_listed = [&](const char* name) {
    return std::ranges::count(names, stem_ + name) > 0;
  };
  LastMarkers last;
  for (const auto& [name, marker] : {std::pair(running, &last.killed), {stopped, &last.stopped}}) {
    const Result<std::shared_ptr<File>> file = disk_->open(stem_ + name);
    if (!file && !is_listed(name)) continue;
    const Result<Marker> found = read_marker(file, now);
    *marker = found.value_or(Marker());
    if (!found) last.read = fail(found.error());
  }
  last.witnessed = is_listed(witness) || disk_->open(stem_ + witness);
  return last;
}

Result<> MarkerFiles::put(Instant began, const Statement& statement) const {
  Result<std::shared_ptr<File>> file = disk_->open(stem_ + running);
  if (!file) file = TRY(disk_->create(stem_ + running));
  TRY((*file)->write(0, encode_marker(began, statement)));
  TRY((*file)->sync());
  TRY(disk_->sync_folder(""));
  if (!disk_->open(stem_ + witness)) TRY(disk_->create(stem_ + witness));
  return remove_if_there(stopped);
}

Result<> MarkerFiles::update(Instant began, const Statement& statement) const {
  const Bytes marker = encode_marker(began, statement);
  return TRY(disk_->open(stem_ + running))
      ->write(marker_changes_from, ByteSpan(marker).subspan(marker_changes_from));
}

Result<> MarkerFiles::stop(Instant began, const Statement& statement) const {
  if (statement.files.empty()) return remove();
  TRY(put(began, statement));
  TRY(disk_->rename(stem_ + running, stem_ + stopped));
  return disk_->sync_folder("");
}

Result<> MarkerFiles::remove() const {
  TRY(remove_if_there(witness));
  TRY(disk_->sync_folder(""));
  TRY(remove_if_there(running));
  TRY(remove_if_there(stopped));
  return disk_->sync_folder("");
}

Result<> MarkerFiles::remove_if_there(const char* name) const {
  return disk_->open(stem_ + name) ? disk_->remove(stem_ + name) : Result<>();
}

}  // namespace freezeframe::gateway
