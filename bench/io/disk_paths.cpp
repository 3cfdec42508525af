// Times each way of making a batch durable, with several logs that each take one a millisecond.
//
//   disk-paths FOLDER LOGS
#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "runtime/clock.h"
#include "runtime/descriptor.h"
#include "runtime/scheduling.h"

namespace freezeframe {
namespace {

constexpr std::size_t batch_size = 10'500;
constexpr std::size_t block_size = 4096;
constexpr int batches = 1500;
constexpr std::size_t file_size = 16 << 20;

enum class Space { appended, reserved, zeroed };

struct Way {
  const char* name;
  Space space;
  int flags;
};

alignas(block_size) std::array<char, file_size> bytes;

Descriptor prepare(const std::string& path, const Way& way) {
  Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | way.flags, 0600));
  CHECK(file && ::unlink(path.c_str()) == 0, "cannot make a log");
  if (way.space != Space::appended) {
    CHECK(::posix_fallocate(file.get(), 0, file_size) == 0, "cannot reserve a log");
  }
  if (way.space == Space::zeroed) {
    CHECK(::pwrite(file.get(), bytes.data(), file_size, 0) == file_size, "cannot fill a log");
  }
  ::fsync(file.get());
  return file;
}

// Batches that arrive during a sync share the next one, as in a node.
void fill(const Descriptor& file, const Way& way, Uptime start, std::span<Duration> lags) {
  const runtime::LivePriority priority;
  const std::size_t unit = (way.flags & O_DIRECT) != 0 ? block_size : 1;
  for (int done = 0; done < batches;) {
    std::this_thread::sleep_until(start + done * 1ms);
    const int arrived = std::min(batches, static_cast<int>((steady_now() - start) / 1ms) + 1);
    const std::size_t from = done * batch_size / unit * unit;
    const std::size_t to = (arrived * batch_size + unit - 1) / unit * unit;
    CHECK(::pwrite(file.get(), bytes.data(), to - from, off_t(from)) > 0, "cannot write");
    ::fdatasync(file.get());
    for (; done < arrived; ++done) lags[done] = steady_now() - (start + done * 1ms);
  }
}

void measure(const std::string& folder, std::size_t logs, const Way& way) {
  std::vector<Descriptor> files(logs);
  for (Descriptor& file : files) file = prepare(folder + "/disk-paths", way);
  std::vector<Duration> lags(logs * batches);
  const Uptime start = steady_now() + 20ms;
  const std::clock_t cpu = std::clock();
  {
    std::vector<std::jthread> threads;
    for (std::size_t i = 0; i < logs; ++i) {
      threads.emplace_back(
          [&, i] { fill(files[i], way, start, std::span(lags).subspan(i * batches)); });
    }
  }
  std::ranges::sort(lags);
  const auto percentile = [&](std::size_t rank) { return lags[lags.size() * rank / 100] / 1.0ms; };
  fmt::print("{:20} p50 {:6.2f} ms  p99 {:6.2f} ms  {:4} us of CPU a batch\n", way.name,
             percentile(50), percentile(99), (std::clock() - cpu) / lags.size());
}

}  // namespace
}  // namespace freezeframe

int main(int argc, char** argv) {
  using namespace freezeframe;
  CHECK(argc == 3, "usage: disk-paths FOLDER LOGS");
  bytes.fill(7);
  for (const Way& way :
       {Way{"buffered, appended", Space::appended, 0},
        Way{"buffered, reserved", Space::reserved, 0}, Way{"buffered, zeroed", Space::zeroed, 0},
        Way{"direct, reserved", Space::reserved, O_DIRECT},
        Way{"direct, zeroed", Space::zeroed, O_DIRECT}}) {
    measure(argv[1], std::stoul(argv[2]), way);
  }
}
