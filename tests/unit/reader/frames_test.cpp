#include "reader/frames.h"

#include <gtest/gtest.h>

namespace freezeframe::reads {
namespace {

ShapePtr make_shape() {
  return std::make_shared<const PictureShape>(std::vector<PictureShape::OutlinePtr>(), nullptr);
}

class FramesTest : public testing::Test {
 protected:
  void hold(std::size_t count) {
    while (held.size() < count) held.push_back(frames->borrow(shape));
    held.resize(count);
  }

  ShapePtr shape = make_shape();
  std::shared_ptr<Frames> frames = std::make_shared<Frames>();
  std::vector<std::shared_ptr<Records>> held;
};

TEST_F(FramesTest, NoOlderInstantReplacesTheLatestShape) {
  using namespace std::chrono_literals;
  constexpr Instant now{1000h};
  frames->set_shape(shape, now);
  EXPECT_EQ(frames->shape_near(now - 1h), shape);
  const ShapePtr older = make_shape();
  frames->set_shape(older, now - 1h);
  EXPECT_EQ(frames->shape_near(now + 1ms), shape);
  EXPECT_EQ(frames->shape_near(now - 1ms), shape);
  EXPECT_EQ(frames->shape_near(now - 59min), older);

  frames->set_shape(make_shape(), end_of_time);
  frames->set_shape(shape, now + 1s);
  EXPECT_EQ(frames->shape_near(end_of_time), shape);
  EXPECT_EQ(frames->shape_near(beginning_of_time), older);
}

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
