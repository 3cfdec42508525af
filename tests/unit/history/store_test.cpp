// What the protocol relies on, beyond the answers that the random tests check.
#include "base/codec.h"
#include "unit/history/traffic.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage::store_test {
namespace {

constexpr Instant start = Traffic::start;
constexpr StreamId one{1};
constexpr StreamId two{2};

// One record, stamped at the seal, which is `number` milliseconds in.
Batch batch_of(StreamId stream, std::int64_t number) {
  static const Layout layout{field_of(ChannelType::boolean)};
  BatchContent content;
  const Bytes values{1};
  const Key key{static_cast<SensorId>(stream), 0, static_cast<std::uint64_t>(number)};
  content.saved.push_back({key, {start + 1ms * number}, {}, 0, &layout, values});
  return encode_batch(stream, number, start + 1ms * number, content);
}

void append(Rig& rig, StreamId stream, std::int64_t first, std::int64_t last) {
  for (auto number = first; number <= last; ++number) {
    ASSERT_TRUE(rig->append(batch_of(stream, number)));
  }
}

// Two seconds of batches, of which none is final.
void restart_with_a_backlog(Rig& rig) {
  append(rig, one, 1, 2000);
  rig.run();
  rig.restart();
}

std::vector<std::uint64_t> seqs_at(Rig& rig, Instant at) {
  const QueryAnswer answer = rig.ask(PictureQuery{at}).value();
  Records picture;
  EXPECT_TRUE(decode_records(std::get<PictureAnswer>(answer.body).records.span(), picture));
  return picture.seq;
}

Result<std::vector<Batch>> fetch(Rig& rig, std::uint64_t first, std::size_t bytes) {
  return rig.await<std::vector<Batch>>(
      [&](auto done) { rig->read_batches(one, first, bytes, done); });
}

using Seqs = std::vector<std::uint64_t>;

TEST(Store, HoldsOnlyWhatIsSynced) {
  Rig rig;
  append(rig, one, 1, 2);
  rig.turn();
  append(rig, one, 3, 3);
  EXPECT_EQ(rig->held(one).count, 0);
  rig.workers.run_all();
  EXPECT_EQ(rig->held(one), (Prefix{2, start + 2ms}));
  EXPECT_FALSE(rig->synced());
  EXPECT_EQ(fetch(rig, 1, 1 << 20)->size(), 2);
  rig.stop();
  rig.disk.lose_power();
  rig.restart();
  EXPECT_EQ(rig->held(one).count, 2);
}

TEST(Store, VouchesForNoRecordThatItsAcceptedConfigWouldDrop) {
  Rig rig;
  append(rig, one, 1, 4);
  append(rig, two, 1, 4);
  rig.run();
  rig->settle(start + 4ms);
  Config accepted;
  accepted.streams = {{.id = one}, {.id = two}};
  accepted.streams_opened = 2;
  EXPECT_EQ(rig->final_under(accepted).through, start + 4ms);

  accepted.streams.back() = {.id = two, .cut = {2, start + 2ms}, .closed = true};
  EXPECT_EQ(rig->final_under(accepted).through, start + 3ms - 1ns);

  accepted.streams.pop_back();
  accepted.streams_opened = 1;
  EXPECT_EQ(rig->final_under(accepted).through, start + 1ms - 1ns);
  EXPECT_EQ(rig->final_under(accepted).revisions_before, start + 1ms - 1ns);
}

TEST(Store, RefusesABodyThatDoesNotDecode) {
  Rig rig;
  Batch batch = batch_of(one, 1);
  batch.body = SharedBytes(batch.body.span().first(10));
  EXPECT_EQ(rig->append(batch).error().code, ErrorCode::invalid);
  EXPECT_TRUE(rig->synced());
}

TEST(Store, AnswersALivePictureInsideTheCallEvenAboveTheFrontier) {
  Rig rig;
  append(rig, one, 1, 3);
  rig.run();
  rig->settle(start + 2ms);
  rig.turn();
  int answers = 0;
  for (const Instant at : {start + 1ms, start + 2ms, start + 3ms}) {
    rig->query(PictureQuery{at}, [&](const Result<QueryAnswer>& answer) { answers += !!answer; });
  }
  EXPECT_EQ(answers, 3);
  EXPECT_EQ(seqs_at(rig, start + 3ms), Seqs{3});
}

TEST(Store, LiveReadsAfterAStallShareOneScanOfTheBacklog) {
  Rig rig;
  restart_with_a_backlog(rig);
  const std::uint64_t before = rig.disk.bytes_read();
  int answers = 0;
  for (int i = 0; i < 100; ++i) {
    rig->query(PictureQuery{start + 2s}, [&](const auto& answer) { answers += !!answer; });
  }
  rig.run();
  EXPECT_EQ(answers, 0);
  rig->settle(start + 2s);
  rig.run();
  EXPECT_EQ(answers, 100);
  EXPECT_LT(rig.disk.bytes_read() - before, 6 * rig->usage().stored_bytes);
}

// The edge stops short of a table of the ring that the frontier cuts, however much is sealed just
// before it.
TEST(Store, APictureAtAStalledFrontierIsAnswered) {
  Rig rig;
  static const Layout layout{field_of(ChannelType::blob, 100)};
  const Bytes values(100);
  const auto append_until = [&](StreamId stream, std::uint64_t number, Instant seal,
                                std::span<const Instant> stamps) {
    BatchContent content;
    for (const Instant stamp : stamps) {
      const Key key{static_cast<SensorId>(stream), 0,
                    static_cast<std::uint64_t>((stamp - start) / 1us)};
      content.saved.push_back({key, {stamp}, {}, 0, &layout, values});
    }
    ASSERT_TRUE(rig->append(encode_batch(stream, number, seal, content)));
  };
  append_until(one, 1, start, std::array{start + 1ms, start + 3ms, start + 10ms});
  append_until(one, 2, start + 10ms, {});
  for (std::int64_t number = 1; number <= 100; ++number) {
    append_until(two, number, start + 3ms - 1ns * (100 - number), {});
  }
  rig.run();
  rig->settle(start + 3ms);
  rig.run();
  const Result<QueryAnswer> answer = rig.ask(PictureQuery{start + 3ms});
  ASSERT_TRUE(answer) << answer.error().message;
  EXPECT_EQ(seqs_at(rig, start + 3ms), Seqs{3000});
}

TEST(Store, AWritersQueryWaitsForNoEdge) {
  Rig rig;
  restart_with_a_backlog(rig);
  bool answered = false;
  rig->query_urgently(PictureQuery{start + 2s}, [&](const auto& answer) { answered = !!answer; });
  rig.run();
  EXPECT_TRUE(answered);
}

TEST(Store, AFloodOfReadsIsRefusedAndDoesNotHoldUpAFetch) {
  Rig rig;
  append(rig, one, 1, 10);
  rig.run();
  rig.restart();
  std::map<bool, int> answers;
  for (int i = 0; i < 1000; ++i) {
    rig->query(RangeQuery{start, start + 1s}, [&](const auto& answer) { ++answers[!!answer]; });
  }
  EXPECT_GT(answers[false], 700);
  EXPECT_TRUE(fetch(rig, 1, 1));
  EXPECT_LE(answers[true], 2);
  rig.run();
  EXPECT_EQ(answers[false] + answers[true], 1000);
}

TEST(Store, DiscardsPastAnEndAtOnceAndForGood) {
  Rig rig;
  append(rig, one, 1, 4);
  rig.run();
  append(rig, one, 5, 5);
  rig.turn();
  rig->discard_after(one, {2, start + 2ms});
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(rig->held(one).count, 2);
    EXPECT_EQ(seqs_at(rig, start + 9ms), Seqs{2});
    rig.run();
    if (round == 1) rig.restart();
  }
}

TEST(Store, ForgetsWhatLiesPastAnEndThatItNeverHeardOf) {
  Rig peer(NodeId{0});
  Rig stale(NodeId{1});
  Config config;
  config.settings.retention = 10ms;
  peer.configure(config);
  BatchContent content;
  ASSERT_TRUE(decode_batch(batch_of(one, 2), content));
  content.saved.stamp[0] = start + 99ms;
  append(stale, one, 1, 1);
  ASSERT_TRUE(stale->append(encode_batch(one, 2, start + 2ms, content)));
  append(peer, one, 1, 1);
  append(peer, two, 1, 100);
  peer.run();
  peer.settle_for(1s, start + 100ms);
  config.streams_opened = 2;
  config.streams = {{two}};
  config.forgotten = peer->base();
  peer.configure(config);
  stale.configure(config);
  stale->copy_base(peer.node);
  stale.run_with({&peer}, 100ms);
  append(stale, two, static_cast<std::int64_t>(stale->held(two).count) + 1, 100);
  EXPECT_EQ(seqs_at(stale, start + 100ms), (Seqs{1, 100}));
  stale.run();
  stale.restart();
  EXPECT_EQ(seqs_at(stale, start + 100ms), (Seqs{1, 100}));
}

TEST(Store, APeersBaseDoesNotDeliverWhatLiesPastAnEnd) {
  Rig peer(NodeId{0});
  Rig stale(NodeId{1});
  for (Rig* rig : {&peer, &stale}) rig->configure({.settings = {.retention = 10ms}});
  append(stale, one, 1, 2);
  append(peer, one, 1, 1);
  append(peer, two, 1, 100);
  peer.run();
  peer.settle_for(1s, start + 100ms);
  stale->copy_base(peer.node);
  stale.run_with({&peer}, 100ms);
  ASSERT_GT(stale->settled(), start + 2ms);
  const auto tails =
      stale.await<std::vector<SensorTail>>([&](auto done) { stale->tails({SensorId{1}}, done); });
  EXPECT_EQ(tails->at(0).last_key->seq, 1);
  stale->discard_after(one, {1, start + 1ms});
  EXPECT_EQ(stale->held(one).count, 1);
}

TEST(Store, ADiscardedBatchNoLongerSupersedesTheOneBefore) {
  Rig rig;
  append(rig, one, 1, 3);
  rig.run();
  rig->discard_after(one, {2, start + 2ms});
  rig->settle(start + 9ms);
  rig.run();
  EXPECT_EQ(seqs_at(rig, start + 9ms), Seqs{2});
}

// One sensor's records, each with its stamp in milliseconds for its sequence number.
Batch batch_with(std::uint64_t number, const std::vector<std::int64_t>& stamps) {
  BatchContent first;
  EXPECT_TRUE(decode_batch(batch_of(one, 1), first));
  BatchContent content;
  for (const std::int64_t stamp : stamps) {
    Record record = first.saved[0];
    record.key.seq = stamp;
    record.stamp.instant = start + 1ms * stamp;
    content.saved.push_back(record);
  }
  return encode_batch(one, number, start, content);
}

TEST(Store, ARecordThatArrivesOutOfOrderSupersedesNothing) {
  Rig rig;
  ASSERT_TRUE(rig->append(batch_with(1, {3})));
  ASSERT_TRUE(rig->append(batch_with(2, {2})));
  EXPECT_EQ(seqs_at(rig, start + 3ms), Seqs{3});
}

TEST(Store, ADiscardedBatchLeavesTheRing) {
  Rig rig;
  ASSERT_TRUE(rig->append(batch_with(1, {1, 20})));
  ASSERT_TRUE(rig->append(batch_with(2, {2, 30})));
  EXPECT_EQ(seqs_at(rig, start + 30ms), Seqs{30});
  rig->discard_after(one, {1, start});
  EXPECT_EQ(seqs_at(rig, start + 30ms), Seqs{20});
}

// The first batch: it saves the first key, and rejects this one.
Batch batch_rejecting(std::uint64_t seq) {
  BatchContent content;
  EXPECT_TRUE(decode_batch(batch_of(one, 1), content));
  Record record = content.saved[0];
  record.key.seq = seq;
  record.stamp.instant = start + 1h;
  content.rejected.push_back(record);
  content.reasons.push_back(Verdict::future);
  return encode_batch(one, 1, start + 1ms, content);
}

void settle_all(Rig& rig) {
  rig.run();
  rig.settle_for(2s, rig->held(one).seal);
}

bool has_expired(Rig& rig, std::uint64_t seq) {
  const auto found = rig.await<FoundKeys>([&](auto done) {
    rig->find_keys({{SensorId{1}, 0, seq}}, start + 1h, done);
  });
  return !found.value().expired.empty();
}

TEST(Store, APeersBaseDoesNotForgetARejectionThatExpiredHere) {
  Rig rig(NodeId{0});
  Rig peer(NodeId{1});
  rig.configure({.settings = {.retention = 1500ms}});
  peer.configure({});
  for (Rig* each : {&rig, &peer}) {
    ASSERT_TRUE((*each)->append(batch_rejecting(2)));
    append(*each, one, 2, 2000);
    settle_all(*each);
  }
  ASSERT_TRUE(has_expired(rig, 2));
  append(peer, one, 2001, 3000);
  settle_all(peer);
  rig->copy_base(peer.node);
  rig.run_with({&peer}, 2s);
  ASSERT_EQ(rig->base(), peer->base());
  EXPECT_TRUE(has_expired(rig, 2));
}

TEST(Store, OneWildKeyDoesNotExpireAllThatFollow) {
  for (const std::size_t log_bytes : {16 << 10, 16 << 20}) {  // From a block, and from the log.
    Rig rig;
    rig.shape.brief_log_bytes = log_bytes;
    rig.restart();
    rig.configure({.settings = {.retention = 1500ms}});
    ASSERT_TRUE(rig->append(batch_rejecting(1'000'000)));
    for (const int first : {2, 1002}) {
      append(rig, one, first, first + 999);
      settle_all(rig);
    }
    ASSERT_GT(rig->horizon(), start + 400ms);
    EXPECT_FALSE(has_expired(rig, 2002)) << log_bytes;
    EXPECT_TRUE(has_expired(rig, 1'000'000)) << log_bytes;
  }
}

TEST(Store, AnIdleGroupsLogStaysSmall) {
  Rig rig;
  rig.configure({});
  append(rig, one, 1, 3);
  for (std::int64_t count = 1; count <= 5000; ++count) {
    rig->skip_to(two, {static_cast<std::uint64_t>(count), start + 1ms * count});
    rig->settle(start + 1ms * (count - 1));
    rig.run(20ms);
  }
  EXPECT_LT(rig.disk.used_bytes() - 2 * rig.disk.files()["group/base"].size(), 29 << 10);
  EXPECT_LT(rig.disk.files()["group/base"].size(), 3 << 10);
  rig.restart();
  EXPECT_EQ(rig->held(two), (Prefix{5000, start + 5s}));
  EXPECT_EQ(seqs_at(rig, start + 2ms), Seqs{2});
}

// Each rewrites its last batches when its own log is clogged, and then has no reason to move again.
TEST(Store, AnIdleGroupMendsAFileThatIsAheadOfItsPeers) {
  Rig peer(NodeId{0});
  Rig rig(NodeId{1});
  Config config;
  config.roster = {peer.node, rig.node};
  for (Rig* each : {&peer, &rig}) {
    each->configure(config);
    append(*each, one, 1, 3);
  }
  for (std::int64_t count = 1; count <= 5000; ++count) {
    for (Rig* each : {&peer, &rig}) {
      if (each == &rig && count < 500) continue;
      (*each)->skip_to(two, {static_cast<std::uint64_t>(count), start + 1ms * count});
      (*each)->settle(start + 1ms * (count - 1));
      each->run(20ms);
    }
  }
  ASSERT_GT(peer->base(), start);
  ASSERT_GT(rig->base(), peer->base());
  const std::string name = rig.disk.list("group/history").value().at(0);
  ASSERT_TRUE(rig.disk.open("group/history/" + name).value()->write(0, Bytes{0xAB, 0xCD, 0xEF}));
  ASSERT_FALSE(rig.ask(PictureQuery{start + 2ms}));

  rig.run_with({&peer}, 10s);
  ASSERT_EQ(rig->usage().trouble, "");
  EXPECT_EQ(seqs_at(rig, start + 2ms), Seqs{2});
  EXPECT_EQ(seqs_at(rig, rig->base() - 1ms), Seqs{3});
}

TEST(Store, ServesBatchesFromTheLogButNotFromBeneathTheBase) {
  Rig rig;
  rig.configure({});
  append(rig, one, 1, 100);
  rig.run();
  rig->settle(start + 100ms);
  rig.run(1s);
  rig.restart();
  const std::uint64_t beneath = rig->beneath_base(one);
  ASSERT_GT(beneath, 0);
  EXPECT_EQ(fetch(rig, beneath, 1).error().code, ErrorCode::expired);
  const std::vector<Batch> batches = fetch(rig, beneath + 1, 1).value();
  EXPECT_EQ(serialize(batches), serialize(std::vector{batch_of(one, beneath + 1)}));
  EXPECT_TRUE(fetch(rig, 101, 1)->empty());
}

TEST(Store, ANearlyFullDiskRefusesBatchesButStillVotesAndAnswers) {
  Rig rig;
  rig.disk.set_capacity(40 << 10);
  rig.restart();
  rig.configure({});
  std::int64_t number = 1;
  for (; rig->append(batch_of(one, number)); ++number) rig.run(1ms);
  EXPECT_EQ(rig->append(batch_of(one, number)).error().code, ErrorCode::no_space);
  EXPECT_NE(rig->usage().trouble.find("full"), std::string::npos);
  rig.restart();
  rig->save_vote({1});
  rig.run();
  EXPECT_EQ(rig->vote(), Bytes{1});
  EXPECT_EQ(seqs_at(rig, start + 5ms), Seqs{5});
  rig.disk.set_capacity(1 << 20);
  rig.run(1s);
  EXPECT_TRUE(rig->append(batch_of(one, number)));
  EXPECT_FALSE(rig.failure);
}

TEST(Store, ANearlyFullDiskTakesAPeersBatchesDownToHalfItsReserve) {
  Rig rig;
  rig.disk.set_capacity(40 << 10);
  rig.restart();
  rig.configure({});
  std::int64_t number = 1;
  for (; rig->append(batch_of(one, number)); ++number) rig.run(1ms);
  const std::int64_t first_refused = number;
  for (; rig->append_fetched(batch_of(one, number), false); ++number) rig.run(1ms);
  EXPECT_GT(number, first_refused);
  rig->save_vote({1});
  rig.run();
  EXPECT_EQ(rig->vote(), Bytes{1});
  EXPECT_FALSE(rig.failure);
}

TEST(Store, AFetchIntoTheReserveNoticesAnotherProgramThatFillsTheDisk) {
  Rig rig;
  constexpr std::uint64_t capacity = 40 << 10;
  rig.disk.set_capacity(capacity);
  rig.restart();
  rig.configure({});
  std::int64_t number = 1;
  for (; rig->append(batch_of(one, number)); ++number) rig.run(1ms);
  rig.run(1s);
  rig.disk.set_capacity(capacity - *rig.disk.free_bytes() + rig.shape.reserve_bytes * 3 / 32);
  for (int round = 0; round < 10; ++round, rig.run(1ms)) {
    while (rig->append_fetched(batch_of(one, number), true)) ++number;
  }
  EXPECT_FALSE(rig.failure);
}

TEST(Store, AStreamThatIsAheadDoesNotKeepExpiredBatchesOnAFullDisk) {
  for (int crash_after = 0; crash_after < 24; ++crash_after) {
    Rig rig;
    rig.disk.set_capacity(160 << 10);
    rig.restart();
    const Settings settings{.retention = 10ms};
    rig.configure({.settings = settings});
    std::int64_t behind = 0;
    std::uint64_t ahead = 0;
    for (; rig->append(batch_of(one, behind + 1)); ++behind) {
      if (behind % 50 == 0) {
        ++ahead;
        ASSERT_TRUE(rig->append(encode_batch(two, ahead, start + 1h + 1ms * ahead, {})));
      }
      rig.run(1ms);
    }
    const auto stall = [&] {
      rig->settle(start + 1ms * behind);
      rig->press(&settings);
    };
    stall();
    rig.disk.fail_after(3 * crash_after);
    rig.run(5s);
    rig.stop();
    rig.disk.heal();
    rig.disk.lose_power(crash_after);
    rig.failure.reset();
    rig.restart();
    stall();
    rig.run(10s);
    EXPECT_GT(*rig.disk.free_bytes(), 2 * rig.shape.reserve_bytes);
    rig.restart();
    EXPECT_FALSE(rig->damaged());
    EXPECT_EQ(rig->held(two).count, ahead);
    EXPECT_EQ(rig->held(one).count, behind);
  }
}

TEST(Store, AFailedWriteIsReportedAndNeverRetriedButReadsGoOn) {
  Rig rig;
  append(rig, one, 1, 50);
  rig.run();
  rig.disk.fail_after(1, ErrorCode::no_space);
  append(rig, one, 51, 51);
  rig.run();
  ASSERT_TRUE(rig.failure);
  rig.disk.heal();
  rig.run(1s);
  EXPECT_EQ(rig->held(one).count, 50);
  EXPECT_EQ(seqs_at(rig, start + 5ms), Seqs{5});
}

TEST(Store, RetentionKeepsTheDiskLevelAndADroppedHoldFreesIt) {
  Traffic traffic(1, DatasetKind::live);
  traffic.config.settings.retention = 100ms;
  traffic.config.settings.holds = {{start, start + 1s}};
  Rig rig;
  rig.shape.brief_log_bytes = 16 << 10;
  rig.restart();
  rig.configure(traffic.config);
  const auto bytes_after = [&](int rounds) {
    for (int round = 0; round < rounds; ++round, traffic.feed(rig)) traffic.grow(10);
    auto files = rig.disk.files();
    EXPECT_EQ(rig->usage().stored_bytes,
              rig.disk.used_bytes() - 2 * files["group/base"].size() - files["group/scrub"].size());
    return rig.disk.used_bytes();
  };
  const std::uint64_t held = bytes_after(150);
  EXPECT_LT(bytes_after(300), held * 3 / 2);
  traffic.config.settings.holds.clear();
  rig.configure(traffic.config);
  EXPECT_LT(bytes_after(5), held / 2);
  EXPECT_EQ(rig.ask(PictureQuery{start + 500ms}).error().code, ErrorCode::expired);
  traffic.config.settings = {.holds = {{start, start + 1s}}};
  rig.configure(traffic.config);
  bytes_after(5);
  EXPECT_EQ(rig.ask(PictureQuery{start + 500ms}).error().code, ErrorCode::expired);
}

std::uint64_t bytes_read_by_a_start_and_a_picture(Rig& rig) {
  const std::uint64_t before = rig.disk.bytes_read();
  rig.restart();
  EXPECT_TRUE(rig.ask(DigestQuery{start + 100ms}));
  EXPECT_TRUE(rig.ask(PictureQuery{start + 100ms}));
  return rig.disk.bytes_read() - before;
}

TEST(Store, AStartAndAPictureReadLittleMoreAtTenTimesTheHistory) {
  Rig rig;
  rig.configure({});
  std::int64_t number = 0;
  const auto bytes_read_after = [&](int rounds) {
    for (int round = 0; round < rounds; ++round, number += 20) {
      append(rig, one, number + 1, number + 20);
      rig.run();
      rig->settle(rig->held(one).seal);
      rig.run(40ms);
    }
    return bytes_read_by_a_start_and_a_picture(rig);
  };
  const std::uint64_t small = bytes_read_after(50);
  EXPECT_LT(bytes_read_after(450), 2 * small);
}

// The streams are kept abreast. Their seals would wander ever further apart, and what lies above
// the frontier is not yet history: it must stay in the log.
TEST(Store, AStartAndAPictureReadLittleMoreAtTenTimesTheUnevenHistory) {
  Traffic traffic(1, DatasetKind::live);
  Rig rig;
  rig.configure(traffic.config);
  const auto bytes_read_after = [&](int rounds) {
    for (int round = 0; round < rounds; ++round, traffic.feed(rig)) {
      traffic.grow(10);
      traffic.bring_abreast();
    }
    return bytes_read_by_a_start_and_a_picture(rig);
  };
  const std::uint64_t small = bytes_read_after(50);
  EXPECT_LT(bytes_read_after(450), 2 * small);
}

TEST(Store, RefusesQueriesThatMakeNoSense) {
  Rig rig;
  append(rig, one, 1, 3);
  for (const Query& query :
       std::vector<Query>{RangeQuery{start + 1ms, start}, SummaryQuery{start, start + 9ms, 0},
                          SummaryQuery{start, start + 9ms, UINT32_MAX},
                          PictureQuery{start, std::vector{SensorId{2}, SensorId{1}}}}) {
    EXPECT_EQ(rig.ask(query).error().code, ErrorCode::usage);
  }
  EXPECT_TRUE(rig.ask(SummaryQuery{Instant::min(), Instant::max(), 7}));
  EXPECT_TRUE(rig.ask(RangeQuery{Instant::min(), Instant::max(), {}, {{{Instant::max()}}}, 0}));
}

TEST(Store, EraseLeavesNothing) {
  Traffic traffic(1, DatasetKind::live);
  Rig rig;
  rig.configure(traffic.config);
  traffic.grow(100);
  traffic.feed(rig);
  rig.stop();
  ASSERT_TRUE(History::erase(rig.disk, "group"));
  rig.disk.lose_power();
  EXPECT_TRUE(rig.disk.files().empty());
}

}  // namespace
}  // namespace freezeframe::storage::store_test
