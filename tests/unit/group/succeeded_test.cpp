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

}  // namespace
}  // namespace freezeframe::protocol
