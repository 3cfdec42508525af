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

}  // namespace
}  // namespace freezeframe
