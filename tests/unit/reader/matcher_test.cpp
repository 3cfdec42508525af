// Which sensors a filter stands for, when the catalogue in hand is old.
#include "reader/matcher.h"

#include <gtest/gtest.h>

#include "base/fail.h"
#include "fake_cluster.h"

namespace freezeframe::reads {
namespace {

class Matching : public testing::Test {
 protected:
  static constexpr Instant soon = FakeCluster::start + 1ms;

  Matching() {
    list("north/old", 0);
    cluster.add(0, 0, 1, FakeCluster::start);
    reach_soon(0);
  }

  void list(const std::string& name, std::uint32_t group) {
    auto newer = std::make_shared<Dataset>(*dataset);
    const auto id = static_cast<SensorId>(newer->sensors.size());
    newer->sensors.push_back({.id = id, .name = name, .schema = std::make_shared<Schema>()});
    newer->names.add(newer->sensors, id);
    dataset = newer;
    cluster.reader().gatherer().update([&](Placement& known) { known.place(id, GroupId{group}); });
  }

  void reach_soon(std::uint32_t group) {
    for (std::uint32_t node = 3 * group; node < 3 * group + 3; ++node) {
      cluster.node(node).held = cluster.node(node).frontier = soon;
    }
  }

  void match(const std::string& glob) {
    matcher.match({.filter{{glob}}}, soon, cluster.within(1s), [&](Result<ChoicePtr> choice) {
      result = choice ? Result<Selection>((*choice)->sensors) : fail(choice.error());
    });
    cluster.run(100ms);
  }

  std::optional<Result<Selection>> result;
  DatasetPtr dataset = std::make_shared<Dataset>();
  FakeCluster cluster{2};
  Matcher matcher{cluster.reader().gatherer(), [this] { return dataset; }};
};

TEST_F(Matching, APatternTakesInASensorThatComesToAGroupThatIsBehind) {
  match("north/*");
  EXPECT_FALSE(result);
  list("north/new", 1);
  cluster.add(1, 1, 1, soon);
  reach_soon(1);
  EXPECT_EQ(cluster.await(result).value(), Selection({SensorId{0}, SensorId{1}}));
}

TEST_F(Matching, AWholeNameWaitsForNoOtherGroup) {
  match("north/old");
  EXPECT_EQ(result.value().value(), Selection({SensorId{0}}));
}

TEST_F(Matching, ACatalogueThatLacksAStoredSensorIsRefused) {
  cluster.add(1, 1, 1, soon);
  reach_soon(1);
  match("north/*");
  EXPECT_EQ(cluster.await(result).error().code, ErrorCode::unavailable);
}

}  // namespace
}  // namespace freezeframe::reads
