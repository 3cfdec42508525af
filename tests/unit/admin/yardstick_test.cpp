#include "admin/backup/yardstick.h"

#include <gtest/gtest.h>

namespace freezeframe::backup {
namespace {

constexpr Hold held{Instant{Duration{10}}, Instant{Duration{20}}};

ReplicaStatus replica(DatasetKind kind, std::uint64_t term = 1) {
  return {.role = ReplicaStatus::Role::member,
          .config = Config{.term = {term}, .settings = {.kind = kind, .holds = {held}}},
          .keeping = Keeping{}};
}

ReplicaStatus lacking_the_hold() {
  ReplicaStatus status = replica(DatasetKind::live);
  status.keeping = Keeping{0, {held}};
  return status;
}

ReplicaStatus of_archive(std::uint64_t batches, std::uint64_t delivered, std::uint64_t term = 1) {
  ReplicaStatus status = replica(DatasetKind::archive, term);
  status.streams = {{StreamId{1}, {batches}, delivered}};
  return status;
}

Yardstick by(const std::vector<ReplicaStatus>& answers) {
  GroupStatus status;
  for (const ReplicaStatus& each : answers) status[static_cast<NodeId>(status.size())] = each;
  return {status, 3};
}

TEST(Yardstick, AHoldIsExcusedOnlyIfAMajorityAnswersAndAllLackIt) {
  const storage::Base without{.kept = {{held.to, end_of_time}}};
  const ReplicaStatus lacks = lacking_the_hold();
  EXPECT_FALSE(by({lacks, lacks, replica(DatasetKind::live)}).check_holds(without));
  EXPECT_FALSE(by({lacks}).check_holds(without));
  EXPECT_TRUE(by({lacks, lacks}).check_holds(without));
  EXPECT_TRUE(by({lacks, replica(DatasetKind::live)}).check_holds({}));
}

TEST(Yardstick, AReplicaThatIsFetchingIsASourceOnlyIfAllThreeAre) {
  ReplicaStatus fetching = replica(DatasetKind::live);
  fetching.keeping->unfetched = {held};
  EXPECT_FALSE(by({fetching, fetching, replica(DatasetKind::live)}).check_history(fetching));
  EXPECT_FALSE(by({fetching, fetching}).check_history(fetching));
  EXPECT_TRUE(by({fetching, fetching, fetching}).check_history(fetching));
}

TEST(Yardstick, AnOpenArchiveNeedsAllThatAMajorityMayHold) {
  const Yardstick three = by({of_archive(9, 4), of_archive(5, 4), of_archive(2, 2)});
  EXPECT_FALSE(three.check_archive(of_archive(9, 4)));
  EXPECT_TRUE(three.check_archive(of_archive(9, 5)));
  EXPECT_FALSE(by({of_archive(9, 4), of_archive(5, 4)}).check_archive(of_archive(9, 5)));
  EXPECT_FALSE(by({of_archive(5, 5)}).check_archive(of_archive(5, 5)));
  EXPECT_FALSE(by({of_archive(5, 5, 2), of_archive(5, 5)}).check_archive(of_archive(5, 5)));
}

}  // namespace
}  // namespace freezeframe::backup
