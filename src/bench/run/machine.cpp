#include "bench/run/machine.h"

#include <sched.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>

#include "history/shape.h"
#include "runtime/descriptor.h"
#include "runtime/files/data_folder.h"

namespace freezeframe::bench {
namespace {

namespace fs = std::filesystem;

constexpr double bytes_per_node = 100e6;
constexpr double groups_per_core = 3.4;
constexpr double cores_set_aside = 1;  // For the readers and the checker.

double usable_cores() {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  double cores = CPU_COUNT(&allowed);
  double quota = 0;
  double period = 0;
  if (std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period) {
    cores = std::min(cores, quota / period);
  }
  return cores;
}

double usable_memory() {
  double kilobytes = 0;
  std::ifstream info("/proc/meminfo");
  for (std::string word; info >> word && word != "MemAvailable:";) continue;
  info >> kilobytes;
  double limit = 0;
  const bool limited = static_cast<bool>(std::ifstream("/sys/fs/cgroup/memory.max") >> limit);
  return limited ? std::min(limit, kilobytes * 1024) : kilobytes * 1024;
}

// A store deletes whole segments, so it keeps somewhat more than the retention.
double log_bytes(const Scenario& scenario) {
  constexpr double copies = 3;
  constexpr double bytes_beside_values = 4;
  constexpr Duration slack = 2s;
  const Duration kept =
      std::min(scenario.cluster.retention.value_or(scenario.end()), scenario.end());
  double bytes_per_second = 0;
  for (const SensorClass& kind : scenario.sensors) {
    bytes_per_second += kind.count * kind.rate * (1 - kind.loss) *
                        (static_cast<double>(kind.values_size()) + bytes_beside_values);
  }
  const double logs =
      scenario.cluster.rewrite ? 2.0 * HistoryShape().log_bytes * scenario.cluster.groups : 0;
  return copies * (logs + bytes_per_second * std::chrono::duration<double>(kept + slack).count());
}

double room_in(const fs::path& folder, const Scenario& scenario) {
  std::error_code missing;
  const auto free = static_cast<double>(fs::space(folder, missing).available);
  if (missing) return 0;
  if (!is_memory_backed(folder)) return free;
  return std::min(free, usable_memory() - scenario.cluster.nodes() * bytes_per_node / 2);
}

}  // namespace

Scenario largest_even_load() {
  Scenario scenario;
  const double tidewater = scenario.cluster.groups;
  const double bytes_per_group = log_bytes(scenario) / tidewater + 3 * bytes_per_node;
  scenario.scale_to(static_cast<std::uint32_t>(
      std::clamp(std::min((usable_cores() - cores_set_aside) * groups_per_core,
                          usable_memory() / bytes_per_group),
                 1.0, tidewater)));
  return scenario;
}

Result<std::unique_ptr<Scratch>> Scratch::create(const fs::path& parent, const Scenario& scenario) {
  const double needed = log_bytes(scenario);
  std::error_code error;
  fs::path place = parent;
  if (place.empty()) {
    place = room_in("/dev/shm", scenario) > needed ? "/dev/shm" : fs::temp_directory_path(error);
  }
  fs::create_directories(place, error);
  if (error)
    return fail(ErrorCode::failed, "cannot create {}: {}", place.string(), error.message());
  if (const double room = room_in(place, scenario); room < needed) {
    return fail(
        ErrorCode::no_space,
        "the logs of this run need {:.1f} GB, and {} has room for {:.1f} GB; choose another "
        "--dir, or fewer --groups or --seconds",
        needed / 1e9, place.string(), room / 1e9);
  }
  return create_in(place);
}

Result<std::unique_ptr<Scratch>> Scratch::create() {
  std::error_code none;
  return create_in(fs::temp_directory_path(none));
}

void Scratch::keep() {
  kept_ = true;
  fmt::print(stderr, "keeping the logs and data in {}\n", path_.string());
}

Result<std::unique_ptr<Scratch>> Scratch::create_in(const fs::path& place) {
  std::string name = fs::absolute(place / "freezeframe-XXXXXX");
  if (::mkdtemp(name.data()) == nullptr) return fail_errno("create a folder in", place.string());
  return std::unique_ptr<Scratch>(new Scratch(name));
}

void Scratch::remove() const {
  std::error_code ignored;
  if (!kept_) fs::remove_all(path_, ignored);
}

}  // namespace freezeframe::bench
