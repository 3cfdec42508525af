#include "reader/frames.h"

#include <gtest/gtest.h>

namespace freezeframe::reads {
namespace {

class FramesTest : public testing::Test {
 protected:
  void hold(std::size_t count) {
    while (held.size() < count) held.push_back(frames->borrow(shape));
    held.resize(count);
  }

  ShapePtr shape = std::make_shared<const PictureShape>(std::span<const Records>());
  std::shared_ptr<Frames> frames = std::make_shared<Frames>();
  std::vector<std::shared_ptr<Records>> held;
};

TEST_F(FramesTest, TablesThatComeBackInABurstAreUsedAgain) {
  hold(100);
  EXPECT_TRUE(frames->exhausted());
  hold(40);
  hold(99);
  EXPECT_FALSE(frames->exhausted());
}

TEST_F(FramesTest, ACallerThatLetsGoOfThemAllGetsItsMemoryBack) {
  hold(100);
  hold(0);
  hold(17);
  EXPECT_TRUE(frames->exhausted());
}

TEST_F(FramesTest, ReservedTablesAreKeptForGoodAndTakeTheShape) {
  frames->reserve(50, 10, 80);
  hold(50);
  hold(0);
  hold(49);
  EXPECT_FALSE(frames->exhausted());
  EXPECT_TRUE(held.back()->empty() && held.back()->values.empty());
  EXPECT_GE(held.back()->values.capacity(), 80);
}

}  // namespace
}  // namespace freezeframe::reads
