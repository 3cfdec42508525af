#include "runtime/files/turns.h"

#include <fcntl.h>
#include <sys/file.h>

#include "runtime/files/whole_file.h"

namespace freezeframe {

Result<Descriptor> wait_for_turn_at(const std::filesystem::path& path) {
  Descriptor lock(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0) return fail_errno("lock", path.native());
  return lock;
}

Result<Descriptor> wait_for_turn_to_replace(const std::filesystem::path& file) {
  const std::filesystem::path folder = behind_links(file).parent_path();
  TRY(make_folders(folder));
  return wait_for_turn_at(folder);
}

std::filesystem::path behind_links(const std::filesystem::path& file) {
  std::error_code error;
  const auto found =
      std::filesystem::weakly_canonical(std::filesystem::absolute(file, error), error);
  return error ? file : found;
}

}  // namespace freezeframe
