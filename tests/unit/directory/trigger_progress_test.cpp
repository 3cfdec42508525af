// How far each trigger has got, and what the groups keep for it.
#include <gmock/gmock.h>

#include "catalog_rig.h"

namespace freezeframe::directory {
namespace {

using namespace std::chrono_literals;

struct TriggerLog : testing::Test, CatalogRig {
  TriggerLog() : CatalogRig(1, 0) {
    EXPECT_TRUE(change(SetDataset{"live", {.retention = 20s}}));
    EXPECT_TRUE(change(AddTrigger{
        "live", {.name = "a", .condition = "v", .before = 9s, .noted_through = Instant(100s)}}));
  }

  void note(const NoteFirings::Progress& progress) {
    EXPECT_TRUE(change(NoteFirings{.dataset = "live", .life = live().life, .progress{progress}}));
  }
  Settings settings() { return settings_for(live(), GroupId{0}); }
};

TEST_F(TriggerLog, TheGroupsKeepWhatItMayYetNeedUntilItIsDropped) {
  const Settings first = settings();
  EXPECT_EQ(first.unchecked_from, Instant(90s));
  note({1, Instant(200s), 29s});
  note({1, Instant(150s)});
  const Settings later = settings();
  EXPECT_EQ(later.unchecked_from, Instant(170s));
  EXPECT_FALSE(settings_agree(first, later));
  ASSERT_TRUE(change(DropTrigger{"live", "a"}));
  EXPECT_EQ(settings().unchecked_from, end_of_time);
  EXPECT_FALSE(settings_agree(later, settings()));
}

TEST_F(TriggerLog, ASpanIsMissedOnlyWhereNoNodeHadCheckedIt) {
  note({1, Instant(120s)});
  note({1, Instant(130s), 0s, {{Instant(100s), Instant(130s)}}});
  note({1, Instant(140s), 0s, {{Instant(110s), Instant(135s)}}});
  EXPECT_THAT(live().triggers[0].missed,
              testing::ElementsAre(
                  testing::FieldsAre(Instant(120s), Instant(135s), MissedSpan::Cause::expired)));
}

TEST_F(TriggerLog, NoRetentionMayComeToBeShorterThanItsSpan) {
  EXPECT_THAT(refusal_of(SetDataset{"live", {.retention = 9s}}).message, testing::HasSubstr("'a'"));
  EXPECT_TRUE(change(SetDataset{"live", {.retention = 10s}}));
  catalog.datasets.at("live").retention = 3s;  // As an earlier release allowed.
  EXPECT_TRUE(change(AddHold{"live", Instant(1s), Instant(2s), "why"}));
  EXPECT_TRUE(change(SetDataset{"live", {.retention = 4s}}));
  EXPECT_FALSE(change(SetDataset{"live", {.retention = 3s}}));
}

}  // namespace
}  // namespace freezeframe::directory
