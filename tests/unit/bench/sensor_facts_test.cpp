// SensorFacts' runs and shortcuts, against a plain list of records.
#include "bench/check/sensor_facts.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>

namespace freezeframe::bench::sensor_facts_test {
namespace {

constexpr Number record_count = 40;

// One sensor's true history, in which record n is taken at n ms, and the facts that are heard of
// it.
class History {
 public:
  explicit History(std::uint64_t seed) : dice_(seed), untold_(record_count) {
    for (Number number = 0; number < record_count; ++number) {
      if (dice_.below(4) != 0) stored_[number] = Lift(dice_.below(3) == 0 ? 100us : 0us, 0);
    }
    std::iota(untold_.begin(), untold_.end(), 0);
    dice_.shuffle(untold_);
  }

  Fit tell_verdicts(std::size_t count) {
    for (bool is_news = false; count > 0 && !untold_.empty(); --count, untold_.pop_back()) {
      const Number number = untold_.back();
      const Fit fit = stored_.contains(number) ? facts_.on_saved(number, stored_[number], is_news)
                                               : facts_.on_not_stored(number, is_news);
      if (fit) return fit;
    }
    return {};
  }

  // Shows a random range, but for the record `omitted`. `covered` says whether that mattered.
  Fit show_range(std::optional<Number> omitted, bool& covered) {
    const Elapsed from = 50us * dice_.below(20 * record_count) - 1ms;
    const Elapsed through = from + 50us * dice_.below(200);
    Number shown_end = 0;
    for (const auto& [number, lift] : stored_) {
      const Elapsed stamp = number * 1ms + lift.span();
      if (stamp <= from || stamp > through) continue;
      covered |= number == omitted;
      if (number == omitted) continue;
      if (const Fit fit = facts_.on_gap({shown_end, number, from, through})) return fit;
      if (const Fit fit = facts_.on_shown(number, lift)) return fit;
      shown_end = number + 1;
    }
    return facts_.on_gap({shown_end, Gap::open_end, from, through});
  }

 private:
  const SensorClass kind_;
  const Cohort cohort_{kind_, nullptr};
  const SimulatedSensor sensor_{cohort_, 0};
  Dice dice_;
  std::map<Number, Lift> stored_;
  std::vector<Number> untold_;
  SensorFacts facts_{sensor_};
};

TEST(SensorFacts, ObjectsExactlyWhenAnAnswerOmittedARecordWhateverTheOrderOfTheFacts) {
  int caught = 0;
  for (std::uint64_t seed = 0; seed < 5000; ++seed) {
    History history(seed);
    bool omitted = false;
    bool objected = false;
    for (std::uint64_t round = 0; round < 8; ++round) {
      const auto omit =
          round == seed % 8 ? std::optional<Number>(seed / 8 % record_count) : std::nullopt;
      objected |= history.show_range(omit, omitted).has_value();
      objected |= history.tell_verdicts(record_count / 8).has_value();
    }
    ASSERT_EQ(objected, omitted) << "seed " << seed;
    caught += objected ? 1 : 0;
  }
  EXPECT_GT(caught, 200);
}

TEST(SensorFacts, RemembersEachLiftOfADriftingClockToTheNanosecond) {
  const SensorClass kind;
  const Cohort cohort{kind, nullptr};
  const SimulatedSensor sensor(cohort, 0);
  SensorFacts facts(sensor);
  const auto lift = [](Number number) {
    const Duration drift = number < 100 ? 0ns : -97ns * number + (number < 300 ? 0us : 40us);
    return Lift(drift - 3ms, number % 71 == 0 ? 1 : 0, flag::corrected);
  };
  bool is_news = false;
  for (Number number = 0; number < 500; ++number) {
    const Number told = number % 50 >= 48 ? number ^ 1 : number;  // Some are overtaken.
    ASSERT_FALSE(facts.on_saved(told, lift(told), is_news));
  }
  for (Number number = 0; number < 500; ++number) {
    ASSERT_FALSE(facts.on_shown(number, lift(number)));
    ASSERT_TRUE(facts.on_shown(number, lift(number).plus(1ns)));
    const Elapsed stamp = number * 1ms + lift(number).span();
    ASSERT_FALSE(facts.on_gap({.first = number, .through = stamp - 1ns}));
    ASSERT_TRUE(facts.on_gap({.first = number, .through = stamp}));
  }
}

}  // namespace
}  // namespace freezeframe::bench::sensor_facts_test
