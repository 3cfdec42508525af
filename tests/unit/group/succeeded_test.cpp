#include <gtest/gtest.h>

#include "group/next_config.h"

namespace freezeframe::protocol {
namespace {

// Node 2 was process 20 in its own config. Node 1 has a later one.
bool makes_a_majority(Incarnation named_later, Incarnation reporting) {
  Config earlier = first_config({NodeId{0}, NodeId{1}, NodeId{2}}, {});
  earlier.term = {1};
  earlier.names = {{NodeId{1}, Incarnation{10}}, {NodeId{2}, Incarnation{20}}};
  Config later = earlier;
  later.term = {2};
  later.names.back().incarnation = named_later;
  const Wedge wedge{{3, NodeId{1}, Incarnation{10}},
                    {earlier.names.front(), {NodeId{2}, reporting}}};
  const Reports reports{{NodeId{1}, {wedge.term, true, true, later}},
                        {NodeId{2}, {wedge.term, true, true, earlier}}};
  return next_config(wedge, reports, {}, {NodeId{1}}, false, nullptr).has_value();
}

TEST(ASucceededProcess, MakesNoMajority) {
  EXPECT_FALSE(makes_a_majority(Incarnation{21}, Incarnation{20}));
}

TEST(ASucceededProcess, IsNotOneThatTrailsOrWasVouchedFor) {
  EXPECT_TRUE(makes_a_majority(Incarnation{20}, Incarnation{20}));
  EXPECT_TRUE(makes_a_majority(Incarnation{20}, Incarnation{21}));
}

// Or node 1 might be cut off before it accepts, and then go on with the old process.
TEST(ASucceededProcess, IsKnownToBeSoByBothPeersThoughOneTrails) {
  Config base = first_config({NodeId{0}, NodeId{1}, NodeId{2}}, {});
  base.term = {1};
  base.names = {
      {NodeId{0}, Incarnation{5}}, {NodeId{1}, Incarnation{10}}, {NodeId{2}, Incarnation{20}}};
  base.streams = {{.id = StreamId{++base.streams_opened}, .slot = Slot{7}}};
  Wedge wedge{{2, NodeId{0}, Incarnation{5}}, base.names};
  wedge.names.back().incarnation = Incarnation{21};
  const auto report = [&](bool is_verified, std::uint64_t count) {
    Report made{.term = wedge.term, .accepted = base};
    made.intact = true;
    made.verified = is_verified;
    made.entries.push_back({.stream = base.streams[0].id, .held = {count}});
    return made;
  };
  const Reports reports{
      {NodeId{0}, report(true, 9)}, {NodeId{1}, report(true, 8)}, {NodeId{2}, report(false, 9)}};
  const auto next = next_config(wedge, reports, {}, {NodeId{0}}, false, nullptr);
  ASSERT_TRUE(next);
  EXPECT_TRUE(contains(next->first_members, NodeId{1}));
}

}  // namespace
}  // namespace freezeframe::protocol
