// The word that a run leaves for the next: up to when all that it had heard was safe, and in which
// files. docs/stored-formats.md has the bytes.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/host.h"

namespace freezeframe::gateway {

// Where a span begins if nothing is left to tell.
constexpr Instant any_time{};

// It is stored, so new fields go at the end.
struct ListedFile {
  std::string name;
  std::uint64_t size = 0;  // This much of it is relied on.
  Instant heard_after;     // Without that, what was heard from this on may be lost.

  bool operator==(const ListedFile&) const = default;
};

struct Statement {
  Instant safe_through;
  // What its clock would have shown as the machine started, unless that clock is known to be right.
  Instant machine_started = beginning_of_time;
  std::vector<ListedFile> files;

  bool operator==(const Statement&) const = default;
};

// A marker, with its instants made good for the present clock.
struct Marker {
  std::optional<Instant> safe_through;           // Nothing if the bytes do not tell.
  std::optional<std::vector<ListedFile>> files;  // Likewise.
};

// The markers that an ended run has left.
struct LastMarkers {
  using SizeOf = std::function<std::uint64_t(const std::string&)>;  // A missing file has 0.

  std::optional<Marker> killed;
  std::optional<Marker> stopped;
  bool witnessed = false;
  Result<> read;  // A marker that could not be read counts as an empty one.

  bool any() const { return killed || stopped || witnessed; }

  // Then nothing tells which files there were, or how old their records were.
  bool are_harmed() const;
  std::vector<ListedFile> files() const;

  // What the run heard from this on may be lost. If nothing is, `end_of_time`.
  Instant lost_from(const SizeOf& size_of) const;
};

// Where a run keeps its marker. The files' names begin with `stem`. Every call blocks.
class MarkerFiles {
 public:
  // The marker has the first name from the start of a run until its clean end, and then the second
  // if it lists any file.
  static constexpr const char* running = "running";
  static constexpr const char* stopped = "stopped";

  // An empty file that is made after the marker and removed before it. So a marker that is missing
  // or lists nothing cannot be taken for a clean end, or for an earlier release's.
  static constexpr const char* witness = "witness";

  explicit MarkerFiles(Disk& disk, std::string stem = "") : disk_(&disk), stem_(std::move(stem)) {}

  // `names` is the disk's listing, which shows a file that cannot be opened.
  LastMarkers read(const std::vector<std::string>& names, Now now) const;

  // Writes the whole marker, durably.
  Result<> put(Instant began, const Statement& statement) const;

  // After a `put`. A change needs no sync, since an older statement only makes the span longer.
  Result<> update(Instant began, const Statement& statement) const;

  // For a clean end.
  Result<> stop(Instant began, const Statement& statement) const;
  Result<> remove() const;

 private:
  Result<> remove_if_there(const char* name) const;

  Disk* disk_;
  std::string stem_;
};

inline Instant machine_start_by(Now now) { return now.wall - now.steady.time_since_epoch(); }

Bytes encode_marker(Instant began, const Statement& statement);
Marker decode_marker(ByteSpan bytes, Now now);

}  // namespace freezeframe::gateway
