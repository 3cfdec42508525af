// Preloaded into processes, this adds one shared number of nanoseconds to their wall clock. It is
// in the file that $SHIFTED_CLOCK names. So they all see a correction at the same moment, as those
// of one machine do, whereas libfaketime lets each find out in its own time.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

using Shift = std::atomic<std::int64_t>;

const Shift* map_shift() {
  const char* path = std::getenv("SHIFTED_CLOCK");
  const int file = path == nullptr ? -1 : ::open(path, O_RDONLY | O_CLOEXEC);
  void* memory = ::mmap(nullptr, sizeof(Shift), PROT_READ, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) std::abort();
  ::close(file);
  return static_cast<const Shift*>(memory);
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto next =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  static const Shift* const shift = map_shift();
  constexpr std::int64_t second = 1'000'000'000;

  const int result = next(clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) {
    const std::int64_t shifted = time->tv_sec * second + time->tv_nsec + shift->load();
    *time = {shifted / second, shifted % second};
  }
  return result;
}
