#include "catalog_rig.h"

namespace freezeframe::directory {
namespace {

void ask(Catalog& catalog, std::uint64_t request, const Change& change) {
  const Result<Edits> edits = decide(catalog, change);
  ASSERT_TRUE(edits);
  ASSERT_TRUE(apply_entry({RequestId{request}, *edits}, catalog));
}

TEST(Life, IsKeptThroughChangesAndNeverPassesToANamesake) {
  const Nodes roster{NodeId{0}, NodeId{1}, NodeId{2}};
  Catalog catalog;
  ask(catalog, 11, PutNodes{{{NodeId{0}}, {NodeId{1}}, {NodeId{2}}}});
  ask(catalog, 13, CreateDataset{"live", false, {}, {roster}});
  catalog.datasets.at("live").state = Dataset::State::open;
  ask(catalog, 15, SetDataset{"live", {.lateness = std::chrono::seconds(1)}});
  EXPECT_EQ(catalog.find("live")->life, Life{13});

  ask(catalog, 17, DropDataset{"live", GroupId{0}});
  ask(catalog, 19, CreateDataset{"live", false, {}, {roster}});
  EXPECT_EQ(catalog.find("live")->life, Life{19});
  EXPECT_EQ(catalog.life_of(GroupId{0}), Life{13});
  EXPECT_EQ(catalog.life_of(GroupId{1}), Life{19});
  EXPECT_EQ(catalog.life_of(GroupId{2}), Life{});
  EXPECT_EQ(catalog.life_of(directory_group), Life{11});
}

}  // namespace
}  // namespace freezeframe::directory
