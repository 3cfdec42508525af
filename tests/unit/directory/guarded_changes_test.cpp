#include <gmock/gmock.h>

#include "catalog_rig.h"

namespace freezeframe::directory {
namespace {

TEST(GuardedChanges, AReplacementTakesThePlaceOnlyOfOneThatItsCallerSaw) {
  CatalogRig rig(1, 2);
  const auto seen = [&] { return std::make_optional(rig.catalog.find(GroupId{0})->replacement); };
  const auto none = seen();
  ASSERT_TRUE(rig.change(ReplaceReplica{GroupId{0}, NodeId{0}, NodeId{3}, none}));
  EXPECT_TRUE(rig.change(ReplaceReplica{GroupId{0}, NodeId{0}, NodeId{3}, none}));
  EXPECT_FALSE(rig.change(ReplaceReplica{GroupId{0}, NodeId{1}, NodeId{4}, none}));
  EXPECT_FALSE(rig.change(ReplaceReplica{GroupId{0}, NodeId{0}, NodeId{4}, none}));
  EXPECT_TRUE(rig.change(ReplaceReplica{GroupId{0}, NodeId{0}, NodeId{4}, seen()}));
}

TEST(GuardedChanges, TwoGroupsDoNotTakeTheSameSpares) {
  CatalogRig rig(1, 6);
  const Nodes spares{NodeId{3}, NodeId{4}, NodeId{5}};
  const AddGroup add{.dataset = "live", .roster = spares, .spares = spares};
  EXPECT_TRUE(rig.change(add));
  EXPECT_EQ(rig.refusal_of(add).code, ErrorCode::unsafe);
}

TEST(GuardedChanges, TwoRemovalsDoNotCountOneGroup) {
  CatalogRig rig(3, 0);
  EXPECT_TRUE(rig.change(RemoveGroup{GroupId{2}}));
  EXPECT_EQ(rig.refusal_of(RemoveGroup{GroupId{2}}).code, ErrorCode::unsafe);
}

TEST(GuardedChanges, ADrainForNowUndoesOnlyItself) {
  CatalogRig rig(1, 3);
  const auto mark = [&](std::uint32_t node, bool drained, bool for_now) {
    EXPECT_TRUE(
        rig.change(PutNodes{{{.id = NodeId{node}, .drained = drained, .for_now = for_now}}}));
  };
  mark(3, true, false);
  for (const std::uint32_t node : {3, 4, 5}) mark(node, true, true);
  mark(4, true, false);
  for (const std::uint32_t node : {3, 4, 5}) mark(node, false, true);
  EXPECT_THAT(rig.catalog.drained, testing::ElementsAre(NodeId{3}, NodeId{4}));
}

}  // namespace
}  // namespace freezeframe::directory
