#include <gtest/gtest.h>

#include "client/event_walk.h"
#include "frontend/triggers/progress.h"
#include "frontend/triggers/timing.h"

namespace freezeframe::triggers {
namespace {

constexpr Instant from{100s};

TEST(TriggerProgress, AStretchEndsWithTheLastInstantOfAName) {
  Dataset dataset;
  EXPECT_EQ(reads::end_of_labels(dataset, from, from + 90ms), from + 90ms);
  for (const Duration after : {0ms, 60ms, 30ms})
    dataset.label_changes.push_back({.after = from + after});
  dataset.labels_changed = from + 60ms;
  EXPECT_EQ(reads::end_of_labels(dataset, from, from + 90ms), from + 30ms);
  EXPECT_EQ(reads::end_of_labels(dataset, from + 30ms, from + 90ms), from + 60ms);
  EXPECT_EQ(reads::end_of_labels(dataset, from + 60ms, from + 90ms), from + 90ms);
}

// How many notes three triggers make in that time.
int notes_in(Duration time, std::optional<Duration> retention) {
  DatasetHead dataset{.retention = retention};
  for (const std::uint32_t id : {1, 2, 3})
    dataset.triggers.push_back({.noted_through = from, .id = id});
  ProgressNotes notes;
  int sent = 0;
  const auto send = [&](const auto& /*all*/) -> Result<> {
    ++sent;
    return {};
  };
  for (Duration age{}; age <= time; age += 1s) {
    for (const Trigger& each : dataset.triggers)
      EXPECT_TRUE(notes.take(dataset, each, {each.id, from + age},
                             ProgressNotes::Urgency::by_retention, Uptime(age), send));
  }
  return sent;
}

TEST(TriggerProgress, IsNotedForAllTriggersAtOnceAndWithinAnAllowance) {
  EXPECT_NEAR(notes_in(1min, 10s), 12, 1);  // Each has the others as of their last turn.
  EXPECT_EQ(notes_in(24h, std::nullopt), 24);
  EXPECT_NEAR(notes_in(24h, 2s), timing::notes_allowed + 288, 2);
}

}  // namespace
}  // namespace freezeframe::triggers
