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
  // A hold would start 9 s before a firing, and keep twice the 29 s before that.
  EXPECT_EQ(later.unchecked_from, Instant(132'250ms));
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

struct FiringsAhead : TriggerLog {
  FiringsAhead() { catalog.datasets.at("live").classes.push_back({"slow", 1s}); }

  void tell(bool is_ahead, const std::vector<Duration>& stamps) {
    NoteFirings note{.dataset = "live", .life = live().life};
    (is_ahead ? note.ahead_of : note.trigger) = 1;
    for (const Duration each : stamps) note.burst.firings.push_back({{}, "v", Instant(each)});
    note.burst.last = Instant(stamps.back());
    EXPECT_TRUE(change(note));
  }
};

TEST_F(FiringsAhead, AreNoProgressAndAreLoggedOnce) {
  tell(true, {200s});
  tell(true, {200s});
  EXPECT_EQ(settings().unchecked_from, Instant(90s));
  tell(false, {150s});
  tell(false, {195s, 200s});
  EXPECT_EQ(live().firings.size(), 3);
  EXPECT_THAT(settings().holds, testing::ElementsAre(Hold{Instant(185'750ms), Instant(200'001ms)},
                                                     Hold{Instant(140'750ms), Instant(150'001ms)}));
}

TEST_F(FiringsAhead, KeepNoHoldThatWasDropped) {
  tell(true, {200s});
  ASSERT_TRUE(change(DropHold{"live", 1}));
  tell(false, {200s});
  EXPECT_TRUE(live().holds.empty());
}

TEST_F(FiringsAhead, LeaveRoomForThoseBefore) {
  for (int each = 0; each < 100; ++each) tell(true, {1000s + each * 10s});
  EXPECT_EQ(live().holds.size(), 49);
  tell(false, {150s});
  EXPECT_EQ(live().holds.back().span_to(), Instant(150s));
}

}  // namespace
}  // namespace freezeframe::directory
