// What a spool loses is counted, or lies in the span that it reports.
#include <gtest/gtest.h>

#include "gateway/spool/entry.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class Spooled : public testing::Test {
 protected:
  Spooled() { rig.spool = &disk; }

  void send_for(Station& gateway, int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      for (const SensorId sensor : {near, far}) gateway.send({sensor, seq, rig.now()});
      last = seq;
    });
  }
  std::size_t missing() { return last - rig.stored(1).size(); }

  MemoryDisk disk;
  Rig rig{{.groups = 2}};
  SensorId near = rig.add_sensor(0);
  SensorId far = rig.add_sensor(1);
  std::uint64_t last = 0;
};

// Both jobs end before the gateway's next turn, the failed write first.
TEST_F(Spooled, AStopOnAFullDiskIsNotClean) {
  Station& first = rig.add_gateway({near, far});
  rig.pause_group(1, true);
  disk.set_capacity(disk.used_bytes());
  send_for(first, 300);
  ASSERT_TRUE(first.core().status().spool_trouble);
  rig.run_for(10ms);
  first.seat.stalled = true;
  first.core().spool_all();
  first.core().on_turn(first.seat.now());
  first.seat.stalled = false;
  first.seat.workers.run_all();
  ASSERT_TRUE(rig.run_until([&] { return first.core().spooled_all(); }));
  const GatewayStatus stopped = first.core().status();
  ASSERT_GT(stopped.pending, 0U);
  EXPECT_TRUE(stopped.spool_trouble) << "`finish` succeeds, and counts the records as kept";
  first.kill();
  disk.set_capacity(1 << 30);
  const GatewayStatus next = rig.add_gateway({near, far}, {.slot = "north"}, false).core().status();
  EXPECT_TRUE(next.lost_span || next.offered >= stopped.pending) << next.offered << " recovered";
}

TEST_F(Spooled, TheLostSpanCoversWhatASlowDiskHadNotTaken) {
  Station& first = rig.add_gateway({near, far});
  send_for(first, 100);
  first.seat.stalled = true;
  first.seat.cut_off_from = GroupId{1};
  rig.pause_group(1, true);
  const Instant lost_from = rig.now();
  send_for(first, 3000);
  first.kill();
  rig.pause_group(1, false);
  Station& second = rig.add_gateway({near, far});
  rig.run_for(500ms);
  ASSERT_GE(missing(), 3000U);
  EXPECT_LE((second.core().status().lost_span.value().from - lost_from) / 1ms, 0);
}

// The disk is sound. After a pause, one group's file is written and the kill comes before the next.
TEST_F(Spooled, TheLostSpanCoversTheFilesThatAReviewHadNotReached) {
  Station& first = rig.add_gateway({near, far});
  rig.run_for(500ms);
  for (const std::uint32_t group : {0, 1}) rig.pause_group(group, true);
  first.seat.mute = true;
  const Instant lost_from = rig.now();
  send_for(first, 50);
  first.seat.paused = true;
  rig.run_for(1s);
  first.core().on_turn(first.seat.now());
  ASSERT_TRUE(first.seat.workers.step(Lane::archive));
  first.kill();
  for (const std::uint32_t group : {0, 1}) rig.pause_group(group, false);
  Station& second = rig.add_gateway({near, far});
  rig.run_for(100ms);
  ASSERT_EQ(missing(), 50U);
  EXPECT_LE((second.core().status().lost_span.value().from - lost_from) / 1ms, 0);
}

// The slot is run from another machine, with another spool, while this one is down.
TEST_F(Spooled, TheLostSpanIsNotNarrowedByAnotherRunOfTheSlot) {
  Station& first = rig.add_gateway({near, far});
  send_for(first, 300);
  const Instant killed = rig.now();
  first.kill();
  MemoryDisk elsewhere;
  rig.spool = &elsewhere;
  Station& second = rig.add_gateway({near, far});
  send_for(second, 2000);
  second.stop();
  rig.spool = &disk;
  Station& third = rig.add_gateway({near, far});
  EXPECT_LE((third.core().status().lost_span.value().from - killed) / 1ms, 0);
}

TEST_F(Spooled, TheLostSpanReachesTheKillThoughTheNextClockIsBehind) {
  Station& first = rig.add_gateway({near, far});
  send_for(first, 100);
  first.seat.stalled = true;
  rig.pause_group(1, true);
  send_for(first, 3000);
  const Instant killed_at = rig.now();
  first.kill();
  rig.pause_group(1, false);
  rig.gateway_clock_error = -30s;
  Station& second = rig.add_gateway({near, far});
  rig.run_for(500ms);
  const Instant to = second.core().status().lost_span.value().to;
  EXPECT_GE(to, killed_at);
}

TEST_F(Spooled, ASpanThatWasToldByAWrongClockIsToldAgain) {
  rig.add_gateway({near, far}).kill();
  rig.run_for(1s);
  const Instant restarted_at = rig.now();
  rig.gateway_clock_error = -30s;
  Station& second = rig.add_gateway({near, far}, {.slot = "north"}, false);
  second.core().on_lost_span_told();
  rig.run_for(500ms);
  EXPECT_TRUE(second.core().spool()->has_lost_span_to_tell());
  EXPECT_GE(second.core().status().lost_span.value().to, restarted_at - 50ms);
}

TEST_F(Spooled, TheLostSpanGoesBackWithAClockThatBothRunsHadAhead) {
  rig.gateway_clock_error = 30s;
  Station& first = rig.add_gateway({near, far}, {.slot = "north"}, false);
  first.seat.deaf = true;
  first.per_poll = 0;
  const Instant lost_from = rig.now();
  send_for(first, 500);
  first.kill();
  Station& second = rig.add_gateway({near, far});
  rig.run_for(500ms);
  EXPECT_LE(second.core().status().lost_span.value().from, lost_from + 2ms);
}

TEST(Markers, AnUnconfirmedClockSaysNothingOnceTheMachineHasRestarted) {
  const Now then{Instant(1000h), Uptime(100h)};
  const Now ahead{then.wall + 47h, then.steady};
  const Bytes marker = encode_marker(ahead.wall, {ahead.wall, machine_start_by(ahead)});
  EXPECT_LE(decode_marker(marker, {then.wall + 1min, Uptime(30s)}).safe_through, then.wall);
}

TEST_F(Spooled, RecordsBehindADamagedLabelAreCounted) {
  Station& first = rig.add_gateway({near, far});
  first.seat.cut_off_from = GroupId{1};
  rig.pause_group(1, true);
  send_for(first, 1000);
  first.stop();
  for (auto [name, bytes] : disk.files()) {
    if (!name.ends_with("-1.spool")) continue;
    bytes.at(20) ^= 1;
    disk.put(name, bytes);
  }
  rig.pause_group(1, false);
  Station& second = rig.add_gateway({near, far});
  rig.run_for(2s);
  const GatewayStatus status = second.core().status();
  EXPECT_TRUE(status.lost >= missing() || status.lost_span || status.spool_trouble)
      << missing() << " are missing, and " << status.lost << " are counted";
}

enum class Harm { none, emptied, cut_between_entries, removed };

class Left : public Spooled {
 protected:
  // A clean stop, with all of `far` in the spool.
  void leave(bool killed = false) {
    Station& first = rig.add_gateway({near, far});
    rig.run_for(1s);
    heard_from = rig.now();
    first.seat.cut_off_from = GroupId{1};
    send_for(first, 1000);
    if (killed) rig.run_for(500ms);
    killed ? first.kill() : first.stop();
    for (const auto& [name, bytes] : disk.files()) {
      if (name.ends_with("-1.spool")) path = name;
    }
  }

  void change_dataset(const std::function<void(Dataset&)>& change) {
    const auto changed = std::make_shared<Catalog>(*rig.catalog());
    change(changed->datasets["live"]);
    rig.first_catalog = changed;
  }

  void expect_unsent() {
    const Bytes before = disk.files().at(path);
    Station& second = rig.add_gateway({near, far});
    rig.run_for(2s);
    EXPECT_TRUE(second.recovered.empty());
    EXPECT_GE(second.core().status().unsent, 1000U);
    EXPECT_EQ(second.core().status().pending, 0U);
    second.stop();
    EXPECT_EQ(disk.files().at(path), before);
  }

  void do_harm(Harm harm) {
    if (harm == Harm::emptied) disk.put(path, {});
    if (harm == Harm::removed) disk.remove(path).value();
    if (harm != Harm::cut_between_entries) return;
    const std::shared_ptr<File> file = disk.open(path).value();
    std::uint64_t end = 0;
    read_entry(*file, end).value();
    ASSERT_LT(end, file->size().value());
    file->resize(end).value();
  }

  // A run that can send nothing of `far`, and tells its span.
  void run_between(bool killed) {
    Station& between = rig.add_gateway({near, far}, {.slot = "north"}, false);
    between.seat.cut_off_from = GroupId{1};
    rig.run_for(500ms);
    between.core().on_lost_span_told();
    rig.run_for(200ms);
    killed ? between.kill() : between.stop();
  }

  Instant heard_from;
  std::string path;
};

TEST_F(Left, DamageCostsOnlyItsEntryAndIsSpannedUntilThatIsTold) {
  leave();
  Bytes bytes = disk.files().at(path);
  bytes.at(2) ^= 1;
  disk.put(path, bytes);
  rig.add_gateway({near, far}, {.slot = "north"}, false).kill();
  Station& second = rig.add_gateway({near, far});
  rig.run_for(2s);
  EXPECT_GE(second.recovered.size(), 950U);
  EXPECT_LT(second.recovered.size(), 1000U);
  EXPECT_LE(second.core().status().lost_span.value().from, heard_from);
  EXPECT_GE(second.core().status().lost_span.value().from, heard_from - 300ms);
  EXPECT_TRUE(disk.files().contains(path));
  second.core().on_lost_span_told();
  second.stop();
  EXPECT_EQ(disk.files(), (std::map<std::string, Bytes>{{path + ".damaged", bytes}}));
}

TEST_F(Left, AFileThatIsCutShortAfterACleanStopIsSpanned) {
  leave();
  Bytes bytes = disk.files().at(path);
  bytes.pop_back();
  disk.put(path, bytes);
  EXPECT_LE(rig.add_gateway({near, far}).core().status().lost_span.value().from, heard_from);
}

TEST_F(Left, AFileThatIsCutFarBackAfterAKillIsSpanned) {
  leave(true);
  Bytes bytes = disk.files().at(path);
  bytes.resize(bytes.size() / 3 | 1);
  disk.put(path, bytes);
  EXPECT_LE(rig.add_gateway({near, far}).core().status().lost_span.value().from, heard_from);
}

TEST_F(Left, AFileThatIsEmptiedAfterACleanStopIsSpanned) {
  leave();
  disk.put(path, {});
  const auto span = rig.add_gateway({near, far}).core().status().lost_span;
  EXPECT_TRUE(span && span->from <= heard_from);
}

// Whether the run was killed; whether another has run since, which could send nothing; the harm.
class Harmed : public Left, public testing::WithParamInterface<std::tuple<bool, bool, Harm>> {};

TEST_P(Harmed, AFileThatShowsNoDamageOfItsOwnIsSpanned) {
  const auto [killed, ran_again, harm] = GetParam();
  leave(killed);
  if (ran_again) run_between(killed);
  do_harm(harm);
  const auto span = rig.add_gateway({near, far}).core().status().lost_span;
  ASSERT_EQ(span.has_value(), killed || harm != Harm::none);
  if (!span) return;
  EXPECT_EQ(span->from <= heard_from, harm != Harm::none);
  EXPECT_GE(span->from, heard_from - 300ms);
}

INSTANTIATE_TEST_SUITE_P(, Harmed,
                         testing::Combine(testing::Bool(), testing::Bool(),
                                          testing::Values(Harm::none, Harm::emptied,
                                                          Harm::cut_between_entries,
                                                          Harm::removed)));

// Whether the run was killed; how many bytes are left of its marker, if it is there; the harm.
class HarmedTwice : public Left, public testing::WithParamInterface<std::tuple<bool, int, Harm>> {};

TEST_P(HarmedTwice, AFileIsSpannedThoughItsMarkerIsHarmedToo) {
  const auto [killed, marker_size, harm] = GetParam();
  leave(killed);
  run_between(killed);
  do_harm(harm);
  const std::string marker = killed ? "running" : "stopped";
  (marker_size < 0 ? disk.remove(marker) : disk.open(marker).value()->resize(marker_size)).value();
  rig.add_gateway({near, far}, {.slot = "north"}, false).kill();
  Station& next = rig.add_gateway({near, far});
  const auto span = next.core().status().lost_span;
  EXPECT_TRUE(span && span->from <= heard_from);
  next.core().on_lost_span_told();
  rig.run_for(2s);
  next.stop();
  EXPECT_FALSE(rig.add_gateway({near, far}).core().status().lost_span);
}

// Markers of earlier releases have 16 and 40 bytes.
INSTANTIATE_TEST_SUITE_P(, HarmedTwice,
                         testing::Combine(testing::Bool(), testing::Values(-1, 16, 40, 50),
                                          testing::Values(Harm::cut_between_entries,
                                                          Harm::removed)));

TEST_F(Spooled, AKillIsSpannedThoughItsMarkerIsRemoved) {
  Station& first = rig.add_gateway({near, far});
  first.seat.cut_off_from = GroupId{1};
  const Instant lost_from = rig.now();
  send_for(first, 50);
  first.kill();
  disk.remove("running").value();
  const auto span = rig.add_gateway({near, far}).core().status().lost_span;
  EXPECT_TRUE(span && span->from <= lost_from);
}

TEST_F(Left, AFileThatWasSentIsNotMissedAfterAKill) {
  leave();
  Station& second = rig.add_gateway({near, far});
  ASSERT_TRUE(rig.run_until([&] { return !disk.files().contains(path); }));
  const Instant killed_at = rig.now();
  second.kill();
  EXPECT_GE(rig.add_gateway({near, far}).core().status().lost_span.value().from, killed_at - 300ms);
}

TEST_F(Left, RecordsOfAnotherLifeAreKeptForThatLife) {
  change_dataset([](Dataset& dataset) { dataset.life = Life{1}; });
  leave();
  change_dataset([](Dataset& dataset) { dataset.life = Life{3}; });
  expect_unsent();
  change_dataset([](Dataset& dataset) { dataset.life = Life{1}; });
  Station& third = rig.add_gateway({near, far});
  rig.run_for(2s);
  EXPECT_GE(third.recovered.size(), 1000U);
}

TEST_F(Left, RecordsWithNoLifeGoToNoDatasetThatIsYoungerThanThey) {
  leave();
  rig.run_for(2s);
  change_dataset([&](Dataset& dataset) { dataset.created = rig.now(); });
  expect_unsent();
}

TEST_F(Spooled, TheLostSpanOutlastsALossOfPowerWhileSyncsStall) {
  Station& first = rig.add_gateway({near, far});
  send_for(first, 300);
  first.seat.cut_off_from = GroupId{1};
  first.seat.stalled = true;
  const Instant lost_from = rig.now();
  for (int round = 0; round < 20; ++round) {
    send_for(first, 50);
    while (first.seat.workers.step(Lane::archive)) {
    }
  }
  first.kill();
  const Bytes marker = disk.files().at("running");
  disk.lose_power();
  disk.put("running", marker);
  EXPECT_LE(rig.add_gateway({near, far}).core().status().lost_span.value().from, lost_from);
}

TEST_F(Spooled, TheLostSpanGoesBackWithTheClock) {
  rig.gateway_clock_error = 30s;
  Station& first = rig.add_gateway({near, far});
  first.per_poll = 0;
  const Instant lost_from = rig.now();
  send_for(first, 500);
  first.kill();
  rig.gateway_clock_error = {};
  EXPECT_LE(rig.add_gateway({near, far}).core().status().lost_span.value().from, lost_from);
}

TEST_F(Spooled, TheLostSpanCoversWhatASourceHadNotOffered) {
  Station& first = rig.add_gateway({near, far});
  send_for(first, 300);
  first.per_poll = 0;
  const Instant lost_from = rig.now();
  send_for(first, 1000);
  first.kill();
  EXPECT_LE(rig.add_gateway({near, far}).core().status().lost_span.value().from, lost_from);
}

// The dataset has been dropped and made again, so the spool's group is no more.
TEST_F(Spooled, RecordsOfAGroupThatIsGoneDoNotPinTheSpool) {
  Station& first = rig.add_gateway({near, far});
  first.seat.cut_off_from = GroupId{1};
  send_for(first, 200);
  first.stop();
  const auto remade = std::make_shared<Catalog>(*rig.catalog());
  remade->groups.erase(GroupId{1});
  remade->datasets["live"].sensors.edit(raw(far)).group = GroupId{0};
  rig.first_catalog = remade;
  Station& second = rig.add_gateway({near}, {.slot = "north"}, false);
  second.hears_catalog = false;
  second.core().on_catalog_fetched(remade);
  second.core().on_catalog_fetched(remade);
  rig.run_for(5s);
  EXPECT_EQ(second.core().status().pending, 0U);
  EXPECT_EQ(second.core().status().spooled_bytes, 0U);
}

}  // namespace
}  // namespace freezeframe::gateway
