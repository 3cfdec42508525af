#include "directory/label_losses.h"

#include <gtest/gtest.h>

#include "catalog_rig.h"
#include "directory/labels.h"
#include "group/labels_steps.h"
#include "reader/lost_labels.h"

namespace freezeframe::directory {
namespace {

using namespace std::chrono_literals;

constexpr SensorId sensor{0};

// One sensor, and the config of its group.
struct LostChanges : testing::Test, CatalogRig {
  LostChanges() : CatalogRig(2, 0) {
    EXPECT_TRUE(change(RegisterSensors{"live", make_specs("a", 1, 1)}));
    home = live().find(sensor)->home();
  }

  void take_term(Duration bound) {
    const std::uint64_t former = config.settings.labels_version;
    config.settings = settings_for(live(), home);
    config.bound = Instant(bound);
    protocol::note_labels_step(config, former, Instant(bound));
  }

  Instant fix() {
    const auto edit = fix_labels(live(), home, {.config = config, .clock = config.bound});
    EXPECT_TRUE(edit && apply_entry({.edits{*edit}}, catalog));
    return live().labels_changed;
  }

  void rename_at(Duration bound) {
    ASSERT_TRUE(change(RenameSensor{"live", sensor, fmt::format("a{}", bound.count())}));
    take_term(bound);
    fix();
  }

  bool is_lost(Duration at, GroupId group) const {
    return !reads::LabelsUse{Instant(at)}.check_group(live(), group);
  }

  GroupId home{};
  Config config;
};

TEST_F(LostChanges, AChangeWhoseInstantWasLostGetsTheSameAgain) {
  ASSERT_TRUE(change(RenameSensor{"live", sensor, "b"}));
  const Catalog old = catalog;
  take_term(10s);
  const Instant first = fix();
  take_term(20s);
  catalog = old;
  EXPECT_EQ(fix(), first);
}

TEST_F(LostChanges, TheSpanReachesFromTheFirstThatWasLostUntilTheGroupKnows) {
  for (const int lost : {1, 3, 40}) {
    const Duration start = 10'000s * lost;
    for (int nth = 0; nth < 40; ++nth) rename_at(start - 4000s + 100s * nth);
    const Catalog old = catalog;
    for (int nth = 0; nth < lost; ++nth) rename_at(start + 1s * nth);
    catalog = old;

    LabelLosses losses;
    losses.on_config(home, config);
    // A later version of other settings hides nothing.
    catalog.datasets.at("live").settings_version += 100;
    const auto readers_wait = [&] {
      return reads::lacks_a_loss(live(), {{home, config.settings.labels_version}});
    };
    EXPECT_TRUE(readers_wait());
    ASSERT_TRUE(apply_entry({.edits = losses.give_up(live(), 0)}, catalog));
    take_term(start + 100s);
    EXPECT_TRUE(readers_wait());
    ASSERT_TRUE(apply_entry({.edits = end_lost_labels(live(), home, config)}, catalog));
    EXPECT_FALSE(readers_wait());

    EXPECT_FALSE(is_lost(lost < 4 ? start : start - 1000s, home)) << lost;
    EXPECT_TRUE(is_lost(start + 1ns, home));
    EXPECT_TRUE(is_lost(start + 100s, home));
    EXPECT_FALSE(is_lost(start + 100s + 1ns, home));
    EXPECT_FALSE(is_lost(start + 1s, GroupId{1 - raw(home)}));
    EXPECT_LE(config.labels_steps.size(), 16);
  }
}

}  // namespace
}  // namespace freezeframe::directory
