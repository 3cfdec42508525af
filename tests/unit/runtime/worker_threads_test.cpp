#include "runtime/worker_threads.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace freezeframe::runtime
