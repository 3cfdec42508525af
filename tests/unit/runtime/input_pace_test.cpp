#include "runtime/input_pace.h"

#include <gtest/gtest.h>

#include "wire/message.h"

namespace freezeframe::runtime {
namespace {

constexpr Uptime start{1h};
constexpr Uptime end = start + 100ms;

// Reads come every half millisecond until `end`, from so many readers in turn.
InputPace after_reads(int readers, bool alone) {
  InputPace pace;
  for (int nth = 1; nth <= 200; ++nth) {
    pace.on_message(client_peer(nth % readers), {GroupId{}, ReadMessage(Read{.alone = alone})},
                    start + nth * 500us);
  }
  return pace;
}

TEST(InputPace, OnlyACrowdsMessagesGatherAndForUnderAMillisecond) {
  InputPace crowd = after_reads(50, true);
  const Uptime until = crowd.gather_until();
  EXPECT_GT(until, end);
  EXPECT_LT(until, end + 1ms);
  EXPECT_EQ(crowd.gather_until(), long_ago);
  EXPECT_EQ(after_reads(50, false).gather_until(), long_ago);
  EXPECT_EQ(after_reads(1, true).gather_until(), long_ago);
}

TEST(InputPace, NothingGathersWhileCausesAreAwaited) {
  InputPace crowd = after_reads(50, true);
  crowd.on_message(client_peer(99), {GroupId{}, KeyMessage(AwaitCauses{})}, end);
  EXPECT_EQ(crowd.gather_until(), long_ago);
}

}  // namespace
}  // namespace freezeframe::runtime
