#include "runtime/worker_threads.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <future>
#include <thread>

#include "runtime/clock.h"

namespace freezeframe::runtime {
namespace {

TEST(WorkerThreads, SharedWorkIsAllDoneOnceByTheTimeItReturns) {
  Mailbox mailbox;
  WorkerThreads workers(mailbox, false);
  for (std::size_t round = 0; round < 2000; ++round) {
    std::vector<int> calls(round % 20);
    workers.share(calls.size(), [&](std::size_t number) { ++calls[number]; });
    ASSERT_EQ(calls, std::vector<int>(calls.size(), 1));
  }
}

TEST(WorkerThreads, AGatewaysSpoolHasItsPriority) {
  if (!LivePriority().held()) GTEST_SKIP() << "real-time priority is not granted here";
  Mailbox mailbox;
  for (const bool of_gateway : {false, true}) {
    WorkerThreads workers(mailbox, false, of_gateway);
    for (const Lane lane : {Lane::archive, Lane::lookup}) {
      const auto policy = std::make_shared<std::promise<int>>();
      std::future<int> found = policy->get_future();
      workers.run(
          lane, [policy] { policy->set_value(sched_getscheduler(0) & ~SCHED_RESET_ON_FORK); }, {});
      EXPECT_EQ(found.get() == SCHED_RR, of_gateway);
    }
  }
}

// They share a core, on which upkeep gets a tenth of what an ordinary thread does.
TEST(WorkerThreads, ALiveThreadLearnsThatItLeavesItsWorkersNoTime) {
  if (getpriority(PRIO_PROCESS, 0) > 0 || sched_getscheduler(0) != SCHED_OTHER)
    GTEST_SKIP() << "this process has given way already, so its workers cannot give enough more";
  Mailbox mailbox;
  WorkerThreads workers(mailbox, false);
  EXPECT_EQ(workers.rest_due(steady_now()), 0ns);
  cpu_set_t core{};
  CPU_SET(sched_getcpu(), &core);
  std::atomic<bool> starved = false;
  const Uptime deadline = steady_now() + 60s;
  const auto upkeep = [&] {
    sched_setaffinity(0, sizeof core, &core);
    yield_to_live_path(9);  // For a margin.
    while (!starved && steady_now() < deadline) continue;
  };
  workers.run(Lane::upkeep, upkeep, {});
  std::thread([&] {
    sched_setaffinity(0, sizeof core, &core);
    while (!starved && steady_now() < deadline) starved = workers.rest_due(steady_now()) > 0ns;
  }).join();
  EXPECT_TRUE(starved);
  workers.stop();
  for (int minutes = 1; minutes < 10; ++minutes) workers.rest_due(steady_now() + minutes * 1min);
  EXPECT_EQ(workers.rest_due(steady_now()), 0ns);
}

}  // namespace
}  // namespace freezeframe::runtime
