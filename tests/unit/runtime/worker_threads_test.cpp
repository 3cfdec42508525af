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

}  // namespace
}  // namespace freezeframe::runtime
