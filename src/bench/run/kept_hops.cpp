#include "bench/run/kept_hops.h"

#include <fstream>

#include "runtime/files/whole_file.h"

namespace freezeframe::bench {

// The file never leaves its machine or its run, so they are written as they lie in memory.
Result<> keep_hops(const std::filesystem::path& file, const Hops& hops) {
  std::string bytes;
  for (const std::vector<Hop>& of_sensor : hops) {
    const std::size_t count = of_sensor.size();
    bytes.append(reinterpret_cast<const char*>(&count), sizeof count);
    bytes.append(reinterpret_cast<const char*>(of_sensor.data()), count * sizeof(Hop));
  }
  return replace_whole_file(file, bytes);
}

std::optional<Hops> kept_hops(const std::filesystem::path& file) {
  std::ifstream bytes(file, std::ios::binary);
  if (!bytes) return std::nullopt;
  Hops hops;
  for (std::size_t count = 0; bytes.read(reinterpret_cast<char*>(&count), sizeof count);) {
    char* const first = reinterpret_cast<char*>(hops.emplace_back(count).data());
    if (!bytes.read(first, static_cast<std::streamsize>(count * sizeof(Hop)))) return std::nullopt;
  }
  return hops;
}

}  // namespace freezeframe::bench
