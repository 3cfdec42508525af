// What a hold keeps has not expired, however long its look-up has waited. But a rejection may have
// expired although its time is kept.
#include <gtest/gtest.h>

#include "history/base.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// The entry of a record that is this far ahead expires before its time comes.
constexpr Duration too_far_to_keep = storage::hidden_lead_max + 4s;

// Only the standby hears a record, and it is cut off for longer than the retention.
class OnlyTheStandbyHeard : public testing::Test {
 protected:
  std::string_view verdict_under(Duration held_for, Duration writer_deaf_for, bool of_a_device) {
    const Instant start = Rig::Plan().start;
    Rig rig({.retention = 300ms, .holds = {{start, start + held_for}}});
    const SensorId sensor = rig.add_sensor(0);
    GatewayOptions pair{.slot = "north", .standby = true};
    if (of_a_device) pair.session_of = [](auto&&...) { return 1U; };
    Station& writer = rig.add_gateway({sensor}, pair);
    Station& standby = rig.add_gateway({sensor}, pair);
    writer.write({sensor, 1, rig.now()});
    standby.seat.deaf = standby.seat.mute = true;
    rig.run_for(100ms);
    const std::uint64_t ticket = standby.send({sensor, 2, rig.now()});
    rig.run_for(writer_deaf_for);
    rig.run_rounds(3000, [&](std::uint64_t round) { writer.send({sensor, 2 + round, rig.now()}); });
    writer.kill();
    rig.run_for(1s);
    standby.seat.deaf = standby.seat.mute = false;
    rig.run_for(1s);
    EXPECT_TRUE(rig.verdict_in_group({sensor, 1, 2}));
    return name_of(standby.answer(ticket).verdict);
  }
};

TEST_F(OnlyTheStandbyHeard, ARecordUnderAHoldIsLogged) {
  EXPECT_EQ(verdict_under(500ms, 1ms, false), "late");
}

TEST_F(OnlyTheStandbyHeard, ARecordUnderAHoldThatGoesOnIsLogged) {
  EXPECT_EQ(verdict_under(1h, 1ms, false), "late");
}

TEST_F(OnlyTheStandbyHeard, TheLastFrameOfAHoldIsLogged) {
  EXPECT_EQ(verdict_under(500ms, 600ms, true), "late");
}

// Its first group has no later key within the hold, but has one that has expired.
TEST(UnderAHold, ARecordIsLoggedThoughItsSensorWasAwayForIt) {
  const Instant start = Rig::Plan().start;
  Rig rig({.groups = 2, .retention = 300ms, .holds = {{start, start + 500ms}}});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  const auto send = [&](std::uint64_t round) { gateway.send({sensor, 2 * round, rig.now()}); };
  rig.move_sensor(sensor, 1);
  rig.run_rounds(200, send);
  const Reading missed{sensor, 401, rig.now()};
  rig.run_rounds(500, send);
  rig.move_sensor(sensor, 0);
  rig.run_rounds(3000, send);
  EXPECT_EQ(name_of(gateway.write(missed).verdict), "late");
}

// The parameter says whether its sensor has a second session.
class UnderAHoldThatGoesOn : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Mixed, UnderAHoldThatGoesOn, testing::Bool());
class UnderAHoldThatHasEnded : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Mixed, UnderAHoldThatHasEnded, testing::Bool());

TEST_P(UnderAHoldThatHasEnded, AnOvertakenUntimedRecordIsLoggedButAnExpiredOneIsUnknown) {
  const Hold hold{Rig::Plan().start + 500ms, Rig::Plan().start + 800ms};
  Rig rig({.retention = 300ms, .holds = {hold}});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  std::vector<std::uint64_t> skipped;
  rig.run_rounds(3000, [&](std::uint64_t seq) {
    const bool held = rig.now() > hold.from + 5ms && rig.now() < hold.to - 5ms;
    if (held && seq % 20 < 2) return skipped.push_back(seq);
    gateway.send({sensor, seq});
    if (GetParam()) gateway.send({.sensor = sensor, .seq = seq, .session = 2});
  });
  gateway.kill();
  Station& next = rig.add_gateway({sensor});
  ASSERT_GT(skipped.size(), 20U);
  for (const std::uint64_t seq : skipped)
    EXPECT_EQ(name_of(next.write({sensor, seq}).verdict), "out_of_order") << seq;
  std::map<std::uint64_t, std::uint64_t> retries;
  for (std::uint64_t seq = 1; seq < skipped.back() + 100; ++seq) {
    if (!std::ranges::binary_search(skipped, seq)) retries[seq] = next.send({sensor, seq});
  }
  std::size_t unknown = 0;
  for (const auto& [seq, ticket] : retries) {
    const Verdict verdict = next.answer(ticket).verdict;
    EXPECT_TRUE(verdict == Verdict::saved || verdict == Verdict::unknown) << seq;
    unknown += verdict == Verdict::unknown && seq > skipped.back() ? 1 : 0;
  }
  EXPECT_GT(unknown, 0U);
}

TEST_P(UnderAHoldThatGoesOn, AnOvertakenUntimedRecordIsLoggedButAnExpiredOneIsUnknown) {
  const Instant start = Rig::Plan().start;
  Rig rig({.retention = 300ms, .holds = {{start + 500ms, start + 1h}}});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  std::uint64_t skipped = 0;
  rig.run_rounds(3000, [&](std::uint64_t seq) {
    if (skipped == 0 && rig.now() > start + 510ms) return void(skipped = seq);
    gateway.send({sensor, seq});
    if (GetParam()) gateway.send({.sensor = sensor, .seq = seq, .session = 2});
  });
  gateway.kill();
  Station& next = rig.add_gateway({sensor});
  EXPECT_EQ(name_of(next.write({sensor, skipped}).verdict), "out_of_order");
  EXPECT_EQ(name_of(next.write({sensor, skipped - 100}).verdict), "unknown");
}

TEST(ExpiredRejections, AreUnknownWhenTheirTimesComeAndShutOutNoOtherTime) {
  Rig rig({.retention = 300ms});
  const SensorId sensor = rig.add_sensor(0);
  const SensorId other = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor, other});
  const Instant due = rig.now() + too_far_to_keep;
  std::vector<Reading> early{{sensor, 1000, due + 24h}};
  for (std::uint64_t nth = 0; nth < 30; ++nth)
    early.push_back({sensor, 2 * nth + 2, due + 1us * static_cast<int>(nth)});
  for (const Reading& each : early) ASSERT_EQ(gateway.write(each).verdict, Verdict::future);
  rig.run_rounds(3000, [&](std::uint64_t seq) { gateway.send({other, seq, rig.now()}); });
  EXPECT_EQ(name_of(gateway.write({sensor, 3, rig.now()}).verdict), "saved");
  rig.run_for(due - rig.now());
  for (const Reading& each : early)
    EXPECT_EQ(name_of(gateway.write(each).verdict), "unknown") << each.seq;
  EXPECT_EQ(name_of(gateway.write({sensor, 5, rig.now()}).verdict), "saved");
}

TEST(ExpiredRejections, IncludeNoFutureOneWhoseOwnTimeIsStillKept) {
  Rig rig({.retention = 300ms});
  const SensorId sensor = rig.add_sensor(0);
  const SensorId other = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor, other});
  const Reading early{sensor, 1, rig.now() + 2s};
  ASSERT_EQ(gateway.write(early).verdict, Verdict::future);
  std::uint64_t seq = 0;
  const auto go_on = [&](std::uint64_t) { gateway.send({other, ++seq, rig.now()}); };
  rig.run_rounds(2100, go_on);
  EXPECT_EQ(rig.verdict_in_group({sensor, 1, 1}), Verdict::future);
  EXPECT_EQ(name_of(gateway.write(early).verdict), "future");
  rig.run_rounds(1000, go_on);
  EXPECT_FALSE(rig.verdict_in_group({sensor, 1, 1}));
  EXPECT_EQ(name_of(gateway.write(early).verdict), "unknown");
}

TEST(ExpiredRejections, OfTwoSessionsShutOutNeithersLaterKeys) {
  Rig rig({.retention = 300ms});
  const SensorId sensor = rig.add_sensor(0);
  const SensorId other = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor, other});
  const Instant due = rig.now() + too_far_to_keep;
  for (int nth = 0; nth < 60; ++nth) {
    const Reading early{
        .sensor = sensor, .seq = 2U * nth, .time = due + 1ms * nth, .session = 1U + nth % 2};
    ASSERT_EQ(gateway.write(early).verdict, Verdict::future);
  }
  rig.run_rounds(3000, [&](std::uint64_t seq) { gateway.send({other, seq, rig.now()}); });
  rig.run_for(due - rig.now());
  for (std::uint64_t seq = 200; rig.now() < due + 60ms; ++seq)
    ASSERT_EQ(name_of(gateway.write({sensor, seq, rig.now()}).verdict), "saved") << seq;
}

class SessionsUnderARetention : public testing::Test {
 protected:
  void pass(int milliseconds) {
    rig.run_rounds(milliseconds, [&](std::uint64_t seq) { gateway.send({other, seq, rig.now()}); });
  }
  std::string_view write(std::uint32_t session, std::uint64_t seq,
                         std::optional<Instant> time = {}) {
    const Reading reading{.sensor = sensor, .seq = seq, .time = time, .session = session};
    return name_of(gateway.write(reading).verdict);
  }

  // A session every 5 ms, for longer than the retention.
  std::uint32_t first_kept_of_hundreds(bool interleaved) {
    for (std::uint32_t session = 2; session < 400; ++session) {
      EXPECT_EQ(write(session, 2), "saved");
      pass(5);
      if (interleaved && session > 2) {
        EXPECT_EQ(write(session - 1, 3), "saved");
      }
    }
    std::uint32_t first_kept = 2;
    while (first_kept < 400 && !rig.verdict_in_group({sensor, first_kept, 2})) ++first_kept;
    return first_kept;
  }

  void expect_each_session_to_expire_in_turn(bool interleaved, std::uint32_t in_doubt) {
    const std::uint32_t first_kept = first_kept_of_hundreds(interleaved);
    ASSERT_GT(first_kept, 100U);
    ASSERT_LT(first_kept, 350U);
    EXPECT_EQ(write(first_kept + in_doubt, 1), "out_of_order");
    EXPECT_EQ(write(first_kept - 1, 2), "unknown");
  }

  Rig rig{{.retention = 1s}};
  SensorId sensor = rig.add_sensor(0);
  SensorId other = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor, other});
};

TEST_F(SessionsUnderARetention, OneThatIsForgottenButHasNotExpiredHasItsUntimedRecordLogged) {
  write(1, 1);
  pass(3000);
  for (std::uint32_t session = 2; session < 25; ++session) write(session, 2);
  pass(700);
  EXPECT_EQ(write(3, 1), "out_of_order");
  EXPECT_EQ(write(1, 1), "unknown");
}

TEST_F(SessionsUnderARetention, HundredsExpireEachInItsTurn) {
  expect_each_session_to_expire_in_turn(false, 1);
}

TEST_F(SessionsUnderARetention, HundredsThatOverlapExpireNearlySo) {
  expect_each_session_to_expire_in_turn(true, 16);
}

TEST_F(SessionsUnderARetention, UpTo48ThatOverlapExpireEachInItsTurn) {
  for (std::uint32_t session = 2; session < 50; ++session) {
    ASSERT_EQ(write(session, 2), "saved");
    pass(20);
    if (session > 2) {
      ASSERT_EQ(write(session - 1, 3), "saved");
    }
  }
  while (rig.verdict_in_group({sensor, 12, 2})) pass(20);
  std::uint32_t first_kept = 2;
  while (!rig.verdict_in_group({sensor, first_kept, 2})) ++first_kept;
  ASSERT_GT(first_kept, 10U);
  ASSERT_LT(first_kept, 33U);  // So it is forgotten.
  EXPECT_EQ(write(first_kept - 1, 2), "unknown");
  EXPECT_EQ(write(first_kept, 1), "out_of_order");
}

// Past that limit a key near the horizon may be refused, and is then in no log. None gets a second
// verdict.
TEST_F(SessionsUnderARetention, HundredsThatOverlapAreRefusedButNeverJudgedTwice) {
  const std::uint32_t first_kept = first_kept_of_hundreds(true);
  for (std::uint32_t session = first_kept + 1; session < first_kept + 16; ++session) {
    const std::string_view verdict = write(session, 1);
    EXPECT_EQ(verdict, rig.verdict_in_group({sensor, session, 1}) ? "out_of_order" : "unknown");
  }
  for (std::uint32_t session = first_kept - 16; session < first_kept; ++session)
    EXPECT_EQ(write(session, 2), "unknown");
}

TEST_F(SessionsUnderARetention, OneGoesOnBetweenForgottenOnesThatHaveExpired) {
  std::uint64_t seq = 0;
  for (std::uint32_t session = 1; session < 100; ++session) {
    ASSERT_EQ(write(5, ++seq), "saved");
    if (session != 5) write(session, 1);
  }
  pass(3000);
  EXPECT_EQ(write(5, seq + 1), "saved");
  EXPECT_EQ(write(5, seq), "unknown");
  EXPECT_EQ(write(6, 1), "unknown");
}

TEST_F(SessionsUnderARetention, ExpiredRejectionsOfHigherOnesShutOutNoLowerOne) {
  ASSERT_EQ(write(1, 1), "saved");
  const Instant past = rig.now() - 100ms;
  for (std::uint32_t session = 2; session < 80; ++session)
    ASSERT_EQ(write(session, 7, past), "late");
  pass(3000);
  EXPECT_EQ(write(1, 2), "saved");
  for (std::uint32_t session = 2; session < 79; ++session)  // The last stays in pictures.
    EXPECT_EQ(write(session, 7), "unknown") << session;
}

// Its sensor goes back beneath each: to a lower session, or to a key that was overtaken.
TEST_F(SessionsUnderARetention, AFutureKeyGetsNoSecondVerdict) {
  const Instant due = rig.now() + too_far_to_keep;
  std::vector<std::pair<std::uint32_t, std::uint64_t>> keys;
  for (std::uint32_t session = 2; session < 22; ++session) {
    for (std::uint64_t seq = 2; seq < 20; seq += 2) keys.emplace_back(session, seq);
  }
  for (const auto& [session, seq] : keys) ASSERT_EQ(write(session, seq, due), "future");
  pass(500);
  ASSERT_EQ(write(21, 1), "saved");
  ASSERT_EQ(write(1, 1), "saved");
  rig.run_for(storage::hidden_lead_max);
  pass(3600);
  for (const auto& [session, seq] : keys)
    ASSERT_EQ(write(session, seq, due), "unknown") << session << '/' << seq;
}

}  // namespace
}  // namespace freezeframe::gateway
