// Snapshots of the catalogue share what has not changed, and never see a later change.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "directory/edit.h"

namespace freezeframe::directory {
namespace {

constexpr std::uint32_t count = 20'000;

Catalog large_catalog() {
  AddSensors add{"live"};
  for (std::uint32_t id = 0; id < count; ++id) add.sensors.push_back({fmt::format("pmu-{}", id)});
  Catalog catalog;
  EXPECT_TRUE(apply_entry({.edits{PutDataset{{.name = "live"}}, add}}, catalog));
  return catalog;
}

TEST(Snapshot, AChangeCopiesLittleAndLeavesEarlierOnesAlone) {
  Catalog catalog = large_catalog();
  const Dataset before = *catalog.find("live");
  const Edits edits{PutSensor{"live", SensorId{7}, {"old"}}, AddSensors{"live", {}, {{"pmu-7"}}}};
  ASSERT_TRUE(apply_entry({.edits = edits}, catalog));
  const Dataset& after = *catalog.find("live");

  EXPECT_EQ(before.sensors.size(), count);
  EXPECT_EQ(before.find("pmu-7")->id, SensorId{7});
  EXPECT_EQ(before.find("old"), nullptr);
  EXPECT_EQ(after.find("pmu-7")->id, SensorId{count});
  EXPECT_EQ(after.find("old")->id, SensorId{7});

  std::vector<SensorId> changed;
  after.sensors.for_each_change(before.sensors,
                                [&](const Sensor& each) { changed.push_back(each.id); });
  EXPECT_EQ(std::ranges::count(changed, SensorId{7}), 1);
  EXPECT_EQ(changed.back(), SensorId{count});
  EXPECT_LT(changed.size(), count / 100);
}

TEST(Snapshot, EveryNameIsFoundHoweverOftenSensorsAreRenamed) {
  Catalog catalog = large_catalog();
  for (std::uint32_t round = 0; round < 8 * count; ++round) {
    const PutSensor rename{"live", SensorId{round % count}, {fmt::format("relay-{}", round)}};
    ASSERT_TRUE(apply_entry({.edits{rename}}, catalog));
  }
  const Dataset& dataset = *catalog.find("live");
  for (const Sensor& sensor : dataset.sensors) ASSERT_EQ(dataset.find(sensor.name), &sensor);
  EXPECT_EQ(dataset.find("pmu-0"), nullptr);
  EXPECT_EQ(dataset.find("relay-0"), nullptr);
}

}  // namespace
}  // namespace freezeframe::directory
