// A reader's scan of stored runs gives what the nodes' own pages of records do.
#include "reader/scan.h"

#include "history/reading/page.h"
#include "unit/history/traffic.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

using reads::Scan;

Records in_order(const Records& records, const std::vector<std::uint32_t>& order) {
  Records ordered;
  ordered.append(records, order);
  return ordered;
}

// Each sensor's records stay in their order.
Records by_sensor(const Records& records) {
  std::vector<std::uint32_t> order(records.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::uint32_t row) { return records.sensor[row]; });
  return in_order(records, order);
}

// Both groups here may have a record at one position, which two real ones never do.
Records with_ties_by_content(const Records& records) {
  std::vector<std::uint32_t> order(records.size());
  std::iota(order.begin(), order.end(), 0);
  const auto content = [&](std::size_t row) {
    return encoded(in_order(records, {std::uint32_t(row)}));
  };
  for (std::size_t row = 1; row < records.size(); ++row) {
    if (position_of(records, row - 1) == position_of(records, row) &&
        content(row) < content(row - 1))
      std::swap(order[row - 1], order[row]);
  }
  return in_order(records, order);
}

// Two groups, each with blocks of both formats and a log. Answers come in any order.
class ScanOfRuns : public testing::TestWithParam<DatasetKind>, public reads::Dispatcher {
 protected:
  struct StoredGroup {
    StoredGroup(std::uint64_t seed, DatasetKind kind) : traffic(seed, kind) {}

    Traffic traffic;
    Rig rig;
  };

  void SetUp() override {
    for (std::uint32_t id = 0; id < 2; ++id) {
      groups.push_back(std::make_unique<StoredGroup>(id + 1, GetParam()));
      auto& [traffic, rig] = *groups.back();
      for (const FeatureLevel level : {FeatureLevel::release_0_8, FeatureLevel::release_0_9}) {
        traffic.config.level = level;
        rig.configure(traffic.config);
        traffic.grow(200);
        if (GetParam() == DatasetKind::archive && level == FeatureLevel::release_0_9)
          traffic.finish();
        traffic.feed(rig);
        rig.run(2s);
      }
      ASSERT_GT(rig->base(), Traffic::start + 200ms);
    }
  }

  void dispatch(std::vector<reads::Asker::Task> tasks) override {
    std::ranges::move(tasks, std::back_inserter(waiting));
    most_waiting = std::max(most_waiting, waiting.size());
  }
  void refresh(std::function<void()> done) override { done(); }
  void offload(std::function<void()> job) override { job(); }

  std::int64_t below(std::uint64_t bound) { return groups[0]->traffic.below(bound); }

  void answer_one() {
    ASSERT_FALSE(waiting.empty()) << "the scan waits for nothing";
    std::swap(waiting[below(waiting.size())], waiting.back());
    auto [question, terms, done, spare] = std::move(waiting.back());
    waiting.pop_back();
    const NodeId node = terms.first_choice.value_or(NodeId{0});
    asked.insert(node);
    if (node == old_node) std::get<RangeQuery>(question.query).run_bytes_max = 0;
    QueryAnswer answer = groups[raw(question.group)]->rig.ask(question.query).value();
    answer.moves.clear();
    const Selection& sensors = std::get<RangeQuery>(question.query).sensors;
    if (group_count > 1) {
      answer.moves.push_back(
          {sensors ? sensors->front() : SensorId{0}, GroupId{1 - raw(question.group)}});
    }
    std::optional<StoredRuns>& runs = std::get<RangeAnswer>(answer.body).runs;
    pages_of_runs += runs ? 1 : 0;
    const auto is_checked = [](const auto& each) { return each.has_checksums || each.size == 0; };
    if (spoils && runs && !runs->bytes.empty() && std::ranges::all_of(runs->sections, is_checked)) {
      Bytes bytes(runs->bytes.span().begin(), runs->bytes.span().end());
      bytes[below(bytes.size())] ^= 1 << below(8);
      runs->bytes = SharedBytes(std::move(bytes));
      ++spoilt;
    }
    done(Answer{.from = node, .content = std::move(answer)});
  }

  RangeQuery any_query() {
    Traffic& traffic = groups[0]->traffic;
    const Instant last = std::min(traffic.frontier(), groups[1]->traffic.frontier());
    const Instant from = below(4) == 0 ? beginning_of_time : Traffic::start + 1us * below(150'000);
    const Instant to = below(2) == 0 ? last : Traffic::start + 150ms + 1us * below(100'000);
    return {.from = from,
            .to = std::min(to, last),
            .sensors = traffic.any_selection(),
            .channels = below(2) == 0 ? traffic.any_picks() : ChannelPlan(),
            .run_bytes_max = std::uint32_t{1} << (5 + below(14))};
  }

  Records expected_of(RangeQuery query) {
    Records all;
    Records page;
    query.run_bytes_max = 0;
    for (std::size_t group = 0; group < group_count; ++group) {
      do {
        const auto answer = std::get<RangeAnswer>(groups[group]->rig.ask(query).value().body);
        EXPECT_TRUE(decode_records(answer.records.span(), page));
        all.append(page, 0, page.size());
        query.after = answer.next;
      } while (query.after);
    }
    return with_ties_by_content(in_order(all, range_order(all)));
  }

  // A table's way to the same rows, as far as it can be taken.
  void check_as_columns(const reads::ScanWindow& window, const Records& expected) {
    if (!decoder.list_runs(window)) return;
    Records rows;
    ASSERT_TRUE(decoder.decode_runs(window, [&](const reads::DecodedRun& run) -> Result<> {
      std::vector<Instant> stamps(run.count);
      std::vector<SensorTime> times(run.count);
      std::vector<std::uint32_t> flags(run.count);
      run.put_stamps(stamps.data());
      run.put_times(stamps.data(), times.data());
      run.put_flags(flags.data());
      for (std::size_t row = 0; row < run.count; ++row) {
        Bytes values;
        for (std::size_t channel = 0; const Field& field : *run.layout)
          std::copy_n(run.values[channel++] + row * field.size, field.size,
                      std::back_inserter(values));
        rows.push_back(
            {{run.columns.sensor}, {stamps[row]}, times[row], flags[row], run.layout, values});
      }
      return {};
    }));
    const std::span<const std::uint32_t> order = decoder.order_by(rows.stamp);
    if (!order.empty()) rows = in_order(rows, {order.begin(), order.end()});
    // A table has no keys.
    std::tie(rows.session, rows.seq, rows.logical) =
        std::tie(expected.session, expected.seq, expected.logical);
    ASSERT_EQ(rows.size(), expected.size());
    ASSERT_TRUE(encoded(rows) == encoded(expected));
    ++windows_as_columns;
  }

  Records scan(const RangeQuery& query, RangeOrder order) {
    reads::Gatherer gatherer(*this);
    gatherer.update([&](reads::Placement& placement) {
      for (std::uint32_t id = 0; id < group_count; ++id)
        placement.add_group(GroupId{id}, {NodeId{0}, NodeId{1}, NodeId{2}});
    });
    const auto scan = Scan::start(gatherer, query, [] { return reads::ReadTerms(); },
                                  {order, std::size_t{8} << below(8)});
    Records all;
    for (reads::ScanWindow window; !HasFailure();) {
      const Scan::Step step = scan->next(window, [] {}).value();
      if (step == Scan::Step::done) break;
      if (step == Scan::Step::waiting) {
        answer_one();
        continue;
      }
      Records own;
      const std::span<const reads::RecordPage> pages = decoder.pages_of(window).value();
      for (const auto& page : pages) own.append(page.records, 0, page.records.size());
      check_as_columns(window, own);
      all.append(own, 0, own.size());
    }
    return with_ties_by_content(all);
  }

  void check_scans(int count) {
    for (; count > 0 && !HasFailure(); --count) {
      const RangeQuery query = any_query();
      const Records expected = expected_of(query);
      const Records by_time = scan(query, RangeOrder::time);
      ASSERT_TRUE(encoded(by_time) == encoded(expected)) << by_time.size() << " records";
      ASSERT_TRUE(encoded(by_sensor(scan(query, RangeOrder::stored))) ==
                  encoded(by_sensor(expected)));
    }
  }

  // How many draws that takes depends on where the blocks end.
  void check_scans_until(const std::function<bool()>& has_seen_enough) {
    for (int left = 2000; left > 0 && !has_seen_enough(); --left) check_scans(1);
  }

  std::vector<std::unique_ptr<StoredGroup>> groups;
  std::size_t group_count = 1;
  std::optional<NodeId> old_node;  // It knows nothing of runs.
  bool spoils = false;
  std::vector<reads::Asker::Task> waiting;
  reads::WindowDecoder decoder;

  std::set<NodeId> asked;
  std::size_t most_waiting = 0;
  int pages_of_runs = 0;
  int windows_as_columns = 0;
  int spoilt = 0;
};

TEST_P(ScanOfRuns, PassesOverLostSpans) {
  for (int round = 0; round < 40; ++round) {
    RangeQuery query = any_query();
    Records expected = expected_of(query);
    for (Instant end = Traffic::start; query.left_out.size() < 3;) {
      const Instant from = end + 1ns + 250us * below(400);
      end = from + 1ns + 250us * below(200);
      query.left_out.push_back({from, end});
    }
    std::vector<std::uint32_t> kept;
    for (std::uint32_t row = 0; row < expected.size(); ++row) {
      const Instant at = expected.stamp[row];
      const auto has_it = [&](const Hold& lost) { return lost.from < at && at <= lost.to; };
      if (std::ranges::none_of(query.left_out, has_it)) kept.push_back(row);
    }
    expected = in_order(expected, kept);
    const Records given = with_ties_by_content(scan(query, RangeOrder::time));
    ASSERT_EQ(given.size(), expected.size());
    ASSERT_TRUE(encoded(given) == encoded(expected));
  }
  EXPECT_GT(pages_of_runs, 0);
}

TEST_P(ScanOfRuns, AsksEveryReplicaAtOnceAndGivesTheRange) {
  check_scans(40);
  check_scans_until(
      [&] { return pages_of_runs > 200 && windows_as_columns > 200 && most_waiting >= 6; });
  EXPECT_GT(pages_of_runs, 200);
  EXPECT_GT(windows_as_columns, 200);
  EXPECT_EQ(asked.size(), 3U);
  EXPECT_GE(most_waiting, 6U);
}

TEST_P(ScanOfRuns, MergesGroupsThatShareTheirSensors) {
  group_count = 2;
  check_scans(20);
}

TEST_P(ScanOfRuns, TakesRecordsFromAnOldReplicaBetweenRuns) {
  old_node = NodeId{1};
  check_scans(10);
  group_count = 2;
  check_scans(10);
  EXPECT_TRUE(asked.contains(*old_node));
}

TEST_P(ScanOfRuns, AsksAgainForRunsThatCameSpoilt) {
  spoils = true;
  check_scans(20);
  check_scans_until([&] { return spoilt > 50; });
  EXPECT_GT(spoilt, 50);
}

INSTANTIATE_TEST_SUITE_P(EachKind, ScanOfRuns,
                         testing::Values(DatasetKind::live, DatasetKind::archive));

bool is_sorted_stably(RadixOrder& radix, const std::vector<std::int64_t>& numbers) {
  std::vector<std::uint32_t> expected(numbers.size());
  std::iota(expected.begin(), expected.end(), 0);
  std::ranges::stable_sort(expected, {}, [&](std::uint32_t row) { return numbers[row]; });
  radix.reset(numbers.size());
  radix.sort_by(numbers);
  return radix.rows() == expected;
}

// With ties, bursts, long silences, and spans of up to all 64 bits.
TEST(RadixOrder, IsAStableSortOfRisingStretches) {
  std::mt19937_64 random(1);
  RadixOrder radix;
  for (int round = 0; round < 300; ++round) {
    const std::uint64_t origin = random();
    const std::uint64_t phase_mask = UINT64_MAX >> random() % 64;
    const std::uint64_t jitter_mask = UINT64_MAX >> (24 + random() % 40) >> 1;
    const std::uint64_t period = random() % 2 * (random() >> (24 + random() % 40));
    std::vector<std::int64_t> numbers;
    for (std::size_t left = 1 + random() % 100; left > 0; --left) {
      std::uint64_t number = origin + round % 2 * (random() & phase_mask);
      for (std::size_t rows = 1 + random() % 300; rows > 0; --rows) {
        number += period + (round % 3 == 0 && random() % 500 == 0 ? phase_mask : 0);
        numbers.push_back(
            static_cast<std::int64_t>(number + (random() & jitter_mask) % (period + 1)));
      }
    }
    ASSERT_TRUE(is_sorted_stably(radix, numbers)) << "in round " << round;
  }
}

TEST(RadixOrder, IsAStableSortOfAnyNumbers) {
  std::mt19937_64 random(1);
  RadixOrder radix;
  for (int round = 0; round < 200; ++round) {
    std::vector<std::int64_t> numbers(random() % (round % 20 == 0 ? 100'000 : 300));
    std::uint64_t mask = random() >> random() % 64;
    mask <<= random() % 40;
    for (std::int64_t& number : numbers) number = static_cast<std::int64_t>(random() & mask);
    ASSERT_TRUE(is_sorted_stably(radix, numbers)) << "in round " << round;
  }
}

}  // namespace
}  // namespace freezeframe::storage
