// Records that are moved as whole runs must be the very records that went in.
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "gateway/spool/spooled_runs.h"
#include "support/memory_disk.h"

namespace freezeframe::gateway {
namespace {

// Sensors of two layouts, whose clocks wobble, with gaps, steps and effects. Tickets are the order.
class WholeRuns : public testing::TestWithParam<unsigned> {
 protected:
  static constexpr std::uint32_t sensors = 20;
  using Kept = std::tuple<Key, SensorTime, Instant, std::uint32_t, Bytes, std::vector<Token>>;
  using ByTicket = std::map<std::uint64_t, Kept>;

  WholeRuns() {
    layouts.intern({Field{}});
    layouts.intern({Field{}, Field{}, Field{}});
    table.clear(1);
    std::array<RunEnd, sensors> ends;
    std::array<std::uint64_t, sensors> seqs{};
    for (std::uint64_t ticket = 1; ticket <= 10'000; ++ticket) {
      const std::uint32_t sensor = random() % sensors;
      const std::uint64_t seq = seqs[sensor] += random() % 100 == 0 ? 2 : 1;
      const SensorTime time{1ms * seq + Duration(sensor % 3 == 0 ? random() % 3 : 0)};
      const Instant stamp = instant_of(time) + Duration(sensor % 5 == 0 ? seq / 7 : 0);
      const Bytes values(layouts.values_size(sensor % 2), static_cast<std::uint8_t>(random()));
      const std::vector causes(random() % 200 == 0 ? 1 + random() % 2 : 0, Token::of_read(stamp));
      table.add_to(ends[sensor], {{SensorId{sensor}, 1, seq}, time, 0, values, causes, ticket},
                   sensor % 5 == 0 ? flag::corrected : 0, {stamp}, sensor % 2, {});
    }
  }

  // It also checks that each sensor's records are still in order.
  static auto collector(ByTicket& all) {
    return [&all, last = std::map<SensorId, std::uint64_t>()](const Offer& offer, Instant stamp,
                                                              std::uint32_t) mutable {
      EXPECT_LT(std::exchange(last[offer.key.sensor], offer.ticket), offer.ticket);
      const Kept kept{offer.key,
                      offer.time,
                      stamp,
                      offer.flags,
                      {offer.values.begin(), offer.values.end()},
                      {offer.causes.begin(), offer.causes.end()}};
      EXPECT_TRUE(all.emplace(offer.ticket, kept).second);
    };
  }

  static ByTicket contents(const RunTable& records) {
    ByTicket all;
    records.for_each(collector(all));
    return all;
  }

  std::mt19937 random{GetParam()};
  Layouts layouts;
  RunTable table{layouts};
};

TEST_P(WholeRuns, TheirKeysAreListedExactly) {
  std::multiset<Key> expected;
  Instant least = end_of_time;
  table.for_each([&](const Offer& offer, Instant stamp, std::uint32_t) {
    expected.insert(offer.key);
    least = std::min(least, stamp);
  });
  KeyRuns runs;
  EXPECT_EQ(table.list_keys(runs), least);
  std::multiset<Key> listed;
  for (const KeyRun& run : runs) {
    for (Key key = run.first; key <= run.last(); ++key.seq) listed.insert(key);
  }
  EXPECT_EQ(listed, expected);
  EXPECT_LT(runs.size(), table.size() / 4);
}

TEST_P(WholeRuns, ComeBackFromTheSpoolUnchanged) {
  const ByTicket before = contents(table);
  SheetWriter sheets;
  std::vector<bool> named;
  Records scratch;
  Bytes bytes;
  encode_entry({}, table, encode_runs(table, sheets), named, scratch, bytes);
  MemoryDisk disk;
  const std::shared_ptr<File> file = disk.create("entry").value();
  ASSERT_TRUE(file->write(0, bytes));
  std::uint64_t offset = 0;
  const StoredEntry entry = read_stored_entry(*file, offset).value();

  RunTable in_this_run(layouts);
  ASSERT_TRUE(add_runs(entry.stored, in_this_run, layouts));
  EXPECT_TRUE(contents(in_this_run) == before);
  RunTable in_the_next(layouts);
  entry.decode().value().add_to(in_the_next, layouts, true, {});
  EXPECT_TRUE(contents(in_the_next) == before);
}

TEST_P(WholeRuns, AreTakenUpToTheirFirstEffect) {
  RunTable draft(layouts);
  std::array<Link, sensors> links;
  std::map<Key, Instant> ends;
  std::size_t shown = 0;
  const auto left = draft.take_runs(table, 1, [&](const RunTable::Stretch& stretch) -> Link* {
    if (stretch.count == 0 || random() % 5 == 0) return nullptr;
    Key last = stretch.first.key;
    last.seq += stretch.count - 1;
    ends[last] = stretch.last_stamp;
    shown += stretch.count;
    return &links[raw(last.sensor)];
  });
  EXPECT_TRUE(draft.causes().empty());
  EXPECT_EQ(draft.size(), shown);
  EXPECT_GT(shown, table.size() / 3);
  ByTicket all = contents(draft);
  for (const auto& [ticket, kept] : all) {
    const auto end = ends.find(std::get<Key>(kept));
    if (end != ends.end() && end->second == std::get<Instant>(kept)) ends.erase(end);
  }
  EXPECT_TRUE(ends.empty());
  table.for_each(left, collector(all));
  EXPECT_TRUE(all == contents(table));
}

INSTANTIATE_TEST_SUITE_P(Seeds, WholeRuns, testing::Range(1U, 6U));

}  // namespace
}  // namespace freezeframe::gateway
