// O9. A copy of a cluster's disks cannot be told from a restart of all its nodes. So each such
// start begins a branch, with manifests, snapshots and cuts of its own. The branches share the
// objects of the dataset's files, and an object is deleted only if no branch keeps it.
//
// Every call that gives a Result blocks.
#pragma once

#include <map>

#include "tier/chain.h"
#include "tier/manifest.h"

namespace freezeframe::tier {

// A branch only ever moves down this list.
enum class BranchState : std::uint8_t {
  open,      // A cluster may be using it.
  given_up,  // No cluster may use it. Its cuts stay for their grace.
  purged,    // It keeps nothing. Its number is not used again.
};

using Branches = std::map<BranchNumber, BranchState>;

// The first branch is always among them, since earlier releases stored it with no mark.
Result<Branches> list_branches(ObjectStore& store, Life life);
// Adds any whose folder is there though its mark is lost, at one request for each folder.
Result<Branches> search_for_branches(ObjectStore& store, Life life);
std::size_t count_in(const Branches& branches, BranchState state);

// Gives false if another run has begun that branch.
Result<bool> begin_branch(ObjectStore& store, const Branch& branch, std::uint64_t run);
Result<> mark_branch(ObjectStore& store, const Branch& branch, BranchState state);
// Gives up every open branch but that one, and returns how many those were.
Result<std::size_t> confirm_branch(ObjectStore& store, Life life, std::optional<BranchNumber> kept);
// Deletes the dataset's whole folder, if every branch is purged.
Result<> remove_if_purged(ObjectStore& store, Life life);

// A group's manifests in the branches that have one, the oldest branch first.
Result<std::vector<Chain<Manifest>>> manifests_of(const std::shared_ptr<ObjectStore>& store,
                                                  Life life, GroupId group);
// What a new branch's manifest starts from: it keeps whatever no branch can have deleted. Empty if
// no branch has the group.
Result<std::optional<Manifest>> inherited_manifest(const std::shared_ptr<ObjectStore>& store,
                                                   Life life, GroupId group);
// Call it after reading the manifest of `home`. A branch that begins later then inherits no more
// than that manifest and this result keep.
Result<Need> kept_by_other_branches(const std::shared_ptr<ObjectStore>& store, const Home& home);

// As the operator names it: NAME@LIFE.NUMBER.
std::string label_of(std::string_view dataset, const Branch& branch);
std::optional<Branch> branch_in_label(std::string_view label);

}  // namespace freezeframe::tier
