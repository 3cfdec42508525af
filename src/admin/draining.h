// Emptying nodes, and removing groups. The directory makes the moves; this judges and awaits them.
#pragma once

#include "admin/survey.h"

namespace freezeframe {

using Progress = std::function<void(const std::string&)>;

// Fails with `unsafe`, and the reason, if some group could not leave these nodes and those that are
// drained already.
Result<> check_can_drain(const Survey& survey, const std::set<NodeId>& nodes = {});

// The groups that have a replica on one of the nodes, or are bringing one there.
std::size_t count_groups_on(const Catalog& catalog, const std::set<NodeId>& nodes);

// With `for_now`, the drain and its undoing leave an operator's drain as it is.
Result<> begin_drain(Admin& admin, const std::set<NodeId>& nodes, bool for_now = false);
Result<> await_drain(Admin& admin, const std::set<NodeId>& nodes, const Progress& progress);
Result<> undo_drain(Admin& admin, const std::set<NodeId>& nodes, bool for_now = false);

// The dataset's last groups that are not removed yet.
Result<std::vector<GroupId>> groups_to_remove(const Catalog& catalog, const Dataset& dataset,
                                              std::size_t count,
                                              std::string_view sensor_class = default_class);

// The catalogue as if they were removed.
Catalog without_groups(Catalog catalog, const std::vector<GroupId>& groups);

// Those that have a replica of a removed group of the dataset, and none of a live group; and any
// that are still drained for now.
std::set<NodeId> nodes_to_free(const Catalog& catalog, const Dataset& dataset);

// Changes nothing unless their nodes can then be emptied.
Result<std::vector<GroupId>> remove_groups(Admin& admin, const std::string& dataset,
                                           std::size_t count,
                                           std::string_view sensor_class = default_class);

}  // namespace freezeframe
