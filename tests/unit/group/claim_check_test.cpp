#include "group/claim_check.h"

#include <gmock/gmock.h>

#include <random>

namespace freezeframe::protocol {
namespace {

using Sensors = std::vector<SensorId>;
using testing::HasSubstr;

Records records_of(const Sensors& sensors) {
  const Layout layout{field_of(ChannelType::boolean)};
  const Bytes value{1};
  Records records;
  for (const SensorId sensor : sensors) {
    records.push_back({{sensor}, {Instant{Duration{1}}}, {}, 0, &layout, value});
  }
  return records;
}

std::string refusal_of(const BatchContent& content, const Sensors& claims, Scope scope = {}) {
  scope.claims = claims;
  const auto view = BatchView::of(encode_batch(StreamId{1}, 1, {}, content));
  const Result<> checked = view ? check_claims(**view, scope) : fail(view.error());
  return checked ? "" : checked.error().message;
}

TEST(ClaimCheck, TakesSavedRecordsInAnyOrderExactlyIfAllAreClaimed) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    Sensors claims;
    for (std::uint32_t id = 0; id < 12; ++id) {
      if (random() % 8 != 0) claims.push_back(SensorId{id});
    }
    Sensors sensors(1 + random() % 6);
    for (SensorId& sensor : sensors) sensor = static_cast<SensorId>(random() % 13);
    if (round % 100 == 0) sensors.insert(sensors.begin(), 3000, claims.front());
    BatchContent content{.saved = records_of(sensors)};
    if (round % 2 == 1) content.notes = {{claims.back()}};  // It must then be decoded.
    const bool claimed = std::ranges::all_of(
        sensors, [&](SensorId sensor) { return std::ranges::binary_search(claims, sensor); });
    ASSERT_EQ(refusal_of(content, claims).empty(), claimed) << round;
  }
}

TEST(ClaimCheck, RefusesANoteAboutAnothersSensor) {
  EXPECT_THAT(refusal_of({.notes = {{SensorId{7}}}}, {SensorId{6}}),
              HasSubstr("has not claimed sensor 7"));
}

TEST(ClaimCheck, LogsRejectionsOfAnySensorThatCanExist) {
  const auto rejection_of = [](std::uint32_t id) {
    return BatchContent{.rejected = records_of({SensorId{id}}), .reasons = {Verdict::late}};
  };
  EXPECT_EQ(refusal_of(rejection_of(sensors_max - 1), {}), "");
  EXPECT_THAT(refusal_of(rejection_of(sensors_max), {}), HasSubstr("no sensor can have"));
}

TEST(ClaimCheck, LogsOnlyRejectionsThatCanBeShown) {
  const auto refusal_at = [](std::uint32_t id, Verdict reason) {
    return refusal_of({.rejected = records_of({SensorId{id}}), .reasons = {reason}}, {},
                      {.sensors = 3});
  };
  EXPECT_EQ(refusal_at(2, Verdict::late), "");
  EXPECT_THAT(refusal_at(3, Verdict::late), HasSubstr("told of no sensor 3"));
  EXPECT_THAT(refusal_at(2, Verdict::saved), HasSubstr("for reason 0"));
  EXPECT_THAT(refusal_at(2, Verdict{200}), HasSubstr("for reason 200"));
}

TEST(ClaimCheck, TakesAMoveOnlyToAnotherGroupOfTheDataset) {
  const std::vector groups{GroupId{4}, GroupId{5}};
  const auto refusal_at = [&](std::uint32_t group, Instant after = {}) {
    return refusal_of({.notes = {{SensorId{7}, SensorNote::Move{GroupId{group}, after}}}},
                      {SensorId{7}}, {.group = GroupId{4}, .groups = groups});
  };
  EXPECT_EQ(refusal_at(5), "");
  EXPECT_THAT(refusal_at(6), HasSubstr("told of no group 6"));
  EXPECT_THAT(refusal_at(4), HasSubstr("impossible move"));
  EXPECT_THAT(refusal_at(5, Instant::max()), HasSubstr("impossible move"));
}

TEST(ClaimCheck, RefusesAClaimedIdThatNoSensorCanHave) {
  const Sensors sensors{SensorId{sensors_max}};
  EXPECT_THAT(refusal_of({.saved = records_of(sensors)}, sensors), HasSubstr("no sensor can have"));
}

}  // namespace
}  // namespace freezeframe::protocol
