#include "client/long_jobs.h"

#include <gtest/gtest.h>

namespace freezeframe::reads {
namespace {

TEST(LongJobs, HoldUpNoOtherJobAndAreWaitedFor) {
  LongJobs jobs;
  std::promise<void> other_has_run;
  bool ended = false;
  jobs.run(SIZE_MAX, [&] {
    other_has_run.get_future().wait();
    ended = true;
  });
  jobs.run(SIZE_MAX, [&] { other_has_run.set_value(); });
  jobs.close();
  EXPECT_TRUE(ended);
}

}  // namespace
}  // namespace freezeframe::reads
