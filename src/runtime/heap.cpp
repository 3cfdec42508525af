#include "runtime/heap.h"

#include <malloc.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>
#include <utility>

#include "runtime/scheduling.h"
#include "runtime/timing.h"

namespace freezeframe::runtime {
namespace {

constexpr int megabyte = 1 << 20;
constexpr int top_pad = 64 * megabyte;

// Less than this, or than a quarter of what is in use, will soon be wanted again. Rewriting a
// block takes about 12 MB, too briefly for any look to see.
constexpr std::size_t idle_bytes_min = 16 << 20;
constexpr int idle_looks = 3;

// Without what files back.
std::size_t resident_bytes() {
  std::size_t size = 0;
  std::size_t resident = 0;
  std::size_t shared = 0;
  std::ifstream("/proc/self/statm") >> size >> resident >> shared;
  return (resident - shared) * static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
}

// NOLINTBEGIN(concurrency-mt-unsafe): glibc locks each heap that these read or change.
bool give_back_if_idle(IdleMemory& idle, std::size_t& last_resident) {
  const std::size_t resident = resident_bytes();
  // A look locks each heap while it walks every free piece, and one that grows fast is not idle.
  const bool grows = resident > std::exchange(last_resident, resident) + idle_bytes_min;
  if (resident < idle_bytes_min || grows) return false;
  const LivePriority priority;  // A live thread may wait for a heap that this one has locked.
  const struct mallinfo2 heaps = mallinfo2();
  if (!idle.is_worth_giving_back(resident, heaps.uordblks + heaps.hblkhd)) return false;
  // Trimming passes over the end of each thread's heap. Only a `free` there gives that back, and
  // only what is past the pad.
  mallopt(M_TOP_PAD, 0);
  malloc_trim(0);
  return true;
}

void* tend_heaps(void* /*unused*/) {
  pthread_setname_np(pthread_self(), "heaps");
  // Replicas that stalled together should not all pause together.
  std::this_thread::sleep_for(timing::review_heaps_every * (getpid() % 16) / 16);
  std::size_t last_resident = 0;
  for (IdleMemory idle;;) {
    const bool given_back = give_back_if_idle(idle, last_resident);
    std::this_thread::sleep_for(timing::review_heaps_every);
    if (given_back) mallopt(M_TOP_PAD, top_pad);
  }
}

}  // namespace

// Each change to the address space locks it. A live thread that needs more memory would then wait
// for a background one, which may not run again for tens of milliseconds. So heaps grow in large
// steps, which cost nothing until they are used, and shrink only now and then.
void manage_heaps() {
  mallopt(M_TOP_PAD, top_pad);
  mallopt(M_MMAP_THRESHOLD, 8 * megabyte);
  sigset_t all;
  sigset_t former;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &former);  // Signals are for the other threads.
  if (pthread_t thread{}; pthread_create(&thread, nullptr, tend_heaps, nullptr) == 0)
    pthread_detach(thread);
  pthread_sigmask(SIG_SETMASK, &former, nullptr);
}
// NOLINTEND(concurrency-mt-unsafe)

bool IdleMemory::is_worth_giving_back(std::size_t resident, std::size_t in_use) {
  const auto unused = static_cast<std::ptrdiff_t>(resident - in_use);
  unavoidable_ = std::exchange(given_back_, false) ? unused : std::min(unavoidable_, unused);
  const auto idle = static_cast<std::size_t>(unused - unavoidable_);
  looks_ = idle >= std::max(idle_bytes_min, in_use / 4) ? looks_ + 1 : 0;
  given_back_ = looks_ >= idle_looks;
  return given_back_;
}

}  // namespace freezeframe::runtime
