// Who keeps a group's frontier back, and why.
#pragma once

#include "admin/survey.h"

namespace freezeframe {

// A frontier is called held only when it is well past what a busy machine would explain.
constexpr Duration lag_allowed = 25ms;

struct Holdup {
  enum class Kind {
    replica,  // `nodes` are down, slow or recovering.
    gateway,
    sensor,
    archive,  // It is not finished.
    lost,     // Too few of the group's disks have its data.
    empty,    // It has no sensors, so it waits out the lateness.
    disk,     // The disks of `nodes` are full.
    clock,    // The clocks of `nodes` cannot all be right.
  };

  GroupId group{};
  Kind kind = Kind::replica;
  Nodes nodes;
  std::string gateway;
  std::string sensor;
  std::string why;  // A sentence that names the above, and the remedy if there is one.
};

std::string_view name_of(Holdup::Kind kind);

// How far a live group's frontier is behind its clocks.
Duration lag_of(const GroupStatus& status);

// Empty if the group is as far on as its dataset's lateness lets it be.
std::optional<Holdup> holdup_of(const Survey& survey, const Group& group);

// Its replicas that the cluster file lacks, so that they were not asked, but that a peer hears.
Nodes unasked_replicas(const Survey& survey, const Group& group);

// Fails with `lost` if too few of some group's disks have its data.
Result<> check_nothing_is_lost(const Survey& survey);

// Whether fewer than two of its replicas have caught up and answer.
bool lacks_majority(const Group& group, const GroupStatus& status);

// Whether a writer has sent the replicas different batches, and no term has closed its stream yet.
bool has_open_split(const GroupStatus& status);

// W4. Then the group waits for its third replica, if that is down or has lost its disk.
bool waits_on_a_split(const Group& group, const GroupStatus& status);

// Whether the group waits for a replica or a disk, and `recover --trust-disks` would end the wait.
bool trusting_disks_would_help(const Group& group, const GroupStatus& status);

// "node 4", or "nodes 3 and 4".
std::string describe_nodes(const Nodes& nodes);

}  // namespace freezeframe
