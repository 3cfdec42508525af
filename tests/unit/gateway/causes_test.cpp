// The evidence on a cause, as an effect's gateway gets it: late, twice and in any order.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

TEST(Causes, GroupsThatEachSayItsSensorIsElsewhereDoNotRuleItOut) {
  Rig rig({.groups = 2});
  const SensorId sensor = rig.add_sensor(0);
  rig.move_sensor(sensor, 1);
  Context context(rig.node(0), {.options = {.dataset = "live"}}, rig.catalog());
  Causes causes(context);
  const Token token = rig.token({sensor, 1});
  const auto state_after_answers = [&](Uptime released_for) {
    causes.outcome_of(token, {});
    for (const GroupId group : {GroupId{0}, GroupId{1}, GroupId{0}, GroupId{1}}) {
      const Uptime arrived = group == GroupId{1} ? released_for : never;
      causes.on_news(NodeId{}, group,
                     WriterNews{.released = {{*token.key, {}, arrived}}, .stream = StreamId{1}});
      causes.on_news(NodeId{}, group, CauseNews{.missing = {{*token.key, 0, {}, StreamId{1}}}});
    }
    return causes.outcome_of(token, {}).state;
  };
  EXPECT_EQ(state_after_answers(never), Causes::Outcome::State::waiting);
  EXPECT_EQ(state_after_answers(Uptime{}), Causes::Outcome::State::failed);
}

}  // namespace
}  // namespace freezeframe::gateway
