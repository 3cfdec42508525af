#include <gtest/gtest.h>

#include "frontend/triggers/stretch.h"

namespace freezeframe::triggers {
namespace {

constexpr Instant from{100s};

TEST(TriggerStretch, EndsWithTheLastInstantOfAName) {
  Dataset dataset;
  EXPECT_EQ(end_of_stretch(dataset, from, from + 90ms), from + 90ms);
  for (const Duration after : {0ms, 60ms, 30ms})
    dataset.label_changes.push_back({.after = from + after});
  dataset.labels_changed = from + 60ms;
  EXPECT_EQ(end_of_stretch(dataset, from, from + 90ms), from + 30ms);
  EXPECT_EQ(end_of_stretch(dataset, from + 30ms, from + 90ms), from + 60ms);
  EXPECT_EQ(end_of_stretch(dataset, from + 60ms, from + 90ms), from + 90ms);
}

TEST(TriggerStretch, WaitsAWhileForAChangeToGetItsInstant) {
  Dataset dataset;
  dataset.label_changes.push_back({.asked_at = from, .not_before = from - 1s});
  dataset.unfixed_changes = {0};
  EXPECT_EQ(end_of_stretch(dataset, from, from + 90ms), from);
  EXPECT_EQ(end_of_stretch(dataset, from, from + 2s), from + 2s);
}

}  // namespace
}  // namespace freezeframe::triggers
