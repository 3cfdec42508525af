#include "bench/load/sampled_cpu.h"

#include <algorithm>

#include "bench/report/cpu_time.h"

namespace freezeframe::bench {

SampledCpu::SampledCpu() {
  constexpr int tries = 32;
  for (int tried = 0; tried < tries; ++tried) {
    start();
    clock_cost_ = std::min(clock_cost_, cpu_time_of(CLOCK_THREAD_CPUTIME_ID) - started_);
  }
}

void SampledCpu::start() { started_ = cpu_time_of(CLOCK_THREAD_CPUTIME_ID); }

void SampledCpu::stop() {
  const Duration used = cpu_time_of(CLOCK_THREAD_CPUTIME_ID) - started_ - clock_cost_;
  total_ = total_.load() + one_in * std::max(used, Duration{});
}

}  // namespace freezeframe::bench
