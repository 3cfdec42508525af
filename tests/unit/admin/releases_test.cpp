#include "admin/releases.h"

#include <gtest/gtest.h>

namespace freezeframe {
namespace {

Result<> with_one_node_on(const std::string& version) {
  ClusterStatus status;
  status[GroupId{0}][NodeId{0}].version = "0.4.0";
  status[GroupId{1}][NodeId{5}].version = version;
  return check_upgraded_to({0, 4}, status);
}

TEST(Releases, OneNodeOfAnEarlierReleaseIsNamed) {
  EXPECT_EQ(with_one_node_on("0.3.0").error().message,
            "node 5 runs 0.3.0; upgrade the nodes first");
  EXPECT_EQ(with_one_node_on("").error().message, "node 5 runs 0.1.0; upgrade the nodes first");
  for (const char* later : {"0.4.0", "0.10.0", "1.0.0"}) EXPECT_TRUE(with_one_node_on(later));
}

TEST(Releases, ASilentNodeCountsAsOldUnlessAPeerHasHeardOtherwise) {
  Catalog catalog;
  catalog.groups[GroupId{0}].roster = {NodeId{0}, NodeId{1}, NodeId{2}};
  Dataset dataset;
  dataset.groups = {GroupId{0}};
  ClusterStatus status;
  GroupStatus& group = status[GroupId{0}];
  for (const NodeId node : {NodeId{0}, NodeId{1}}) {
    group[node].version = "0.4.0";
    group[node].know_wide_rows = {NodeId{0}, NodeId{1}};
  }
  const Result<bool> silent = all_know_wide_rows(catalog, dataset, status);
  ASSERT_FALSE(silent.has_value());
  EXPECT_EQ(silent.error().code, ErrorCode::unsafe);

  group[NodeId{2}].version = "0.4.0";
  EXPECT_FALSE(all_know_wide_rows(catalog, dataset, status).value());

  group.erase(NodeId{2});
  group[NodeId{1}].know_wide_rows.push_back(NodeId{2});
  EXPECT_TRUE(all_know_wide_rows(catalog, dataset, status).value());
}

TEST(Releases, RowsGiveWayAcrossGroupsOnlyOnceEveryGroupKnowsOfIt) {
  Catalog catalog;
  catalog.groups[GroupId{0}].roster = {NodeId{0}, NodeId{1}, NodeId{2}};
  catalog.groups[GroupId{1}].roster = {NodeId{3}, NodeId{4}, NodeId{5}};
  Dataset dataset;
  dataset.groups = {GroupId{0}, GroupId{1}};
  ClusterStatus status;
  status[GroupId{0}][NodeId{0}].know_given_way = {NodeId{0}, NodeId{1}, NodeId{2}};
  status[GroupId{1}][NodeId{3}].know_given_way = {NodeId{3}, NodeId{4}};
  EXPECT_FALSE(all_know(&ReplicaStatus::know_given_way, catalog, dataset, status));

  status[GroupId{1}][NodeId{3}].know_given_way.push_back(NodeId{5});
  EXPECT_TRUE(all_know(&ReplicaStatus::know_given_way, catalog, dataset, status));
}

}  // namespace
}  // namespace freezeframe
