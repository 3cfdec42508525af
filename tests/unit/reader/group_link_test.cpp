// What a reader makes of the rows that replicas send it.
#include "reader/group_link.h"

#include <gtest/gtest.h>

namespace freezeframe::reads {
namespace {

// The sum of such a seal and any age would overflow.
TEST(GroupLink, AnEvictedReplicaCountsIfItsSealIsAheadByAnyAmount) {
  const Nodes roster{NodeId{0}, NodeId{1}, NodeId{2}};
  const Instant frontier(1000h);
  for (const Instant sealed : {frontier - 1h, frontier, end_of_time, Instant::max()}) {
    GroupLink link(GroupId{0}, 0);
    link.hint(roster);
    ReadReply reply;
    reply.row.emplace();
    reply.row->from = NodeId{2};
    reply.row->epoch.view = {1, roster};
    reply.row->sealed = sealed;
    link.learn(NodeId{2}, reply, {});
    reply.row->from = NodeId{0};
    reply.row->epoch.view = {2, {NodeId{0}, NodeId{1}}};
    reply.row->sealed = reply.frontier = frontier;
    link.learn(NodeId{0}, reply, {});
    ASSERT_FALSE(link.is_member(NodeId{2}));
    EXPECT_EQ(link.row_counts(NodeId{2}), sealed >= frontier);
  }
}

}  // namespace
}  // namespace freezeframe::reads
