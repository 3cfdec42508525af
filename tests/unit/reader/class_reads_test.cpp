// Which groups a read of some classes asks, with their answers written by hand.
#include <gmock/gmock.h>

#include "reader/placement.h"

namespace freezeframe::reads {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Group 0 is of the default class, and 1 and 2 are slow.
struct ClassReads : testing::Test {
  static constexpr SensorId sensor{5};

  ClassReads() {
    placement.add_group(GroupId{0}, {NodeId{0}});
    for (const std::uint32_t group : {1, 2})
      placement.add_group(GroupId{group}, {NodeId{0}}, "slow");
  }

  static std::vector<std::uint32_t> asked(const Parts& parts) {
    std::vector<std::uint32_t> groups;
    for (const Part& part : parts) groups.push_back(raw(part.question.group));
    return groups;
  }

  static const std::vector<Omission>& omitted(const Part& part) {
    return std::get<PictureQuery>(part.question.query).omissions;
  }

  Placement placement;
  const Classes quick{.names = {"default"}};
  const Classes slow{.names = {"slow"}};
};

TEST_F(ClassReads, AskOnlyTheirGroupsButAnyThatMayBeNewAmongThem) {
  Parts parts = placement.plan(PictureQuery{}, quick).value();
  EXPECT_THAT(asked(parts), ElementsAre(0));
  parts[0].answer.groups = {GroupId{0}, GroupId{1}, GroupId{2}};
  EXPECT_TRUE(placement.confirm(parts, quick));
  parts[0].answer.groups.push_back(GroupId{3});
  EXPECT_FALSE(placement.confirm(parts, quick));
  EXPECT_EQ(placement.plan(PictureQuery{}, quick).error().code, ErrorCode::unavailable);
  placement.add_group(GroupId{3}, {NodeId{0}});
  EXPECT_THAT(asked(placement.plan(DigestQuery{}, quick).value()), ElementsAre(0, 3));
  EXPECT_EQ(placement.plan(PictureQuery{}, slow).value()[0].question.groups_known, 0);
  EXPECT_EQ(placement.plan(PictureQuery{}, {.names = {"absent"}}).error().code,
            ErrorCode::not_found);
}

TEST_F(ClassReads, SeekASensorThatHasLeftInAllTheirGroups) {
  placement.place(sensor, GroupId{2});
  const RangeQuery query{.sensors = std::vector{sensor}};
  Parts parts = placement.plan(query, slow).value();
  EXPECT_THAT(asked(parts), ElementsAre(2));
  parts[0].answer.content.moves = {{sensor, GroupId{0}}};
  EXPECT_FALSE(placement.confirm(parts, slow));
  parts = placement.plan(query, slow).value();
  EXPECT_THAT(asked(parts), ElementsAre(1, 2));
  parts[1].answer.content.moves = {{sensor, GroupId{0}}};
  EXPECT_TRUE(placement.confirm(parts, slow));
}

TEST_F(ClassReads, OmitASensorOnlyPastItsLastRecordThereAndAmongRetiredOnes) {
  placement.place(SensorId{4}, GroupId{1});
  PictureQuery query{.at = Instant(10s), .omissions = {{SensorId{4}, SensorId{6}, Instant(1s)}}};
  Parts parts = placement.plan(query, slow).value();
  parts[0].answer.content.moves = {{sensor, GroupId{2}, Instant(3s)}};
  parts[1].answer.content.moves = {{sensor, GroupId{0}, Instant(7s), Instant(8s)}};
  EXPECT_FALSE(placement.confirm(parts, slow));

  parts = placement.plan(query, slow).value();
  const Omission gone{sensor, sensor, Instant(8s)};
  EXPECT_THAT(omitted(parts[0]), ElementsAre(Omission{SensorId{4}, SensorId{4}, Instant(1s)}, gone,
                                             Omission{SensorId{6}, SensorId{6}, Instant(1s)}));
  EXPECT_THAT(omitted(parts[1]), ElementsAre(gone));
  EXPECT_THAT(omitted(placement.plan(query).value()[2]), IsEmpty());
  query.at = Instant(8s);
  EXPECT_THAT(omitted(placement.plan(query, slow).value()[1]), IsEmpty());
}

}  // namespace
}  // namespace freezeframe::reads
