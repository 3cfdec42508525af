// Batches of whole rounds, with one flaw now and then that must keep a picture off the quick way.
#include "history/reading/latest.h"

#include "unit/history/traffic.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage::in_step_test {
namespace {

constexpr Instant start = Traffic::start;

class Rounds {
 public:
  explicit Rounds(std::uint64_t seed) : random_(seed) {}

  Batch next_batch() {
    BatchContent content;
    const bool backwards = one_in(15);
    const auto rounds = 1 + static_cast<int>(random_() % 4);
    for (int round = 0; round < rounds; ++round) {
      add_round(seal_ + 1ms * (backwards ? rounds - round : round + 1), content.saved);
    }
    all_.append(content.saved, 0, content.saved.size());
    seal_ += 1ms * rounds;
    return encode_batch(StreamId{1}, ++batches_, seal_, content);
  }

  Instant recent_instant() { return seal_ - 250us * static_cast<int>(random_() % 24); }

  Bytes picture(Instant at) const {
    Latest latest;
    latest.offer(all_, at);
    return encoded(latest.rows());
  }

  const Records& all() const { return all_; }

 private:
  bool one_in(std::uint64_t count) { return random_() % count == 0; }

  void add_round(Instant tick, Records& records) {
    static const Layout layout{field_of(ChannelType::boolean)};
    if (one_in(60)) sensors_.push_back(sensors_.back() + 1);
    std::vector<std::uint32_t> sensors = sensors_;
    if (one_in(20)) sensors.pop_back();
    if (one_in(20)) std::swap(sensors[0], sensors[1]);
    if (one_in(20)) sensors[1] = sensors[0];
    const bool ragged = one_in(10);
    for (const std::uint32_t sensor : sensors) {
      const Instant stamp = tick - 300us * static_cast<int>(ragged ? random_() % 3 : 0);
      const Bytes values{static_cast<std::uint8_t>(random_())};
      // As from a gateway, a sensor's later stamp has the later key.
      const auto seq = static_cast<std::uint64_t>((stamp - start).count()) + ++seq_;
      records.push_back({{SensorId{sensor}, 0, seq}, {stamp}, {}, 0, &layout, values});
    }
  }

  std::mt19937_64 random_;
  std::vector<std::uint32_t> sensors_{3, 4, 9};
  Instant seal_ = start;
  std::uint64_t batches_ = 0;
  std::uint64_t seq_ = 0;
  Records all_;
};

void expect_right_tail(Rig& rig, const Records& all) {
  constexpr SensorId sensor{4};
  std::uint64_t last = 0;
  for (std::size_t row = 0; row < all.size(); ++row) {
    if (all.sensor[row] == sensor) last = std::max(last, all.seq[row]);
  }
  const auto tails =
      rig.await<std::vector<SensorTail>>([&](auto done) { rig->tails({sensor}, done); });
  EXPECT_EQ(tails->empty() ? 0 : tails->front().last_key->seq, last);
}

TEST(InStep, GivesTheSameBytesAsLookingAtEveryRecord) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Rig rig({}, HistoryShape{
                    .segment_bytes = 64 << 10, .checkpoint_bytes = 4 << 10, .reserve_bytes = 0});
    Rounds rounds(seed);
    for (int step = 0; step < 40; ++step) {
      const Batch batch = rounds.next_batch();
      ASSERT_TRUE(rig->append(batch));
      rig.run();
      for (int read = 0; read < 6; ++read) {
        const Instant at = rounds.recent_instant();
        const QueryAnswer answer = rig.ask(PictureQuery{at}).value();
        ASSERT_TRUE(std::ranges::equal(std::get<PictureAnswer>(answer.body).records.span(),
                                       rounds.picture(at)))
            << "seed " << seed << ", batch " << batch.number;
      }
      if (step % 5 != 0) continue;
      rig->deliver(batch.stream, batch.number);
      rig->settle(batch.seal);
      rig.run();
      expect_right_tail(rig, rounds.all());
    }
  }
}

// Automatic keys come in any order, and share session 0 with counted ones.
TEST(InStep, SkipsNoRecordThatBeginsACount) {
  static const Layout layout{field_of(ChannelType::boolean)};
  const std::vector<Key> keys{{SensorId{4}, 0, automatic_seq_min},
                              {SensorId{4}, 0, automatic_seq_min + 1},
                              {SensorId{4}, 2, 1},
                              {SensorId{4}, 2, 2},
                              {SensorId{4}, 3, 1},
                              {SensorId{4}, 3, 2}};
  for (const std::size_t per_batch : {1, 2}) {
    Rig rig;
    const Bytes values{0};
    BatchContent content;
    for (std::size_t nth = 1; nth <= keys.size(); ++nth) {
      const Instant stamp = start + 1ms * nth;
      content.saved.push_back({keys[nth - 1], {stamp}, {}, 0, &layout, values});
      if (nth % per_batch != 0) continue;
      ASSERT_TRUE(rig->append(
          encode_batch(StreamId{1}, nth / per_batch, stamp, std::exchange(content, {}))));
    }
    rig.run();
    rig->deliver(StreamId{1}, keys.size() / per_batch);
    const SensorTail tail =
        rig.await<std::vector<SensorTail>>([&](auto done) { rig->tails({SensorId{4}}, done); })
            .value()
            .at(0);
    ASSERT_EQ(tail.counts.kept.size(), 2U);
    EXPECT_EQ(tail.counts.find(keys[0])->first, start + 1ms) << per_batch;
    EXPECT_EQ(tail.counts.find(keys[2])->first, start + 3ms) << per_batch;
  }
}

TEST(InStep, SkipsNoKeyOfSessionZeroThatTheNextDoesNotStandFor) {
  static const Layout layout{field_of(ChannelType::boolean)};
  constexpr std::uint64_t automatic = automatic_seq_min;
  for (const std::size_t per_batch : {1, 2, 4}) {
    Rig rig;
    const std::vector<std::uint64_t> seqs{automatic + 9, automatic + 1, 11, automatic + 2};
    const Bytes values{0};
    BatchContent content;
    for (std::size_t nth = 1; nth <= seqs.size(); ++nth) {
      const Instant stamp = start + 1ms * nth;
      content.saved.push_back({{SensorId{4}, 0, seqs[nth - 1]}, {stamp}, {}, 0, &layout, values});
      if (nth % per_batch != 0) continue;
      ASSERT_TRUE(rig->append(
          encode_batch(StreamId{1}, nth / per_batch, stamp, std::exchange(content, {}))));
    }
    rig.run();
    rig->deliver(StreamId{1}, seqs.size() / per_batch);
    const SensorTail tail =
        rig.await<std::vector<SensorTail>>([&](auto done) { rig->tails({SensorId{4}}, done); })
            .value()
            .at(0);
    EXPECT_EQ(tail.last_key->seq, automatic + 9) << per_batch;
    EXPECT_NE(tail.counts.find({SensorId{4}, 0, 11}), nullptr) << per_batch;
  }
}

}  // namespace
}  // namespace freezeframe::storage::in_step_test
