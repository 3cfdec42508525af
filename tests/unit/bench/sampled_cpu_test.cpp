#include "bench/load/sampled_cpu.h"

#include <gtest/gtest.h>

#include "bench/report/cpu_time.h"

namespace freezeframe::bench {
namespace {

using namespace std::chrono_literals;

// Gives the CPU time that it took, which is at least `time`.
Duration use_cpu(Duration time) {
  const Duration began = cpu_time_of(CLOCK_THREAD_CPUTIME_ID);
  Duration used{};
  while (used < time) used = cpu_time_of(CLOCK_THREAD_CPUTIME_ID) - began;
  return used;
}

TEST(SampledCpu, EstimatesItsStretchesWithoutWhatTheyLeaveOut) {
  SampledCpu cpu;
  Duration used{};
  for (int turn = 0; turn < 4000; ++turn) {
    SampledCpu::Stretch stretch(cpu);
    used += use_cpu(20us);
    stretch.leave_out([] { use_cpu(100us); });
    used += use_cpu(20us);
  }
  EXPECT_GT(cpu.total(), used * 2 / 3);
  EXPECT_LT(cpu.total(), used * 5 / 2);
}

}  // namespace
}  // namespace freezeframe::bench
