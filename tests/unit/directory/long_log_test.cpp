// The directory's sizes follow those of its store, so with tiny ones a short log is a long one.
#include <gtest/gtest.h>

#include "base/check.h"
#include "catalog_rig.h"
#include "check/catalog_part.h"
#include "simulated_directory.h"

namespace freezeframe::directory {
namespace {

std::uint64_t starts_from_snapshots() {
  return RarePath::counts().at("directory: starts from its snapshot");
}

struct ALongLog : testing::Test {
  ALongLog() {
    for (int nth = 0; nth < 60; ++nth) {
      const Instant from = directory.world().now() + nth * 1s;
      EXPECT_TRUE(directory.change(AddHold{"live", from, from + 1ms, "why"}));
      EXPECT_TRUE(directory.change(RegisterSensors{"live", make_specs(std::to_string(nth), 2, 1)}));
      if (nth % 20 == 10) restart({static_cast<std::uint32_t>(nth / 20)});
    }
    directory.world().run_for(1s);
  }

  void restart(const std::vector<std::uint32_t>& nodes) {
    for (const std::uint32_t node : nodes) directory.node(node).kill();
    directory.world().run_for(1s);
    for (const std::uint32_t node : nodes) directory.node(node).start();
    directory.world().run_for(2s);
  }

  DirectoryClient& fetch_with(const std::function<void(DirectoryClient&)>& prepare) {
    sim::Process& process = directory.add_client();
    DirectoryClient& client = SimulatedDirectory::client_in(process);
    prepare(client);
    client.refresh(process.now());
    process.post([] {});
    EXPECT_TRUE(directory.world().run_until([&] { return !client.busy(); }, 20s));
    EXPECT_FALSE(client.trouble());
    return client;
  }

  DirectoryClient& auditor() {
    return fetch_with([](DirectoryClient& client) { client.keep(Follower::Keeps::every_entry); });
  }

  void expect_snapshots_to_agree_with_the_log() {
    for (const SensorFilter& filter : {SensorFilter(), SensorFilter{{"1?-0"}}}) {
      const auto wishes = std::make_shared<Wishes>(0, false);
      wishes->add("live", wish_for(filter));
      const DirectoryClient& client = fetch_with([&](DirectoryClient& each) {
        each.go_by(wishes);
        each.keep(Follower::Keeps::a_copy);
      });
      EXPECT_TRUE(client.kept().entries.empty());
      EXPECT_EQ(client.catalog().find("live")->sensors.held(), filter.takes_all() ? 120 : 10);
      EXPECT_EQ(sim::difference(client.catalog(), auditor().catalog(), {&filter, 1}), "");
    }
  }

  std::shared_ptr<File> snapshot_of_node(std::uint32_t node) {
    return directory.node(node).drive().open("directory/snapshot").value();
  }

  SimulatedDirectory directory{1, 2, 0, HistoryShape::tiny()};
};

TEST_F(ALongLog, ReplicasStartFromTheirSnapshotsAndStillGiveEveryEntry) {
  const std::vector<SharedBytes> before = auditor().kept().entries;
  const std::uint64_t starts = starts_from_snapshots();
  restart({0, 1, 2});
  EXPECT_EQ(starts_from_snapshots(), starts + 3);
  EXPECT_EQ(serialize(auditor().kept().entries), serialize(before));
  expect_snapshots_to_agree_with_the_log();
}

TEST_F(ALongLog, ASnapshotThatIsDamagedOrOfOtherBatchesIsPassedOver) {
  SimulatedDirectory other(2, 1, 0, HistoryShape::tiny());
  for (int nth = 0; nth < 30; ++nth)
    ASSERT_TRUE(other.change(RegisterSensors{"live", make_specs(std::to_string(nth), 2, 1)}));
  other.world().run_for(1s);
  const auto strangers = other.node(0).drive().open("directory/snapshot").value();
  Bytes bytes(strangers->size().value());
  ASSERT_TRUE(strangers->read(0, bytes) && snapshot_of_node(0)->write(0, bytes));
  ASSERT_TRUE(snapshot_of_node(1)->write(100, Bytes(10, 7)));
  ASSERT_TRUE(snapshot_of_node(2)->resize(snapshot_of_node(2)->size().value() - 1));
  const std::uint64_t starts = starts_from_snapshots();
  restart({0, 1, 2});
  EXPECT_EQ(starts_from_snapshots(), starts);
  expect_snapshots_to_agree_with_the_log();
}

TEST_F(ALongLog, ARequestFromBeforeTheSnapshotStillTakesEffectOnce) {
  const std::vector<SharedBytes> log = unpacked(auditor().kept().entries);
  restart({0, 1, 2});
  const Instant now = directory.world().now();
  sim::Process& asker = directory.add_client();
  for (const SharedBytes& bytes : log) {
    const DirectoryMessage again{deserialize<Entry>(bytes.span())->request,
                                 AskChange{AddHold{"live", now, now + 1s, "again"}}};
    for (const std::uint32_t node : {0, 1, 2})
      asker.send(peer_of(NodeId{node}), {directory_group, again});
  }
  directory.world().run_for(2s);
  EXPECT_EQ(directory.fetch()->find("live")->holds.size(), 60);
}

// As for a client of release 0.8.0.
TEST_F(ALongLog, PlainEntriesComeFromAnyPlace) {
  const std::vector<SharedBytes> plain = unpacked(auditor().kept().entries);
  for (std::ptrdiff_t known = 20; known < std::ssize(plain) - 2; known += 23) {
    const DirectoryClient& client = fetch_with([&](DirectoryClient& each) {
      each.keep(Follower::Keeps::every_entry);
      EXPECT_TRUE(each.recall({nullptr, {plain.begin(), plain.begin() + known}}));
    });
    EXPECT_EQ(serialize(unpacked(client.kept().entries)), serialize(plain));
  }
}

}  // namespace
}  // namespace freezeframe::directory
