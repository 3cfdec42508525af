// The names of a tier's objects. docs/stored-formats.md has the layout.
#pragma once

#include "history/blocks/tree_file.h"

namespace freezeframe::tier {

using storage::FileRef;

// Each has a folder of its own.
enum class FileKind : std::uint8_t { history, late, rollups };

// O9. One line of a dataset's manifests, snapshots and cuts.
enum class BranchNumber : std::uint32_t {};
constexpr BranchNumber first_branch{};

struct Branch {
  Life life{};
  BranchNumber number = first_branch;

  auto operator<=>(const Branch&) const = default;
};

// Where one group's objects are. The life keeps any two datasets apart, a restored one included.
struct Home {
  Life life{};
  GroupId group{};
  BranchNumber branch_number = first_branch;

  Branch branch() const { return {life, branch_number}; }
  std::string folder() const;
  std::string manifests() const { return folder() + "manifests/"; }
  std::string snapshots() const { return folder() + "snapshots/"; }
  // Their keys are in order of their last instants. All branches share them.
  std::string files(FileKind kind) const;
  std::string key_of(const FileRef& file) const;
  std::string keeper(NodeId node) const;
  std::string copy_mark(std::uint64_t pin) const;
};

// It is written before anything else, and never removed.
constexpr std::string_view tier_marker = "freezeframe-tier";

std::string folder_of(Life life);
// The first branch has the dataset's folder, and each other one a folder in that.
constexpr std::string_view branch_folder_prefix = "branch-";
std::string folder_of(const Branch& branch);
std::string branches_of(Life life);
std::string cuts_of(const Branch& branch);
std::string catalogue_of(const Branch& branch);
std::string keepers_of(const Branch& branch);
std::string copies_of(Life life);
// An empty object for each life, so that a restore need not list everything.
constexpr std::string_view lives_folder = "datasets/";
std::string mark_of(Life life);
std::optional<Life> life_in_mark(std::string_view key);

// Who has read a file back. A group that is all on one host can do no better than the first.
enum class Witness : std::uint8_t { another_node, another_host };
std::string receipt_of(const std::string& key, Witness witness);

// As much of a file as its key shows: its name and its span. The key may go on, as a receipt's
// does.
std::optional<FileRef> file_in(std::string_view key, FileKind kind);

// An object that is named by the checksum of its bytes, after a number that shows its age.
struct Piece {
  std::uint64_t order = 0;
  std::uint64_t checksum = 0;

  auto operator<=>(const Piece&) const = default;
};

std::uint64_t order_of(Instant instant);
std::string key_of(const std::string& folder, const Piece& piece);
std::optional<Piece> piece_in(std::string_view key);

// The newest comes first in a listing.
std::string key_of_number(const std::string& folder, std::uint64_t number);
std::string twin_of(const std::string& key);                   // Its second copy.
std::optional<std::uint64_t> number_in(std::string_view key);  // Of either.

}  // namespace freezeframe::tier
