#include "shared_blocks.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

#include "base/check.h"
#include "base/vectorised.h"
#include "history/blocks/block.h"

namespace freezeframe::storage_bench {
namespace {

using namespace storage;

std::pair<int, int> connected_sockets() {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const any = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int near = socket(AF_INET, SOCK_STREAM, 0);
  CHECK(bind(listener, any, size) == 0 && listen(listener, 1) == 0 &&
            getsockname(listener, any, &size) == 0 && connect(near, any, size) == 0,
        "loopback refuses a connection");
  const int far = accept(listener, nullptr, nullptr);
  close(listener);
  return {near, far};
}

constexpr std::uint64_t odd = 0x9E3779B97F4A7C15;

std::uint64_t multiplier(std::uint64_t sensor, std::uint64_t session, std::uint64_t logical,
                         std::uint64_t flags, std::uint64_t seq, std::uint64_t stamp,
                         std::uint64_t time) {
  const std::uint64_t sum =
      ((((sensor | session << 32) * odd + (logical | flags << 32)) * odd + seq) * odd + stamp) *
          odd +
      time;
  return (sum ^ sum >> 32) * odd | 1;
}

constexpr std::uint64_t weight_of_word(std::size_t nth) { return (2 * nth + 1) * odd; }

VECTORISED std::uint64_t of_sheet(const Sheet& sheet) {
  const std::size_t words = size_of(sheet.layout()) / 4;
  std::uint64_t sum = 0;
  sheet.for_each([&](const Streak& streak, std::size_t) {
    for (std::size_t row = 0; row < streak.count; ++row) {
      std::uint64_t values = 1;
      for (std::size_t i = 0; i < words; ++i)
        values += load<std::uint32_t>(streak.values + 4 * (row * words + i)) * weight_of_word(i);
      sum += values * multiplier(raw(streak.sensor), streak.session, streak.logical, streak.flags,
                                 streak.seqs[row], streak.stamps[row], streak.times[row]);
    }
  });
  return sum;
}

VECTORISED std::uint64_t of_run(const RunColumns& run, std::vector<std::uint64_t>& values) {
  values.assign(run.count, 1);
  for (std::size_t i = 0; i < run.layout->size(); ++i) {
    const std::uint8_t* __restrict from = run.values.data() + 4 * i * run.count;
    std::uint64_t* __restrict to = values.data();
    for (std::size_t row = 0, count = run.count; row < count; ++row)
      to[row] += load<std::uint32_t>(from + 4 * row) * weight_of_word(i);
  }
  std::uint64_t sum = 0;
  for (std::size_t row = run.first_own(); row < run.count; ++row) {
    sum += values[row] * multiplier(raw(run.sensor), run.sessions[row], run.logicals[row],
                                    run.flags[row], run.seqs[row], run.stamps[row],
                                    run.stamps[row] + run.leads[row]);
  }
  return sum;
}

}  // namespace

void fetch(const Folder& from, std::span<const FileRef> files, const Folder& to) {
  const auto [near, far] = connected_sockets();
  std::jthread sender([&, far = far] {
    Bytes chunk(512 << 10);
    for (const FileRef& ref : files) {
      const auto file = from.disk->open(from.path_of(file_name(ref.name))).value();
      for (std::uint64_t offset = 0; offset < ref.size; offset += chunk.size()) {
        const std::size_t size = file->read(offset, chunk).value();
        CHECK(send(far, chunk.data(), size, 0) == static_cast<ssize_t>(size), "a send fell short");
      }
    }
    close(far);
  });
  Bytes buffer(std::ranges::max(files, {}, &FileRef::size).size);
  for (const FileRef& ref : files) {
    const ByteSpan bytes = ByteSpan(buffer).first(ref.size);
    CHECK(recv(near, buffer.data(), ref.size, MSG_WAITALL) == std::ssize(bytes) &&
              TreeFile::check(ref, bytes) && TreeFile::save_copy(to, ref, bytes),
          "a file was not fetched");
  }
  close(near);
}

std::uint64_t fingerprint_of(const BatchView& batch) {
  std::uint64_t sum = 0;
  for (const Sheet& sheet : batch.sheets()) sum += of_sheet(sheet);
  return sum;
}

std::uint64_t fingerprint_of(TreeFile& block) {
  std::uint64_t sum = 0;
  std::vector<std::uint64_t> values;
  const auto add = [&](const RunColumns& run) -> Result<> {
    sum += of_run(run, values);
    return {};
  };
  CHECK(Block(block).scan_runs(block.contents().from, block.contents().to, {}, add),
        "a block cannot be read");
  return sum;
}

}  // namespace freezeframe::storage_bench
