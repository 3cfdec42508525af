#include "bench/switchboard.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/check.h"
#include "runtime/descriptor.h"

namespace freezeframe::bench {
namespace {

struct Header {
  Switchboard::Needs needs;
  TrueClock::Offset true_time;
};

// The file holds the Header and then each process's Switches, on pages of their own.
constexpr std::size_t page_size = 4096;
constexpr std::size_t stride = (sizeof(Switches) + page_size - 1) / page_size * page_size;

std::size_t offset_of(ProcessIndex process) { return page_size + process * stride; }

}  // namespace

Result<Switchboard> Switchboard::create(const std::filesystem::path& file, ProcessIndex processes,
                                        Needs needs) {
  const Descriptor descriptor(::open(file.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!descriptor || ::ftruncate(descriptor.get(), static_cast<off_t>(offset_of(processes))) != 0) {
    return fail_errno("create", file.string());
  }
  Switchboard board = TRY(map(descriptor.get(), file));
  new (board.memory_.get()) Header{needs};
  for (ProcessIndex process = 0; process < processes; ++process) {
    auto* switches = new (board.memory_.get() + offset_of(process)) Switches{};
    ::sem_init(&switches->power_fails, /*pshared=*/1, 0);
  }
  return board;
}

Result<Switchboard> Switchboard::open(const std::filesystem::path& file) {
  const Descriptor descriptor(::open(file.c_str(), O_RDWR | O_CLOEXEC));
  if (!descriptor) return fail_errno("open", file.string());
  return map(descriptor.get(), file);
}

Result<Switchboard> Switchboard::map(int descriptor, const std::filesystem::path& file) {
  Switchboard board;
  board.size_ = static_cast<std::size_t>(::lseek(descriptor, 0, SEEK_END));
  void* memory = ::mmap(nullptr, board.size_, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (memory == MAP_FAILED) return fail_errno("map", file.string());
  board.memory_ = {static_cast<std::byte*>(memory),
                   [size = board.size_](std::byte* start) { ::munmap(start, size); }};
  return board;
}

const Switchboard::Needs& Switchboard::needs() const {
  return reinterpret_cast<const Header*>(memory_.get())->needs;
}

TrueClock Switchboard::true_clock() const {
  return TrueClock({memory_, &reinterpret_cast<Header*>(memory_.get())->true_time});
}

Switches& Switchboard::operator[](ProcessIndex process) const {
  CHECK(offset_of(process + 1) <= size_, "the run has no such process");
  return *reinterpret_cast<Switches*>(memory_.get() + offset_of(process));
}

}  // namespace freezeframe::bench
