#include "formats/parallel.h"

#include <sched.h>

#include <atomic>
#include <future>

namespace freezeframe::formats {

void for_each_in_parallel(std::size_t count, const std::function<void(std::size_t)>& job) {
  constexpr int threads_max = 8;
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t i = next++; i < count; i = next++) job(i);
  };
  std::vector<std::future<void>> others;
  while (others.size() + 1 <
         std::min<std::size_t>(count, std::min(CPU_COUNT(&cores), threads_max))) {
    try {
      others.push_back(std::async(std::launch::async, work));
    } catch (const std::system_error&) {
      break;  // At the limit on tasks, fewer share the work.
    }
  }
  work();
  for (auto& other : others) other.get();
}

}  // namespace freezeframe::formats
