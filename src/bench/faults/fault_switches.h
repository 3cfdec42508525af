// Switches in shared memory, with which a run turns faults on and off inside its own processes.
#pragma once

#include <semaphore.h>

#include <atomic>
#include <filesystem>

#include "bench/load/scenario.h"
#include "bench/load/true_clock.h"
#include "bench/report/trace.h"

namespace freezeframe::bench {

// Nodes first, by id; then gateways; then their standbys; then collectors.
using ProcessIndex = std::uint32_t;

enum class Party : std::uint8_t { replica, gateway, other };
constexpr std::size_t party_count = 3;

// Those of one process. They count or add up, so that faults may overlap.
struct Switches {
  std::atomic<std::int64_t> clock_offset_ns;
  std::atomic<std::int64_t> sync_delay_ns;
  std::atomic<std::int64_t> link_delay_ns;
  std::atomic<int> narrowings;
  std::atomic<double> link_width;  // Of the latest of those.
  std::array<std::atomic<int>, party_count> deaf_to;
  std::array<std::atomic<int>, party_count> mute_to;
  std::atomic<int> disk_full;
  std::atomic<bool> writing;                   // Set by a gateway that is not standing by.
  std::atomic<std::uint64_t> unreported;       // Of its `News::old`. This outlives a kill.
  std::atomic<std::int64_t> simulator_cpu_ns;  // As in `Usage`. This outlives a kill too.
  std::atomic<std::uint64_t> messages;         // Sent to other processes, and received from them.
  sem_t power_fails;
  std::atomic<std::optional<int>> cpu;
  Trace trace;
};

class FaultSwitches {
 public:
  // Which hooks the processes need. The rest are left out, and cost nothing.
  struct Needs {
    bool disk = false;
    bool power = false;
    bool clock = false;
    bool rewrite = false;
    bool narrow = false;
  };

  static Result<FaultSwitches> create(const std::filesystem::path& file, ProcessIndex processes,
                                      Needs needs);
  static Result<FaultSwitches> open(const std::filesystem::path& file);

  const Needs& needs() const;
  TrueClock true_clock() const;
  Switches& operator[](ProcessIndex process) const;

 private:
  static Result<FaultSwitches> map(int descriptor, const std::filesystem::path& file);

  std::shared_ptr<std::byte> memory_;
  std::size_t size_ = 0;
};

}  // namespace freezeframe::bench
