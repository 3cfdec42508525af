#include "tier/chain.h"

#include <gmock/gmock.h>

#include "tier/keys.h"
#include "world/bucket.h"

namespace freezeframe::tier {
namespace {

class ChainTest : public testing::Test {
 protected:
  using Numbers = Chain<std::vector<int>>;

  Numbers open() { return {bucket.connect("host"), "chain/"}; }

  static Result<> add(Numbers& chain, int number) {
    return chain.change([number](std::vector<int>& all) -> Result<> {
      if (std::ranges::count(all, number) == 0) all.push_back(number);
      return {};
    });
  }

  std::vector<int> latest() {
    Numbers chain = open();
    EXPECT_TRUE(chain.refresh());
    return chain.latest();
  }

  sim::Random random{1};
  sim::Bucket bucket{random};
};

TEST_F(ChainTest, AWriterThatIsAnyNumberOfVersionsBehindLosesNoChange) {
  for (int behind = 1; behind < 70; ++behind) {
    bucket.objects.clear();
    Numbers busy = open();
    Numbers paused = open();
    for (int number = 0; number < behind; ++number) ASSERT_TRUE(add(busy, number));
    ASSERT_TRUE(add(paused, behind));
    EXPECT_EQ(std::ssize(latest()), behind + 1);
    EXPECT_LT(bucket.objects.size(), 2 * 36U);
  }
}

TEST_F(ChainTest, TheVersionBeforeStandsInForADamagedOneAndADraftIsIgnored) {
  Numbers chain = open();
  ASSERT_TRUE(add(chain, 1) && add(chain, 2));
  bucket.damage(bucket.objects.at(key_of_number("chain/", 2)));
  bucket.damage(bucket.objects.at(twin_of(key_of_number("chain/", 2))));
  bucket.objects[key_of_number("chain/", 3) + ".draft-1"];
  Numbers other = open();
  ASSERT_TRUE(other.refresh() && add(other, 3));
  EXPECT_THAT(latest(), testing::ElementsAre(1, 3));
  EXPECT_EQ(other.take_lost(), key_of_number("chain/", 2));
}

TEST_F(ChainTest, NoChangeIsLostWithOneObject) {
  Numbers chain = open();
  ASSERT_TRUE(add(chain, 1) && add(chain, 2));
  const auto sound = bucket.objects;
  for (const auto& [key, object] : sound) {
    bucket.objects = sound;
    bucket.damage(bucket.objects.at(key));
    EXPECT_THAT(latest(), testing::ElementsAre(1, 2));
    bucket.objects.erase(key);
    EXPECT_THAT(latest(), testing::ElementsAre(1, 2));
  }
}

TEST_F(ChainTest, WhatWasWrittenBeneathAMountDoesNotReplaceWhatIsOnIt) {
  Numbers early = open();
  ASSERT_TRUE(add(early, 1));
  bucket.objects.clear();
  Numbers other = open();
  ASSERT_TRUE(add(other, 2) && early.refresh() && add(early, 3));
  EXPECT_THAT(latest(), testing::ElementsAre(2, 3));
}

TEST_F(ChainTest, OneThatHasVanishedIsNotBegunAgain) {
  Numbers chain = open();
  ASSERT_TRUE(add(chain, 1));
  bucket.objects.clear();
  EXPECT_EQ(chain.refresh().error().code, ErrorCode::unavailable);
}

TEST_F(ChainTest, AStoreThatIgnoresTheConditionIsRefused) {
  EXPECT_TRUE(check_conditional_writes(*bucket.connect("host")));
  bucket.weather.ignores_conditions = true;
  EXPECT_EQ(check_conditional_writes(*bucket.connect("host")).error().code, ErrorCode::unsafe);
}

}  // namespace
}  // namespace freezeframe::tier
