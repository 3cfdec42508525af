#include "devices/scale_watch.h"

#include <gmock/gmock.h>

#include "formats/c37/data.h"

namespace freezeframe::devices {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

Instant second(int number) { return Instant(std::chrono::seconds(number)); }

// Two PMUs, whose configuration last came at second 100.
struct Scales : testing::Test {
  Scales() {
    next.pmus = {{.station = "North", .id = 1, .phasors = {{"VA"}}},
                 {.station = "South", .id = 2, .phasors = {{"VA"}}}};
    config = std::make_shared<const c37::StreamConfig>(next);
    watch.confirm(config, second(100));
  }

  c37::Frame frame_of(const c37::StreamConfig& told) {
    body.assign(told.data_size(), 0);
    if (north_is_up) c37::store_big(body.data(), c37::stat::config_changing);
    c37::Frame frame;
    frame.version = version;
    frame.body = body;
    return frame;
  }

  void read(int from, int to, Duration delay = 0s) {
    for (int at = from; at <= to; ++at) watch.follow(config, frame_of(*config), second(at), delay);
  }

  std::vector<std::size_t> misread() {
    const c37::Frame first = frame_of(next);
    return watch.misread_before(next, &first);
  }

  ScaleWatch watch;
  c37::ConfigPtr config;
  c37::StreamConfig next;
  bool north_is_up = false;
  std::uint8_t version = 2;
  Bytes body;
};

TEST_F(Scales, OnlyThePmuThatDiffersIsInDoubtSinceTheLastEqualConfiguration) {
  read(100, 110);
  watch.confirm(std::make_shared<const c37::StreamConfig>(next), second(110));
  read(111, 115);
  next.pmus[1].phasors[0].scale = 10;
  watch.confirm(std::make_shared<const c37::StreamConfig>(next), second(115));
  EXPECT_THAT(misread(), ElementsAre(1));
  EXPECT_EQ(watch.unconfirmed(), (DoubtedSpan{second(110), second(115)}));
}

TEST_F(Scales, TheSpanCoversFramesThatWereDelayedOrAhead) {
  read(100, 101, 3s);
  read(102, 105, -200ms);
  EXPECT_EQ(watch.unconfirmed(), (DoubtedSpan{second(97), second(105) + 200ms}));
}

TEST_F(Scales, NothingIsInDoubtIfNoFrameFollowedTheLastConfiguration) {
  read(100, 105);
  watch.confirm(config, second(106));
  next.pmus[0].phasors[0].scale = 10;
  EXPECT_THAT(misread(), IsEmpty());
}

TEST_F(Scales, AnAnnouncementVouchesOnlyForItsOwnPmuAndOnlyForAMinute) {
  north_is_up = true;
  read(100, 160);
  for (c37::Pmu& pmu : next.pmus) pmu.phasors[0].scale = 10;
  EXPECT_TRUE(watch.is_announcing());
  EXPECT_THAT(misread(), ElementsAre(1));
  read(161, 170);
  EXPECT_FALSE(watch.is_announcing());
  EXPECT_THAT(misread(), ElementsAre(0, 1));
}

TEST_F(Scales, AnAnnouncementAccountsForOnlyOneChange) {
  read(100, 102);
  north_is_up = true;
  read(103, 120);
  next.pmus[0].phasors[0].scale = 10;
  next.pmus[0].change_count = 1;
  watch.confirm(std::make_shared<const c37::StreamConfig>(next), second(102));
  EXPECT_THAT(misread(), ElementsAre(0)) << "it was asked for before the bit rose";
  watch.confirm(std::make_shared<const c37::StreamConfig>(next), second(120));
  EXPECT_THAT(misread(), IsEmpty());
  next.pmus[0].change_count = 2;
  EXPECT_THAT(misread(), ElementsAre(0));
  next.pmus[0].analogs.emplace_back();
  EXPECT_THAT(misread(), ElementsAre(0));
}

TEST_F(Scales, TheCountOfChangesMayWrap) {
  next.pmus[0].change_count = UINT16_MAX;
  config = std::make_shared<const c37::StreamConfig>(next);
  watch.confirm(config, second(100));
  read(100, 105);
  next.pmus[0].change_count = 1;
  EXPECT_THAT(misread(), ElementsAre(0));
}

TEST_F(Scales, AConfigurationThatNoFrameFollowsJudgesThoseBeforeItOnce) {
  read(100, 105);
  next.pmus[1].phasors[0].scale = 10;
  EXPECT_THAT(watch.misread_before(next, nullptr), ElementsAre(1));
  watch.note_judged();
  EXPECT_THAT(misread(), IsEmpty());
}

TEST_F(Scales, TheOtherOfAPairMayHaveReadFramesThatThisOneHasNot) {
  watch = ScaleWatch(true);
  read(100, 105);
  watch.confirm(config, second(106));
  next.pmus[0].phasors[0].scale = 10;
  EXPECT_THAT(misread(), ElementsAre(0));
}

TEST_F(Scales, InVersionOneABitRisesAtItsChangeAndSaysNothingOfTheNext) {
  version = 1;
  next.pmus[0].phasors[0].scale = 10;
  north_is_up = true;
  read(100, 105);
  EXPECT_THAT(misread(), ElementsAre(0));
  north_is_up = false;
  read(106, 110);
  north_is_up = true;
  EXPECT_THAT(misread(), IsEmpty());
}

TEST_F(Scales, AnotherPmusSizeShowsNothingOfAChangeOfScale) {
  read(100, 105);
  next.pmus[0].analogs.emplace_back();
  EXPECT_THAT(misread(), IsEmpty());
  next.pmus[1].phasors[0].scale = 10;
  EXPECT_THAT(misread(), ElementsAre(1));
}

TEST_F(Scales, ItsOwnSizeDoesNotShowWhereAKeptChannelGotAnotherScale) {
  read(100, 105);
  next.pmus[0].phasors.push_back({.name = "VB", .scale = 10});
  next.pmus[0].change_count = 1;
  EXPECT_THAT(misread(), IsEmpty());
  next.pmus[0].change_count = 2;
  EXPECT_THAT(misread(), ElementsAre(0));
  next.pmus[0].change_count = 0;
  next.pmus[0].phasors[0].scale = 10;
  EXPECT_THAT(misread(), ElementsAre(0));
}

TEST_F(Scales, NothingVouchesForAPmuThatIsNoLongerSent) {
  read(100, 105);
  next.pmus.erase(next.pmus.begin());
  EXPECT_THAT(misread(), ElementsAre(0));
}

TEST_F(Scales, TheLastFramesAreUnconfirmedUnlessTheirPmuIsAnnouncing) {
  EXPECT_THAT(watch.left_unconfirmed(), IsEmpty());
  read(100, 105);
  EXPECT_THAT(watch.left_unconfirmed(), ElementsAre(0, 1));
  north_is_up = true;
  read(106, 107);
  EXPECT_THAT(watch.left_unconfirmed(), ElementsAre(1));
}

TEST_F(Scales, PmusThatSwapPlacesAreBothInDoubt) {
  read(100, 105);
  std::swap(next.pmus[0], next.pmus[1]);
  EXPECT_THAT(misread(), ElementsAre(0, 1));
}

TEST_F(Scales, TwoCountedChangesMayHaveGoneThereAndBack) {
  read(100, 105);
  next.pmus[0].change_count = 1;
  next.pmus[1].change_count = 2;
  EXPECT_THAT(misread(), ElementsAre(1));
}

TEST_F(Scales, TheLastFramesOfAnEarlierRunAreJudgedToo) {
  watch = ScaleWatch();
  watch.resume(config, {second(40), second(60)});
  EXPECT_THAT(misread(), IsEmpty());
  next.pmus[0].phasors[0].scale = 10;
  EXPECT_THAT(misread(), ElementsAre(0));
  EXPECT_EQ(watch.unconfirmed(), (DoubtedSpan{second(40), second(60)}));
}

}  // namespace
}  // namespace freezeframe::devices
