// The order in which the scrubber takes the files of a history, and its place in that order.
#pragma once

#include "history/tree.h"

namespace freezeframe::storage {

// A pass takes them in this order.
enum class FileKind : std::uint8_t { records, rollups, late, none };
inline constexpr std::array file_kinds{FileKind::records, FileKind::rollups, FileKind::late};

enum class ScrubOrder { oldest_first, newest_first };

// Where a file is among those of its kind. It stays valid while files come and go.
struct FilePosition {
  Instant through;         // The end of its span, or when its last entry was logged.
  std::uint64_t rank = 0;  // Its level, which puts an index after its children. Or else its name.

  auto operator<=>(const FilePosition&) const = default;
};
constexpr FilePosition after_all_at(Instant through) { return {through, UINT64_MAX}; }

// What a replica's file `scrub` holds.
struct ScrubPlace {
  std::vector<FilePosition> newest;  // By kind. Later files are new, and have never been checked.
  FileKind pass_kind = FileKind::records;
  FilePosition pass = after_all_at(end_of_time);  // The pass has yet to check the files before it.

  FilePosition& position(FileKind kind, ScrubOrder order) {
    return order == ScrubOrder::newest_first ? pass : newest.at(static_cast<std::size_t>(kind));
  }
};

constexpr std::string_view scrub_place_name = "scrub";

struct NextFile {
  FileRef file;
  FilePosition position;  // To go on from.
  FilePosition own = position;
  FilePosition least = own;  // No file beneath it comes before this.
};

// The first file past `position`, in that order. An index that is in the tier, or cannot be read,
// stands for all that is beneath it. Blocks.
std::optional<NextFile> next_file(const Tree& tree, FileKind kind, ScrubOrder order,
                                  FilePosition position);

// The same for the late log, with the indexes for which `opens` holds.
std::optional<NextFile> next_late_file(Tree tree, ScrubOrder order, FilePosition position,
                                       const Tree::Wanted& opens);

// Of the newest file of that kind that the base keeps, if there is one. It does not block.
std::optional<FilePosition> newest_position(const Base& base, FileKind kind);

// The tier's own rounds see whether it really has a file that is not here.
bool is_for_the_tier(const Folder& folder, const FileRef& ref);

}  // namespace freezeframe::storage
