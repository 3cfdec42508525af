// What the checker adds to its checkers: digests, second reads and refusals.
#include "bench/check/checker.h"

#include <gtest/gtest.h>

#include "history/digest.h"

namespace freezeframe::bench::checker_test {
namespace {

constexpr Instant origin{1'800'000'000s};
constexpr Number record_count = 30;

class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    const Layout layout = layout_of(channels_of(fleet_[0].kind()));
    Bytes values(size_of(layout));
    for (SensorIndex sensor = 0; sensor < fleet_.size(); ++sensor) {
      VerdictRuns runs;
      for (Number number = 0; number < record_count; ++number) {
        const Elapsed taken = fleet_[sensor].taken(number);
        fleet_[sensor].values(number, values.data());
        stored_.push_back({ids_.key(sensor, number),
                           {origin + taken},
                           ids_.sensor_time(taken),
                           0,
                           &layout,
                           values});
        runs.add_saved(sensor, number, {});
      }
      checker_.on_verdicts(fleet_[sensor].gateway(), runs);
    }
  }

  // By the store's own function, which the checker's must agree with.
  std::shared_ptr<Answer> digest_at(Elapsed time) const {
    const DigestSum sum = storage::digest_of(stored_, beginning_of_time, origin + time);
    const HashSum wide{sum.records, HashSum::Wide{sum.high} << 64 | sum.low};
    return std::make_shared<Answer>(Answer{.through = time, .digest = wide.digest()});
  }

  const Fleet fleet_{parse_scenario(R"(
    sensors = [{count = 2, timing = "poisson", blob = 5}]
    readers = [{kind = "digest"}]
  )",
                                    "test")
                         .value()};
  const FleetIds ids_{{SensorId{1}, SensorId{0}}, origin};
  Records stored_;
  Checker checker_{fleet_, ids_};
};

TEST_F(CheckerTest, PassesTrueDigests) {
  for (Elapsed time = 0ms; time < 20ms; time += 250us) checker_.submit(digest_at(time));
  const CheckerReport report = checker_.finish();
  EXPECT_EQ(report.checked[raw(ReadPurpose::measured)], 80);
  EXPECT_EQ(report.wrong_answers, 0);
}

TEST_F(CheckerTest, CatchesADigestOverAChangedValueOrADroppedRecord) {
  stored_.values[0] ^= 1;
  checker_.submit(digest_at(20ms));
  stored_.values[0] ^= 1;
  stored_.stamp[0] = end_of_time;
  checker_.submit(digest_at(20ms));
  EXPECT_EQ(checker_.finish().wrong_answers, 2);
}

TEST_F(CheckerTest, CatchesAFlawInAPictureThatFollowsARightOne) {
  const auto both =
      std::make_shared<const std::vector<SensorIndex>>(std::vector<SensorIndex>{0, 1});
  const Elapsed at = std::min(fleet_[0].taken(record_count - 2), fleet_[1].taken(record_count - 2));
  const auto latest = [&](SensorIndex sensor) {
    return sensor * record_count + fleet_[sensor].count_before(at + 1ns) - 1;
  };
  const auto submit = [&](const std::vector<std::uint32_t>& rows, std::uint8_t damage = 0) {
    const auto records = std::make_shared<Records>();
    records->append(stored_, rows);
    records->values.back() ^= damage;
    checker_.submit(std::make_shared<Answer>(
        Answer{.sensors = both, .through = at, .received = at + 3ms, .records = records}));
  };
  const std::vector right{latest(1), latest(0)};
  for (const auto& wrong : {std::vector{latest(1), latest(0) - 1}, std::vector{latest(1)},
                            std::vector{latest(1), latest(1)}}) {
    submit(right);
    submit(wrong);
  }
  submit(right);
  submit(right, 1);
  submit(right);
  const CheckerReport report = checker_.finish();
  EXPECT_EQ(report.checked[raw(ReadPurpose::measured)], 9);
  EXPECT_EQ(report.wrong_answers, 4);
}

TEST_F(CheckerTest, CatchesASecondReadThatDiffers) {
  checker_.submit(digest_at(20ms), digest_at(10ms));
  EXPECT_EQ(checker_.finish().wrong_answers, 1);
}

TEST_F(CheckerTest, CatchesDataThatExpiresTooSoonOrIsLost) {
  checker_.on_refusal({.through = 5s}, 8s, {ErrorCode::expired, ""});
  checker_.on_refusal({.through = 5s}, 6s, {ErrorCode::unstable, ""});
  checker_.on_refusal({.through = 5s}, 6s, {ErrorCode::expired, ""});
  checker_.on_refusal({.through = 5s}, 6s, {ErrorCode::lost, ""});
  EXPECT_EQ(checker_.finish().findings.lost_saved, 2);
}

}  // namespace
}  // namespace freezeframe::bench::checker_test
