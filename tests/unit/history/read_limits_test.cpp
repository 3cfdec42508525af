// Which moves a replica tells of, pictures in pages, and signs that a slow query gets on.
#include <gmock/gmock.h>

#include "unit/history/traffic.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage::read_limits_test {
namespace {

using testing::ElementsAre;

constexpr Instant start = Traffic::start;
constexpr StreamId one{1};
constexpr StreamId two{2};

MovedSensor move_in(std::int64_t number) { return {SensorId{}, GroupId{1}, start + 1ms * number}; }

Batch batch_of(StreamId stream, std::int64_t number, bool moves = false) {
  static const Layout layout{field_of(ChannelType::boolean)};
  const Bytes values{1};
  const Instant seal = start + 1ms * number;
  BatchContent content;
  const Key key{static_cast<SensorId>(stream), 0, static_cast<std::uint64_t>(number)};
  content.saved.push_back({key, {seal}, {}, 0, &layout, values});
  if (moves) content.notes.push_back({SensorId{}, SensorNote::Move{GroupId{1}, seal}});
  return encode_batch(stream, number, seal, content);
}

TEST(Moves, OneThatIsDiscardedIsForgottenThoughTheBaseRoseMeanwhile) {
  Rig rig;
  rig.configure(Config());
  for (std::int64_t number = 1; number <= 2000; ++number) {
    ASSERT_TRUE(rig->append(batch_of(one, number, number == 5 || number == 2000)));
  }
  rig.run();
  rig->deliver(one, 1999);
  rig->settle(start + 1999ms, start + 1999ms);
  rig.run(5s);
  ASSERT_GT(rig->base(), start + 5ms);
  const auto moves = [&] { return rig->moves(beginning_of_time, end_of_time); };
  EXPECT_THAT(moves(), ElementsAre(move_in(5), move_in(2000)));
  rig.restart();
  EXPECT_THAT(moves(), ElementsAre(move_in(5), move_in(2000)));

  rig->discard_after(one, {1999, start + 1999ms});
  EXPECT_THAT(moves(), ElementsAre(move_in(5)));
  rig.run();
  rig.restart();
  EXPECT_THAT(moves(), ElementsAre(move_in(5)));
}

TEST(Progress, StandsStillWhileAnyQueryThatHasStartedDoes) {
  Rig rig;
  rig.configure(Config());
  for (std::int64_t number = 1; number <= 2000; ++number) {
    ASSERT_TRUE(rig->append(batch_of(two, number)));
  }
  rig.run();
  rig->deliver(two, 2000);
  rig->settle(start + 2s, start + 2s);
  rig.run(5s);
  for (int i = 0; i < 3; ++i) rig->query(SummaryQuery{start, start + 1s}, [](const auto&) {});
  const std::uint64_t first = rig->progress();
  EXPECT_EQ(rig->progress(), first);
  ASSERT_TRUE(rig.workers.step(Lane::scan) &&
              rig.workers.step(Lane::scan));  // One job, and its end.
  EXPECT_EQ(rig->progress(), first);
  ASSERT_TRUE(rig.workers.step(Lane::scan));
  EXPECT_NE(rig->progress(), first);
}

// Forty sensors of half a mebibyte, with a gap after each.
class LargePicture : public testing::Test {
 protected:
  LargePicture() {
    static const Layout layout{{ChannelType::blob, 512 << 10}};
    for (std::uint32_t number = 1; number <= 40; ++number) {
      const Bytes values(layout[0].size, number);
      BatchContent content;
      content.saved.push_back(
          {{SensorId{2 * number}}, {start + 1ms * number}, {}, 0, &layout, values});
      EXPECT_TRUE(rig->append(encode_batch(one, number, start + 1ms * number, content)));
    }
    rig.run();
    rig->deliver(one, 40);
    rig->settle(end, end);
    rig.run(1s);
  }

  Bytes in_pages(PictureQuery query) {
    Records all;
    query.takes_pages = true;
    do {
      const auto part = std::get<PictureAnswer>(rig.ask(query).value().body);
      EXPECT_LE(part.records.size(), picture_page_bytes + (1 << 20));
      Records page;
      EXPECT_TRUE(decode_records(part.records.span(), page));
      all.append(page, 0, page.size());
      query.after = part.next;
    } while (query.after);
    return encoded(all);
  }

  static constexpr Instant end = start + 40ms;
  Rig rig{{}, HistoryShape()};
};

TEST_F(LargePicture, HasTheSameRowsInPages) {
  std::vector<SensorId> most;
  for (std::uint32_t id = 7; id < 100; ++id) most.push_back(SensorId{id});
  const std::vector<PictureQuery> queries{
      {.at = end},
      {.at = start + 35ms},
      {.at = start + 3ms},
      {.at = end, .sensors = most},
      {.at = end, .omissions = {{SensorId{10}, SensorId{40}, end}}}};
  for (const PictureQuery& query : queries) {
    const auto whole = std::get<PictureAnswer>(rig.ask(query).value().body);
    EXPECT_FALSE(whole.next);
    EXPECT_TRUE(std::ranges::equal(in_pages(query), whole.records.span()));
  }
}

TEST_F(LargePicture, IsNotBuiltOnTheMachinesThread) {
  bool answered = false;
  rig->query(PictureQuery{.at = end, .takes_pages = true}, [&](const auto&) { answered = true; });
  EXPECT_FALSE(answered);
  rig.run();
  EXPECT_TRUE(answered);
}

TEST(LargeRecords, ThatAreLateAreNotPicturedOnTheMachinesThread) {
  static const Layout layout{{ChannelType::blob, 512 << 10}};
  Rig rig({}, HistoryShape());
  const Bytes values(layout[0].size);
  for (std::uint32_t number = 1; number <= 20; ++number) {
    BatchContent content;
    content.rejected.push_back({{SensorId{number}}, {start}, {}, 0, &layout, values});
    content.reasons.push_back(Verdict::late);
    ASSERT_TRUE(rig->append(encode_batch(one, number, start + 1ms * number, content)));
  }
  ASSERT_TRUE(rig->append(encode_batch(one, 21, start + 1s, {})));
  rig.run();
  rig->deliver(one, 21);
  rig->settle(start + 1s, start + 1s);
  rig.run(1s);
  const PictureQuery query{.at = start, .revision = start + 20ms, .takes_pages = true};
  ASSERT_TRUE(std::get<PictureAnswer>(rig.ask(query).value().body).next);  // They are now cached.
  bool answered = false;
  rig->query(query, [&](const auto&) { answered = true; });
  EXPECT_FALSE(answered);
  rig.run();
  EXPECT_TRUE(answered);
}

TEST(LargeRecords, TakeLittleMoreRoomInBlocksThanTheyHave) {
  constexpr std::uint32_t count = 6 * 40;
  static const Layout layout{{ChannelType::blob, 512 << 10}};
  Rig rig({}, HistoryShape());
  rig.configure(Config());
  std::mt19937_64 random(1);
  Bytes values(layout[0].size);
  for (std::uint32_t number = 1; number <= count; ++number) {
    for (std::size_t at = 0; at < values.size(); at += 8) store(&values[at], random());
    const Instant seal = start + 1ms * number;
    BatchContent content;
    content.saved.push_back({{SensorId{number % 40}, 0, number}, {seal}, {}, 0, &layout, values});
    ASSERT_TRUE(rig->append(encode_batch(one, number, seal, content)));
  }
  rig.run();
  rig->deliver(one, count);
  rig->settle(end_of_time, end_of_time);
  rig.run(5s);
  ASSERT_EQ(rig->base(), end_of_time);
  EXPECT_LT(rig->usage().stored_bytes, 3 * count * values.size());
}

}  // namespace
}  // namespace freezeframe::storage::read_limits_test
