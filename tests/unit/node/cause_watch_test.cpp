#include "node/cause_watch.h"

#include <gtest/gtest.h>

#include "query/history.h"
#include "support/manual_workers.h"
#include "support/memory_disk.h"
#include "wire/message.h"

namespace freezeframe::cause_watch_test {
namespace {

constexpr Instant start{1'800'000'000s};
constexpr Peer gateway = client_peer(1);
constexpr StreamId stream{1};
constexpr std::uint32_t sensors = 100;
constexpr std::uint64_t batches = 400;

// A replica with a backlog that is too long to read without a worker, as after a restart.
class CauseWatchTest : public testing::Test, Standing, Network, Workers, Store::Listener {
 protected:
  CauseWatchTest() {
    config.streams.push_back({.id = stream, .slot = Slot{1}, .floor = start});
    const Layout layout{field_of(ChannelType::blob, 100)};
    const Bytes values(100);
    for (std::uint64_t number = 1; number <= batches; ++number) {
      const Instant time = start + 1ms * number;
      BatchContent content;
      for (std::uint32_t sensor = 0; sensor < sensors; ++sensor) {
        content.saved.push_back({{SensorId{sensor}, 0, number}, {time}, {}, 0, &layout, values});
      }
      // With a sensor of its own, no later batch can stand in for it.
      content.saved.push_back(
          {{static_cast<SensorId>(sensors + number)}, {time}, {}, 0, &layout, values});
      EXPECT_TRUE(history->append(encode_batch(stream, number, time, content)));
    }
    do {
      history->on_turn(now);
    } while (workers.run_all());
    history->deliver(stream, batches);
    queries = 0;
  }

  void ask(const Key& key) {
    watch.await(gateway, {{{key, beginning_of_time}}}, now);
    watch.on_turn(now);
  }

  void finish() {
    do {
      watch.on_turn(now);
    } while (workers.run_all());
  }

  bool verified() const override { return true; }
  const Config* current() const override { return &config; }
  Instant frontier() const override { return start; }
  std::uint64_t delivered(StreamId /*stream*/) const override { return batches; }
  Duration delay_of(StreamId /*stream*/) const override { return {}; }
  Instant delivered_seal(StreamId /*stream*/) const override { return frontier(); }
  std::optional<Peer> writer_of(StreamId /*stream*/) const override { return {}; }
  std::optional<Row> provisional_row(Instant /*at*/) const override { return {}; }
  const Row* row() const override { return nullptr; }
  bool epoch_in_force() const override { return true; }
  Result<> check_has_expired(const std::vector<Hold>& /*missing*/, Uptime /*now*/) const override {
    return {};
  }
  bool has_heard_writers(Now /*now*/) const override { return true; }
  bool is_alone(Now /*now*/) const override { return false; }
  bool has_a_peer_with_history(Now /*now*/) const override { return true; }
  void on_writer_asked(StreamId /*stream*/, Duration /*age*/) override {}
  void move_to(const Epoch& /*wanted*/) override {}
  bool follows_askers() const override { return true; }
  Instant late_frontier() const override { return frontier(); }
  Instant sides_sealed() const override { return end_of_time; }
  void await_revision(Instant /*revision*/) override {}
  void hurry(Instant /*at*/) override {}
  void expect(Instant /*at*/) override {}
  void send(Peer /*to*/, const Message& message) override {
    const auto& news = std::get<CauseNews>(std::get<KeyMessage>(message.body));
    for (const CauseNews::Delivered& cause : news.delivered) told[cause.key] = cause.stamp.instant;
  }
  void run(Lane lane, std::function<void()> job, std::function<void()> done) override {
    queries += lane == Lane::query ? 1 : 0;
    workers.run(lane, std::move(job), std::move(done));
  }
  void on_synced() override {}
  void on_failed(const Error& error) override { FAIL() << error.message; }

  Config config;
  Now now{start, Uptime(1h)};
  int queries = 0;  // Jobs started.
  std::map<Key, Instant> told;

  MemoryDisk disk;
  ManualWorkers workers;
  std::unique_ptr<History> history =
      History::open(disk, *this, *this, GroupId{}, "group-0", *this).value();
  CauseWatch watch{{NodeId{}, GroupId{}, *this, *this, *history, 0}};
};

TEST_F(CauseWatchTest, CausesThatComeWhileTailsAreReadShareTheNextJob) {
  for (std::uint32_t sensor = 0; sensor < sensors; ++sensor)
    ask({SensorId{sensor}, 0, batches + 1});
  EXPECT_EQ(queries, 1);
  finish();
  EXPECT_EQ(queries, 2);
  EXPECT_TRUE(told.empty());
}

TEST_F(CauseWatchTest, CausesThatComeWhileThePastIsSearchedShareTheNextJob) {
  // The tails catch up, a step in each turn, so that only searches need a worker.
  while (history->on_turn(now) <= now.steady || workers.run_all()) continue;
  queries = 0;
  for (std::uint32_t sensor = 0; sensor < sensors; ++sensor) ask({SensorId{sensor}, 0, sensor + 1});
  EXPECT_EQ(queries, 1);
  finish();
  EXPECT_EQ(queries, 2);
  ASSERT_EQ(told.size(), sensors);
  for (const auto& [key, stamp] : told) EXPECT_EQ(stamp, start + 1ms * key.seq);
}

}  // namespace
}  // namespace freezeframe::cause_watch_test
