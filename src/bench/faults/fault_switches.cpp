#include "bench/faults/fault_switches.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/check.h"
#include "runtime/descriptor.h"

namespace freezeframe::bench {
namespace {

struct Header {
  FaultSwitches::Needs needs;
  TrueClock::Offset true_time;
};

// The file holds the Header and then each process's Switches, on pages of their own.
constexpr std::size_t page_size = 4096;
constexpr std::size_t stride = (sizeof(Switches) + page_size - 1) / page_size * page_size;

std::size_t offset_of(ProcessIndex process) { return page_size + process * stride; }

}  // namespace

Result<FaultSwitches> FaultSwitches::create(const std::filesystem::path& file,
                                            ProcessIndex processes, Needs needs) {
  const Descriptor descriptor(::open(file.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!descriptor || ::ftruncate(descriptor.get(), static_cast<off_t>(offset_of(processes))) != 0) {
    return fail_errno("create", file.string());
  }
  FaultSwitches board = TRY(map(descriptor.get(), file));
  new (board.memory_.get()) Header{needs};
  for (ProcessIndex process = 0; process < processes; ++process) {
    auto* switches = new (board.memory_.get() + offset_of(process)) Switches{};
    ::sem_init(&switches->power_fails, /*pshared=*/1, 0);
  }
  return board;
}

Result<FaultSwitches> FaultSwitches::open(const std::filesystem::path& file) {
  const Descriptor descriptor(::open(file.c_str(), O_RDWR | O_CLOEXEC));
  if (!descriptor) return fail_errno("open", file.string());
  return map(descriptor.get(), file);
}

Result<FaultSwitches> FaultSwitches::map(int descriptor, const std::filesystem::path& file) {
  FaultSwitches board;
  board.size_ = static_cast<std::size_t>(::lseek(descriptor, 0, SEEK_END));
  void* memory = ::mmap(nullptr, board.size_, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (memory == MAP_FAILED) return fail_errno("map", file.string());
  board.memory_ = {static_cast<std::byte*>(memory),
                   [size = board.size_](std::byte* start) { ::munmap(start, size); }};
  return board;
}

const FaultSwitches::Needs& FaultSwitches::needs() const {
  return reinterpret_cast<const Header*>(memory_.get())->needs;
}

TrueClock FaultSwitches::true_clock() const {
  return TrueClock({memory_, &reinterpret_cast<Header*>(memory_.get())->true_time});
}

Switches& FaultSwitches::operator[](ProcessIndex process) const {
  CHECK(offset_of(process + 1) <= size_, "the run has no such process");
  return *reinterpret_cast<Switches*>(memory_.get() + offset_of(process));
}

}  // namespace freezeframe::bench
