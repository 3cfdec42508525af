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

// Only the bytes from here on change during a run, so a torn write leaves `began` whole.
constexpr std::size_t marker_changes_from = 2 * sizeof(Instant);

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

  // Those that are shorter than it says. A missing one has the size 0.
  using SizeOf = std::function<std::uint64_t(const std::string&)>;
  std::vector<ListedFile> lacking(const SizeOf& size_of) const;

  // What its run heard from this on may be lost. If nothing is, `end_of_time`.
  Instant lost_from(bool killed, const SizeOf& size_of) const;
};

// Otherwise nothing tells which files there were, or how old their records were.
inline bool is_whole(const std::optional<Marker>& marker) { return marker && marker->files; }

inline Instant machine_start_by(Now now) { return now.wall - now.steady.time_since_epoch(); }

Bytes encode_marker(Instant began, const Statement& statement);
Marker decode_marker(ByteSpan bytes, Now now);

}  // namespace freezeframe::gateway
