// One group's share of a read, and what comes of it.
#pragma once

#include "base/host.h"
#include "wire/read_messages.h"

namespace freezeframe::reads {

// What a caller asks of a read, whatever its query.
struct ReadTerms {
  Uptime deadline = long_ago;       // For the instant to become stable.
  std::optional<unsigned> replica;  // Ask only this roster position.
  bool frontier_only = false;       // Skip the query, and find out how far the group has got.
};

struct Question {
  GroupId group{};
  Nodes roster;  // From the catalogue. The replicas themselves may know better.
  Query query;
  std::uint32_t groups_known = 0;  // As in a Read.
};

// Always final.
struct Answer {
  NodeId from{};
  QueryAnswer content;
  Instant frontier = beginning_of_time;
  std::vector<GroupId> groups;  // As in a ReadReply.
};

}  // namespace freezeframe::reads
