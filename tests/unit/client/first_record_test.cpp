#include "client/first_record.h"

#include <gtest/gtest.h>

#include "base/fail.h"
#include "base/host.h"

namespace freezeframe::reads {
namespace {

using Found = FirstRecordSearch::Found;

constexpr Instant start{400'000h};
constexpr Instant stable = start + 60s;

// A record every 100 ms. The horizon steps by a second after so many reads.
struct Expiring {
  Result<Found> first_in(Instant from, Instant to) {
    if (++reads % reads_per_step == 0) horizon += 1s;
    const auto keeps = [&](const EventHold& hold) {
      return hold.from <= from && (to <= hold.to || horizon <= hold.to);
    };
    if (from < horizon && std::ranges::none_of(holds, keeps))
      return fail(ErrorCode::expired, "it is past the retention");
    const Instant next = start + ((from - start) / 100ms + 1) * 100ms;
    if (next > to) return Found();
    return *given.insert(next).first;
  }

  Result<Found> search() {
    return FirstRecordSearch(
               std::bind_front(&Expiring::first_in, this), [this] { return holds; }, stable)
        .run(std::nullopt);
  }

  int reads_per_step = 0;
  std::vector<EventHold> holds;
  int reads = 0;
  Instant horizon = start + 1s;
  std::set<Instant> given;
};

TEST(FirstRecord, IsFoundThoughTheHorizonMovesDuringEverySearch) {
  for (int pace = 5; pace < 100; ++pace) {
    Expiring store{pace};
    const Result<Found> first = store.search();
    ASSERT_TRUE(first && *first) << pace;
    EXPECT_TRUE(store.given.contains(**first)) << pace;
    EXPECT_LE(**first, store.horizon + 100ms) << pace;
  }
}

TEST(FirstRecord, IsInAHoldWhereverTheHorizonHasGot) {
  for (const Duration end : {2s, 5s, 8s, 100s}) {
    for (int pace = 5; pace < 100; ++pace) {
      Expiring store{pace, {{.from = start + 1s, .to = start + end}}};
      const Result<Found> first = store.search();
      ASSERT_TRUE(first) << pace;
      EXPECT_EQ(*first, start + 1100ms) << pace;
    }
  }
}

}  // namespace
}  // namespace freezeframe::reads
