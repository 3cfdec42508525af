// When objects may go: claims, the grace, pins, and a purge that is killed at each of its steps.
#include <gmock/gmock.h>

#include "tier/dataset_tier.h"
#include "tier/pieces.h"
#include "tier/restore_points.h"
#include "world/bucket.h"

namespace freezeframe::tier::deletion_test {
namespace {

constexpr Instant second(std::int64_t count) { return Instant(std::chrono::seconds(count)); }

constexpr Home first_home{Life{7}, GroupId{0}};
constexpr Duration grace = Timing().grace;
const Nodes replicas{NodeId{0}, NodeId{1}, NodeId{2}};

Need need_from(int start) { return {{{second(start), end_of_time}}, second(start)}; }

// The group has a block for each second from -5 to 5.
class DeletionTest : public testing::Test {
 protected:
  DeletionTest() {
    for (int start = -5; start < 5; ++start) {
      const std::string key = home.key_of({FileName{1}, 0, second(start), second(start + 1)});
      bucket.objects[key] = bucket.objects[receipt_of(key, Witness::another_host)] = {};
    }
    head.state = Dataset::State::open;
    head.groups = {home.group};
    dataset.when_tiered = head;
  }

  // Every replica has let go of all before `start`, and one takes a snapshot.
  Piece snapshot(int start) {
    const Instant through = second(++clock);
    SnapshotHead content;
    content.base.checkpoint.at = second(5);
    content.base.kept = need_from(start).spans;
    const Piece piece =
        put_piece(*store, home.snapshots(), order_of(through), serialize(content)).value();
    Chain<Cuts> cuts(store, cuts_of(home.branch()));
    EXPECT_TRUE(cuts.refresh());
    change([&](Manifest& next) {
      EXPECT_TRUE(next.add({piece, {}, second(5), through, need_from(start)}));
      next.follow(cuts.latest(), home.group);
      for (const NodeId node : replicas) next.put({node, "host", need_from(start)});
      next.narrow(replicas, {});
    });
    return piece;
  }

  void change(const std::function<void(Manifest&)>& edit) {
    EXPECT_TRUE(manifests.refresh() && manifests.change([&](Manifest& next) -> Result<> {
      edit(next);
      return {};
    }));
    for (Deleter deleter; deleter.step(store, home, manifests).value();) {
    }
  }

  // The wall clock is years ahead.
  Now at(Duration uptime) const {
    return {second(std::int64_t{clock} * 100'000'000), Uptime(uptime)};
  }

  Result<> run(Cutter& cutter, Duration uptime) {
    static_cast<DatasetHead&>(dataset.catalog.datasets[""]) = dataset.head = head;
    if (head.state != Dataset::State::dropped) return cutter.run(dataset, at(uptime));
    do {
      TRY(cutter.tend_dropped(head, at(uptime), {}, true));
    } while (cutter.is_purging());
    return {};
  }

  // A directory that hears that keeper, or none.
  void run(DatasetTier& directory, Duration uptime, std::vector<Voucher> vouchers = {}) {
    static_cast<DatasetHead&>(dataset.catalog.datasets[""]) = dataset.head = head;
    do {
      ASSERT_TRUE(directory.run(dataset, {vouchers}, at(uptime)));
    } while (directory.is_purging());
  }

  // The fixture goes on as a cluster for which nobody vouches. Returns a voucher of its branch.
  Voucher begin_a_branch() {
    const Voucher voucher{home.group, {}, raw(home.branch_number) + 1};
    Tenure tenure(store, home.life, home.group, {}, {"here", *voucher.run});
    EXPECT_TRUE(tenure.begin_a_branch());
    home.branch_number = tenure.branch().value();
    manifests = {store, home.manifests()};
    manifests.start_from(inherited_manifest(store, home.life, home.group)->value());
    cutter = std::make_unique<Cutter>(store, home.branch(), Timing());
    return voucher;
  }

  GroupObjects start_an_heir() {
    GroupObjects heir(store, {Life{8}, GroupId{3}}, {{home.life, home.group, 1}});
    EXPECT_TRUE(heir.manifests.change([](Manifest& next) -> Result<> {
      next.put({{}, "host", Need::everything()});
      return {};
    }));
    EXPECT_TRUE(heir.tend_pin(Need::everything()));
    return heir;
  }

  // Enough rounds for a cut to be made, seen and acted on.
  void settle(int start, Duration uptime) {
    for (int round = 0; round < 3; ++round) {
      snapshot(start);
      EXPECT_TRUE(run(*cutter, uptime));
    }
  }

  std::ptrdiff_t blocks() const {
    return std::ranges::count_if(bucket.objects,
                                 [](const auto& each) { return sim::Bucket::is_file(each.first); });
  }

  sim::Random random{1};
  sim::Bucket bucket{random};
  std::shared_ptr<ObjectStore> store = bucket.connect("host");
  Home home = first_home;
  Chain<Manifest> manifests{store, home.manifests()};
  std::unique_ptr<Cutter> cutter = std::make_unique<Cutter>(store, home.branch(), Timing());
  DatasetHead head;
  DatasetEntries dataset;
  int clock = 5;
};

TEST_F(DeletionTest, AnObjectGoesOnlyOnceEveryReplicaHasLetItsSpanGo) {
  const Manifest::Snapshot recent{.through = second(5), .need = need_from(4)};
  change([&](Manifest& next) {
    next.add(recent);
    for (const NodeId node : {NodeId{0}, NodeId{1}}) next.put({node, "host", need_from(3)});
    next.narrow(replicas, {2});
  });
  EXPECT_EQ(blocks(), 10);
  change([&](Manifest& next) {
    next.put({NodeId{2}, "host", {{{second(-3), second(-2)}, {second(1), end_of_time}}}});
    next.narrow(replicas, {2});
  });
  EXPECT_EQ(blocks(), 5);
  change([&](Manifest& next) { next.narrow({NodeId{0}, NodeId{1}}, {1}); });
  EXPECT_EQ(blocks(), 5) << "an earlier roster counts for nothing";
}

TEST_F(DeletionTest, WhatIsShortenedStaysForItsGraceWhateverTheWallClockSays) {
  settle(-3, 0s);
  EXPECT_EQ(blocks(), 8);
  head.retention = 1s;
  settle(4, 1s);
  settle(4, grace - 1h);
  EXPECT_EQ(blocks(), 8);
  // A new writer's clock says nothing of the time that has passed.
  cutter = std::make_unique<Cutter>(store, home.branch(), Timing());
  settle(4, 100 * grace);
  EXPECT_EQ(blocks(), 8);
  settle(4, 100 * grace + 2h);
  EXPECT_EQ(blocks(), 1);
}

TEST_F(DeletionTest, AnOutageThatAFormerWriterCountedIsNotTakenOffALaterGrace) {
  settle(-3, 0s);
  auto former = std::exchange(cutter, std::make_unique<Cutter>(store, home.branch(), Timing()));
  head.retention = 1s;
  settle(4, grace / 2);
  cutter = std::move(former);
  settle(4, grace / 2 + 1s);
  settle(4, grace / 2 + grace - 1h);
  EXPECT_EQ(blocks(), 8);
  settle(4, grace / 2 + grace + 1h);
  EXPECT_EQ(blocks(), 1);
}

TEST_F(DeletionTest, AnObjectThatCannotBeDeletedIsNamedAndKeepsNoOther) {
  ASSERT_TRUE(check_conditional_writes(*store));
  ASSERT_TRUE(manifests.change([](Manifest& next) -> Result<> {
    next.kept = need_from(4);
    return {};
  }));
  const std::string key = home.key_of({FileName{1}, 0, second(2), second(3)});
  bucket.failing_keys = {key};
  Deleter deleter;
  const auto pass = [&] {
    Result<bool> has_more = true;
    while (has_more == true) has_more = deleter.step(store, home, manifests);
    return has_more;
  };
  EXPECT_THAT(pass().error().message, testing::HasSubstr(key));
  EXPECT_EQ(blocks(), 2);
  bucket.failing_keys.clear();
  EXPECT_TRUE(pass());
  EXPECT_EQ(blocks(), 1);
}

TEST_F(DeletionTest, ADroppedHoldStaysForItsGrace) {
  head.holds = {{1, second(-5), second(0)}};
  settle(-5, 0s);
  head.holds.clear();
  settle(4, 1s);
  EXPECT_EQ(blocks(), 10);
  settle(4, grace + 1h);
  EXPECT_EQ(blocks(), 1);
}

TEST_F(DeletionTest, APinOutlastsRetentionAndAPurge) {
  ASSERT_TRUE(pin_snapshot(store, home, snapshot(0), 1));
  settle(4, 0s);
  EXPECT_EQ(blocks(), 5);
  head.state = Dataset::State::dropped;
  for (const int weeks : {0, 1, 2}) ASSERT_TRUE(run(*cutter, weeks * grace));
  EXPECT_EQ(blocks(), 5);

  GroupObjects heir(store, {Life{8}, GroupId{3}}, {{home.life, home.group, 1}});
  ASSERT_TRUE(heir.tend_pin(need_from(3)) && run(*cutter, 3 * grace));
  EXPECT_EQ(blocks(), 2);
  ASSERT_TRUE(heir.tend_pin(need_from(6)) && run(*cutter, 4 * grace));
  EXPECT_THAT(store->list(folder_of(home.life), "", 1).value(), testing::IsEmpty());
}

TEST_F(DeletionTest, WhatIsPurgedButForAPinIsNotListed) {
  ASSERT_TRUE(pin_snapshot(store, home, snapshot(0), 1));
  settle(4, 0s);
  head.state = Dataset::State::dropped;
  ASSERT_TRUE(run(*cutter, 0s));
  EXPECT_EQ(list_datasets(store).value().size(), 1);
  for (const int weeks : {1, 2}) ASSERT_TRUE(run(*cutter, weeks * grace));
  EXPECT_EQ(list_datasets(store).value().size(), 0);
}

TEST_F(DeletionTest, OthersFilesInTheStoreDoNotHoldUpAListing) {
  settle(4, 0s);
  for (int file = 0; file < 1000; ++file) ASSERT_TRUE(store->create(fmt::format("a{}", file), {}));
  int calls = 0;
  EXPECT_EQ(list_datasets(bucket.connect("host", [&] { return ++calls > 0; })).value().size(), 1);
  EXPECT_LT(calls, 100);
}

TEST_F(DeletionTest, APinIsNotGivenBackByACopyOfItsHolder) {
  ASSERT_TRUE(pin_snapshot(store, home, snapshot(0), 1));
  GroupObjects drill(store, {Life{9}, GroupId{4}},
                     {{Life{8}, GroupId{3}, 2}, {home.life, home.group, 1}});
  for (const Need& kept : {need_from(3), Need()}) {
    ASSERT_TRUE(drill.tend_pin(kept));
    settle(4, 0s);
    EXPECT_EQ(blocks(), 5);
  }
}

TEST_F(DeletionTest, APinThatItsSourceHasLostIsPutBack) {
  ASSERT_TRUE(pin_snapshot(store, home, snapshot(0), 1));
  GroupObjects heir = start_an_heir();
  ASSERT_TRUE(unpin(store, home, 1) && heir.tend_pin(Need::everything()));
  settle(4, 0s);
  EXPECT_EQ(blocks(), 5);
}

TEST_F(DeletionTest, AnIndexDoesNotVouchForFilesInASourceThatWasGivenUp) {
  ASSERT_TRUE(pin_snapshot(store, home, snapshot(0), 1));
  GroupObjects heir = start_an_heir();
  const FileRef index{FileName{2}, 1, second(0), second(9)};
  const std::vector<Hold> all = Need::everything().spans;
  ASSERT_TRUE(store->create(receipt_of(heir.home.key_of(index), Witness::another_host),
                            storage::wrap(serialize(Receipt{{.spans = all}}))));
  EXPECT_TRUE(heir.has_whole(index, Witness::another_host, all).value());
  GroupObjects returned(store, heir.home, {});
  ASSERT_TRUE(returned.manifests.refresh());
  EXPECT_FALSE(returned.has_whole(index, Witness::another_host, all).value());
}

TEST_F(DeletionTest, ADirectoryThatWasGivenUpNeitherCutsNorPurges) {
  settle(0, 0s);
  Cutter recovered(store, home.branch(), {});
  ASSERT_TRUE(recovered.run(dataset, {}, Term{1'000'000}));
  snapshot(0);
  const std::size_t objects = bucket.objects.size();
  EXPECT_EQ(run(*cutter, 1s).error().code, ErrorCode::unsafe);
  head.state = Dataset::State::dropped;
  for (const int weeks : {0, 1, 2}) EXPECT_FALSE(run(*cutter, weeks * grace));
  EXPECT_EQ(bucket.objects.size(), objects);
}

TEST_F(DeletionTest, ADirectoryThatHearsNoKeeperNeitherCutsNorPurges) {
  settle(-5, 0s);
  snapshot(-5);
  const std::size_t objects = bucket.objects.size();
  DatasetTier copy(store, home.life, {}, {"here", 2}, {});
  for (const int weeks : {0, 1, 2, 3, 4}) {
    head.state = weeks == 0 ? Dataset::State::open : Dataset::State::dropped;
    run(copy, weeks * grace, {{home.group, {}, 2}});
  }
  EXPECT_EQ(bucket.objects.size(), objects);
  EXPECT_THAT(copy.ask_for_confirmation(head), testing::HasSubstr("--dropped"));

  ASSERT_TRUE(confirm_branch(*store, home.life, std::nullopt));
  run(copy, 5 * grace);
  run(copy, 6 * grace - 2h);
  EXPECT_EQ(blocks(), 10);
  for (const int weeks : {7, 8}) run(copy, weeks * grace);
  EXPECT_THAT(store->list(folder_of(home.life), "", 1).value(), testing::IsEmpty());
  EXPECT_EQ(copy.ask_for_confirmation(head), "");
}

TEST_F(DeletionTest, ANewBranchDeletesNothingUntilItIsConfirmedAndTheGraceHasPassed) {
  settle(-3, 0s);
  const Instant last_cut = list_datasets(store)->at(home.branch()).cuts->latest->at;
  const Voucher keeper = begin_a_branch();
  EXPECT_EQ(manifests.latest().kept, need_from(-3)) << "the rest may have been deleted";
  DatasetTier directory(store, home.life, {}, {"here", 9}, {});
  const auto go_on = [&](Duration uptime) {
    for (int round = 0; round < 3; ++round) {
      snapshot(4);
      run(directory, uptime, {keeper});
    }
  };
  for (const int weeks : {0, 1, 2, 3}) go_on(weeks * grace);
  EXPECT_EQ(blocks(), 8);
  EXPECT_EQ(list_datasets(store)->at(first_home.branch()).cuts->latest->at, last_cut);
  EXPECT_GT(list_datasets(store)->at(home.branch()).cuts->latest->at, last_cut);

  ASSERT_TRUE(confirm_branch(*store, home.life, home.branch_number));
  for (const Duration since : {Duration(), grace - 2h}) go_on(4 * grace + since);
  EXPECT_EQ(blocks(), 8);
  EXPECT_TRUE(check_snapshot(
      store, first_home.branch(),
      list_datasets(store)->at(first_home.branch()).cuts->earlier.at(0).cut.parts.at(0)));
  for (const int weeks : {6, 7}) go_on(weeks * grace);
  EXPECT_EQ(blocks(), 1);
  EXPECT_EQ(list_datasets(store).value().size(), 1);
  EXPECT_THAT(store->list(first_home.snapshots(), "", 1).value(), testing::IsEmpty());
}

TEST_F(DeletionTest, AnOriginalDeletesNothingThatACopyMayNeed) {
  settle(-3, 0s);
  ASSERT_TRUE(begin_branch(*store, {home.life, BranchNumber{1}}, 2));
  settle(4, 1s);
  EXPECT_EQ(blocks(), 8);
}

TEST_F(DeletionTest, ADropByACloneLeavesItsOriginalWhole) {
  settle(-5, 0s);
  const Voucher keeper = begin_a_branch();
  settle(4, 0s);
  head.state = Dataset::State::dropped;
  DatasetTier clone(store, home.life, {}, {"here", 9}, {});
  for (const int weeks : {0, 1, 2, 3}) run(clone, weeks * grace, {keeper});
  EXPECT_EQ(list_branches(*store, home.life)->at(home.branch_number), BranchState::purged);
  EXPECT_EQ(blocks(), 10);
  EXPECT_TRUE(check_snapshot(store, first_home.branch(),
                             list_datasets(store)->at(first_home.branch()).cuts->latest->parts[0]));
}

TEST_F(DeletionTest, APinOutlastsItsBranch) {
  ASSERT_TRUE(pin_snapshot(store, home, snapshot(0), 1));
  const Voucher keeper = begin_a_branch();
  settle(4, 0s);
  ASSERT_TRUE(confirm_branch(*store, home.life, home.branch_number));
  DatasetTier directory(store, home.life, {}, {"here", 9}, {});
  GroupObjects heir = start_an_heir();
  for (const int weeks : {0, 1, 2}) run(directory, weeks * grace, {keeper});
  snapshot(4);
  EXPECT_EQ(blocks(), 5);
  ASSERT_TRUE(heir.tend_pin(need_from(3)));
  run(directory, 3 * grace, {keeper});
  snapshot(4);
  EXPECT_EQ(blocks(), 2);
}

TEST_F(DeletionTest, ACloneOfARestoredDatasetDoesNotNarrowTheirPin) {
  ASSERT_TRUE(pin_snapshot(store, home, snapshot(0), 1));
  const GroupObjects heir = start_an_heir();
  const Home clones{heir.home.life, heir.home.group, BranchNumber{1}};
  ASSERT_TRUE(begin_branch(*store, clones.branch(), 2));
  ASSERT_TRUE(GroupObjects(store, clones, {{home.life, home.group, 1}}).tend_pin(Need()));
  settle(4, 0s);
  EXPECT_EQ(blocks(), 5);
}

TEST_F(DeletionTest, AGroupKeepsTheSnapshotsThatASlowerClassHasYetToReach) {
  head.classes = {{"slow", 20s}};
  settle(0, 0s);
  for (int round = 0; round < 60; ++round) snapshot(0);
  const std::vector<Manifest::Snapshot>& kept = manifests.latest().snapshots;
  for (int behind = 0; behind < 25; ++behind)
    EXPECT_EQ(std::ranges::count(kept, second(clock - behind), &Manifest::Snapshot::through), 1);
  EXPECT_LT(kept.size(), 40U);
}

TEST_F(DeletionTest, APinThatIsKilledAtAnyStepEitherFailsOrHolds) {
  const Piece piece = snapshot(0);
  const auto before = bucket.objects;
  for (int steps = 0, left = -1; left < 0; ++steps) {
    bucket.objects = before;
    manifests = {store, home.manifests()};
    cutter = std::make_unique<Cutter>(store, home.branch(), Timing());
    clock = 6;
    left = steps;
    const auto pinned =
        pin_snapshot(bucket.connect("host", [&] { return left-- > 0; }), home, piece, 1);
    if (!pinned) {
      ASSERT_TRUE(unpin(store, home, 1));
    }
    settle(4, 0s);
    EXPECT_EQ(blocks(), pinned ? 5 : 1);
    EXPECT_EQ(pin_snapshot(store, home, piece, 2).has_value(), pinned.has_value());
  }
}

TEST_F(DeletionTest, APurgeThatIsKilledAtAnyStepIsFinishedByTheNextWriter) {
  settle(-5, 0s);
  head.state = Dataset::State::dropped;
  ASSERT_TRUE(run(*cutter, 0s) && run(*cutter, grace - 2h) && run(*cutter, grace - 1h));
  EXPECT_EQ(blocks(), 10);
  EXPECT_EQ(list_datasets(store)->at(home.branch()).cuts->earlier.size(), 1U);
  ASSERT_TRUE(run(*cutter, grace));
  bucket.objects[Home{Life{8}, home.group}.key_of({})];
  const auto before = bucket.objects;
  for (int steps = 0, left = -1; left < 0; ++steps) {
    bucket.objects = before;
    left = steps;
    Cutter killed(bucket.connect("host", [&] { return left-- > 0; }), home.branch(), {});
    std::ignore = run(killed, 0s);
    DatasetTier next(store, home.life, {}, {"here", 2}, {});
    for (const int weeks : {0, 1, 2}) run(next, weeks * grace);
    ASSERT_EQ(bucket.objects.size(), 2U)
        << "the probe, and another dataset's block; after " << steps;
  }
}

TEST(ChooseCut, TakesOnlyAnInstantThatEveryGroupCovers) {
  const auto covering = [](int base, int through) {
    return Manifest::Snapshot{.base = second(base), .through = second(through)};
  };
  Candidates candidates{{GroupId{0}, {covering(8, 11), covering(18, 20), covering(28, 30)}},
                        {GroupId{1}, {covering(0, 10), covering(0, 21)}}};
  EXPECT_EQ(choose_cut(candidates, true).value_or(Cut()).at, second(10));
  EXPECT_EQ(choose_cut(candidates, false).value_or(Cut()).at, second(20));
  candidates[GroupId{2}] = {covering(22, 30)};
  EXPECT_FALSE(choose_cut(candidates, false));
}

}  // namespace
}  // namespace freezeframe::tier::deletion_test
