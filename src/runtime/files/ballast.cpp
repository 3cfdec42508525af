#include "runtime/files/ballast.h"

#include <fcntl.h>

#include "runtime/descriptor.h"
#include "runtime/monitoring/log.h"

namespace freezeframe {
namespace {

// A vote or a base of a group with 40,000 sensors, and thousands of changes to the catalogue.
constexpr off_t ballast_bytes = 8 << 20;

}  // namespace

void tend_ballast(const std::filesystem::path& folder, std::uint64_t reserve_bytes) {
  const std::filesystem::path path = folder / ".ballast";
  std::error_code error;
  const std::uintmax_t free = std::filesystem::space(folder, error).available;
  if (error) return;
  if (free < ballast_bytes / 2 && std::filesystem::remove(path, error)) {
    log_event(Level::error, "disk_nearly_exhausted", {{"removed", path.native()}});
  } else if (free > 2 * reserve_bytes && !std::filesystem::exists(path, error)) {
    const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0640));
    if (file && ::fallocate(file.get(), 0, 0, ballast_bytes) != 0) {
      std::filesystem::remove(path, error);
    }
  }
}

}  // namespace freezeframe
