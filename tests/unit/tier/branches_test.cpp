// Which branch of a dataset each of two runs with one identity may change.
#include <gmock/gmock.h>

#include "support/expected_to_fail.h"
#include "tier/dataset_tier.h"
#include "tier/restore_points.h"
#include "world/bucket.h"

namespace freezeframe::tier::branches_test {
namespace {

constexpr Life life{7};
constexpr GroupId group{0};
constexpr BranchNumber second_branch{1};

// The original cluster has begun the first branch, and node 0 is its keeper.
class BranchesTest : public testing::Test {
 protected:
  struct Directory {
    Voucher voucher;
    DatasetTier tier;
  };

  BranchesTest() {
    dataset.head.groups = {group};
    dataset.head.name = "live";
    dataset.head.tier = "s3://bucket";
    dataset.head.state = Dataset::State::open;
    run(original, {.seeker_at = now});
    EXPECT_EQ(renew(replica, {original.voucher}), first_branch);
  }

  Directory start_a_directory(const std::shared_ptr<ObjectStore>& through = {}) {
    const std::uint64_t id = ++runs;
    return {{directory_group, {}, id}, {through ? through : store, life, {}, {"here", id}, {}}};
  }
  Tenure start(NodeId node = {}) { return {store, life, group, node, {"here", ++runs}}; }

  static std::optional<BranchNumber> renew(Tenure& tenure, const std::vector<Voucher>& vouchers) {
    EXPECT_TRUE(tenure.renew(vouchers));
    return tenure.branch();
  }

  void run(Directory& directory, const Heard& heard) {
    EXPECT_TRUE(directory.tier.run(dataset, heard, {{}, now}));
    now += Timing().round_pause;
  }

  // All its replicas have just started.
  std::optional<BranchNumber> run_alone(Directory& directory) {
    for (int round = 0; round < 2; ++round) run(directory, {.seeker_at = now});
    return directory.tier.branch();
  }

  Voucher voucher_of(const Tenure& tenure) const { return {group, {}, tenure.run_if_keeper()}; }

  sim::Random random{1};
  sim::Bucket bucket{random};
  std::shared_ptr<ObjectStore> store = bucket.connect("host");
  DatasetEntries dataset;
  std::uint64_t runs = 0;
  Uptime now;
  Directory original = start_a_directory();
  Tenure replica = start();
};

TEST_F(BranchesTest, ARunInTheSamePlaceIsNoKeeperUntilOneThatTheTierNotesVouchesForIt) {
  Tenure next = start();
  EXPECT_EQ(renew(next, {}), std::nullopt);
  EXPECT_EQ(renew(next, {{group, NodeId{0}, 99}, {group, NodeId{1}, std::nullopt}}), std::nullopt);
  EXPECT_EQ(renew(next, {original.voucher}), first_branch);
}

TEST_F(BranchesTest, ADirectoryThatHearsAKeeperBeginsNoBranch) {
  Directory next = start_a_directory();
  run(next, {.seeker_at = now});
  run(next, {.vouchers{voucher_of(replica)}, .keeper_at = now, .seeker_at = now});
  EXPECT_EQ(next.tier.branch(), first_branch);
  EXPECT_EQ(next.tier.ask_for_confirmation(dataset.head), "");
}

TEST_F(BranchesTest, ADirectoryOnAnEmptyMountPointBeginsNoBranchBesideItsKeepers) {
  sim::Bucket empty{random};
  Directory next = start_a_directory(empty.connect("host"));
  for (int round = 0; round < 10; ++round)
    run(next, {.vouchers{voucher_of(replica)}, .keeper_at = now, .seeker_at = now});
  EXPECT_THAT(empty.objects, testing::IsEmpty());
  EXPECT_THAT(next.tier.trouble(), testing::HasSubstr("mounted"));
}

TEST_F(BranchesTest, ADirectoryWaitsForAReplicaOfTheLastReleaseToTakeTheFirstBranch) {
  Directory next = start_a_directory();
  for (int round = 0; round < 5; ++round) run(next, {.seeker_at = now, .earlier_release_at = now});
  EXPECT_EQ(next.tier.branch(), std::nullopt);
}

TEST_F(BranchesTest, ACloneBeginsABranchAndTakesNothingFromItsOriginal) {
  Directory clone = start_a_directory();
  ASSERT_EQ(run_alone(clone), second_branch);
  Tenure cloned = start();
  EXPECT_EQ(renew(cloned, {clone.voucher}), second_branch);
  EXPECT_EQ(renew(replica, {original.voucher}), first_branch);
  EXPECT_EQ(run_alone(original), first_branch);
  EXPECT_THAT(original.tier.ask_for_confirmation(dataset.head),
              testing::HasSubstr("--confirm s3://bucket --dataset live@0000000000000007.0"));
  EXPECT_THAT(clone.tier.ask_for_confirmation(dataset.head), testing::HasSubstr("07.1"));
}

// Its runs have the original's numbers, which are drawn at a start.
TEST_F(BranchesTest, ACloneWithItsOriginalsMemoryIsNoKeeperBesideIt) {
  runs = 0;
  Directory clone = start_a_directory();
  run_alone(clone);
  Tenure cloned = start();
  const std::optional<BranchNumber> of_the_clone = renew(cloned, {clone.voucher});
  const ExpectedToFail known("of_the_clone");
  EXPECT_NE(of_the_clone, renew(replica, {original.voucher}));
}

TEST_F(BranchesTest, ATierWithNoKeepersAndNoMarksIsNotTakenForUnused) {
  bucket.objects.clear();
  ASSERT_TRUE(store->create(key_of_number(Home{life, group}.manifests(), 1), {}));
  Directory image = start_a_directory();
  EXPECT_EQ(run_alone(image), second_branch);
  EXPECT_EQ(image.tier.unconfirmed_branches(), 2);
}

TEST_F(BranchesTest, AKeeperFollowsItsClusterToANewerBranch) {
  Directory next = start_a_directory();
  ASSERT_EQ(run_alone(next), second_branch);
  EXPECT_EQ(renew(replica, {original.voucher, next.voucher}), second_branch);
  EXPECT_EQ(renew(replica, {original.voucher}), second_branch);
}

TEST_F(BranchesTest, AClusterWhoseBranchIsGivenUpWhileItRunsBeginsAnother) {
  Directory clone = start_a_directory();
  ASSERT_EQ(run_alone(clone), second_branch);
  ASSERT_EQ(confirm_branch(*store, life, second_branch).value(), 1);
  EXPECT_EQ(renew(replica, {original.voucher}), std::nullopt);
  EXPECT_EQ(run_alone(original), BranchNumber{2});
  EXPECT_EQ(original.tier.unconfirmed_branches(), 2);
}

TEST_F(BranchesTest, OnlyAnOpenBranchCanBeConfirmed) {
  Directory next = start_a_directory();
  ASSERT_EQ(run_alone(next), second_branch);
  EXPECT_EQ(confirm_branch(*store, life, BranchNumber{2}).error().code, ErrorCode::not_found);
  EXPECT_EQ(confirm_branch(*store, Life{8}, first_branch).error().code, ErrorCode::not_found);
  EXPECT_EQ(confirm_branch(*store, life, second_branch).value(), 1);
  EXPECT_EQ(confirm_branch(*store, life, second_branch).value(), 0);
  EXPECT_EQ(confirm_branch(*store, life, first_branch).error().code, ErrorCode::unsafe);
  run(next, {});
  EXPECT_EQ(next.tier.ask_for_confirmation(dataset.head), "");
}

TEST_F(BranchesTest, ABranchWhoseMarkIsLostIsFoundAndMarkedAgain) {
  Directory next = start_a_directory();
  ASSERT_EQ(run_alone(next), second_branch);
  ASSERT_TRUE(store->remove(branches_of(life) + "1"));
  EXPECT_EQ(search_for_branches(*store, life).value().size(), 2);
  run(next, {});
  EXPECT_EQ(list_branches(*store, life).value().size(), 2);
}

TEST_F(BranchesTest, ABeginningThatFailsAtAnyStepLeavesOneNewBranch) {
  const auto before = bucket.objects;
  for (int steps = 0, left = -1; left < 0; ++steps) {
    bucket.objects = before;
    left = steps;
    Tenure next(bucket.connect("host", [&] { return left-- != 0; }), life, directory_group, {},
                {"here", ++runs});
    const bool has_failed = !next.begin_a_branch();
    left = has_failed ? -1 : INT32_MAX;
    if (!renew(next, {})) {
      ASSERT_TRUE(next.begin_a_branch());
    }
    EXPECT_EQ(next.branch(), second_branch) << steps;
  }
}

TEST(BranchLabel, HasOneForm) {
  const Branch branch{life, BranchNumber{12}};
  EXPECT_EQ(branch_in_label(label_of("a@b.c", branch)), branch);
  for (const char* label : {"", "live", "live.1", "live@7.1", "live@0000000000000007",
                            "live@0000000000000007.", "live@0000000000000007.1x",
                            "live@0000000000000007.-1", "live@0000000000000007.99999999999"})
    EXPECT_EQ(branch_in_label(label), std::nullopt) << label;
}

}  // namespace
}  // namespace freezeframe::tier::branches_test
