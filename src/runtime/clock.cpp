#include "runtime/clock.h"

#include <ctime>
#include <fstream>

#include "base/bytes.h"

namespace freezeframe {
namespace {

// Files of /proc have no size, so they are read to their end.
std::string text_of(const char* path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// The two clocks differ only by the time spent suspended. A pause between the readings adds to
// that, so the least of a few counts.
std::uint64_t seconds_suspended() {
  Duration least = Duration::max();
  for (int reading = 0; reading < 3; ++reading) {
    const Duration awake = read_clock(CLOCK_MONOTONIC);
    least = std::min(least, read_clock(CLOCK_BOOTTIME) - awake);
  }
  return std::chrono::round<std::chrono::seconds>(least).count();
}

}  // namespace

BootId this_boot() {
  static const std::string boot = text_of("/proc/sys/kernel/random/boot_id");
  // A container may have a monotonic clock of its own.
  static const std::string name = boot + text_of("/proc/self/timens_offsets");
  if (boot.empty()) return {};
  return BootId{checksum(Bytes(name.begin(), name.end()), seconds_suspended()) | 1U};
}

}  // namespace freezeframe
