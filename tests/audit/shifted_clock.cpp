// Preloaded into processes, this adds one shared number of nanoseconds to their wall clock. It is
// in the file that $SHIFTED_CLOCK names. So they all see a correction at the same moment, as those
// of one machine do, whereas libfaketime lets each find out in its own time.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <cstring>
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

timespec shifted(timespec time) {
  static const Shift* const shift = map_shift();
  constexpr std::int64_t second = 1'000'000'000;
  const std::int64_t nanos = time.tv_sec * second + time.tv_nsec + shift->load();
  return {nanos / second, nanos % second};
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto next =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(::dlsym(RTLD_NEXT, "clock_gettime"));

  const int result = next(clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) *time = shifted(*time);
  return result;
}

// The kernel stamps packets by the same clock. Left alone, each would seem as old as the shift.
extern "C" ssize_t recvmsg(int socket, msghdr* message, int flags) {
  static const auto next =
      reinterpret_cast<ssize_t (*)(int, msghdr*, int)>(::dlsym(RTLD_NEXT, "recvmsg"));

  const ssize_t result = next(socket, message, flags);
  if (result < 0) return result;
  for (cmsghdr* note = CMSG_FIRSTHDR(message); note != nullptr; note = CMSG_NXTHDR(message, note)) {
    if (note->cmsg_level != SOL_SOCKET || note->cmsg_type != SCM_TIMESTAMPNS) continue;
    timespec stamp{};
    std::memcpy(&stamp, CMSG_DATA(note), sizeof stamp);
    stamp = shifted(stamp);
    std::memcpy(CMSG_DATA(note), &stamp, sizeof stamp);
  }
  return result;
}
