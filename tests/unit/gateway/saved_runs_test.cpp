// A listener that takes saved records in runs.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class SavedInRuns : public testing::Test {
 protected:
  void note(const SavedRuns& saved) {
    auto ticket = saved.tickets.begin();
    for (const SavedRun& run : saved.runs) {
      ++runs;
      for (Key key = run.first; key.seq < run.first.seq + run.count * run.seq_step;
           key.seq += run.seq_step) {
        ASSERT_TRUE(in_runs.emplace(*ticket++, key).second);
      }
    }
    EXPECT_EQ(ticket, saved.tickets.end());
  }

  void send(Reading reading) {
    sent[gateway.send(reading)] = {reading.sensor, reading.session, reading.seq};
  }

  void expect_one_verdict_each() {
    rig.run_for(50ms);
    for (const auto& [ticket, key] : sent) {
      ASSERT_NE(in_runs.contains(ticket), gateway.answers.contains(ticket)) << ticket;
      EXPECT_TRUE(!in_runs.contains(ticket) || in_runs.at(ticket) == key) << ticket;
    }
    const GatewayStatus status = gateway.core().status();
    EXPECT_EQ(status.pending, 0U);
    EXPECT_EQ(status.saved, rig.stored().size());
  }

  Rig rig{{.lateness = 20ms}};
  SensorId counted = rig.add_sensor(0);
  SensorId automatic = rig.add_sensor(0);
  SensorId relay = rig.add_sensor(0);
  Station& gateway =
      rig.add_gateway({counted, automatic, relay},
                      {.slot = "north", .on_saved = [this](const auto& saved) { note(saved); }});
  std::map<std::uint64_t, Key> sent;  // By ticket.
  std::map<std::uint64_t, Key> in_runs;
  std::size_t runs = 0;
};

TEST_F(SavedInRuns, AreAllThatWereSavedAsOffered) {
  std::uint64_t seq = 0;
  rig.run_rounds(50, [&](std::uint64_t round) {
    for (int each = 10; each > 0; --each) {
      const Instant time = rig.now() - each * 100us;
      send({counted, ++seq, time});
      send(
          {.sensor = automatic, .seq = automatic_seq_min + seq * 1024, .time = time, .session = 0});
      if (each == 5 && round % 2 == 0) send({relay, round / 2});
    }
  });
  expect_one_verdict_each();
  EXPECT_EQ(in_runs.size(), 2 * seq);
  EXPECT_LT(runs, seq / 4);
  EXPECT_EQ(gateway.count(Verdict::saved), 25U);
}

TEST_F(SavedInRuns, AreNoneThatWereLiftedRepeatedOrRejected) {
  const Reading cause{relay, 1, rig.now()};
  const Reading effect{
      .sensor = counted, .seq = 1, .time = rig.now() - 1ms, .causes = {rig.token(cause)}};
  for (const Reading& reading : {cause, effect, cause, Reading{automatic, 1, rig.now() - 1s}}) {
    send(reading);
    rig.run_for(5ms);
  }
  expect_one_verdict_each();
  EXPECT_EQ(in_runs.size(), 1U);
  EXPECT_EQ(gateway.by_key.at({counted, 1, 1}).front().second.instant, *cause.time);
}

}  // namespace
}  // namespace freezeframe::gateway
