// For changes that a node of an earlier release would misread.
#pragma once

#include "directory/health.h"

namespace freezeframe {

// Its first two numbers.
std::pair<int, int> release_in(const std::string& version);

// Whether a version such as "0.6.0" is of this major and minor release, or of a later one.
bool is_at_least(std::pair<int, int> release, const std::string& version);

// `unsafe` if any node that has answered runs an earlier release than this major and minor one.
Result<> check_upgraded_to(std::pair<int, int> release, const ClusterStatus& status);

// Whether every replica of the dataset knows of wide rows (wire/amendment_keys.h). `unsafe` if any
// may run a release before 0.4.0, by its own word or for want of any: a file's rows would not give
// way there, so a revision would have two answers.
Result<bool> all_know_wide_rows(const Catalog& catalog, const Dataset& dataset,
                                const ClusterStatus& status);

// Whether every replica of the dataset is in that list of some replica's status.
bool all_know(Nodes ReplicaStatus::*list, const Catalog& catalog, const Dataset& dataset,
              const ClusterStatus& status);

// Fails unless each of these replicas has answered, or a peer knows it to run this release.
Result<> check_silent_are_upgraded(const std::map<GroupId, Nodes>& replicas,
                                   const ClusterStatus& status);

}  // namespace freezeframe
