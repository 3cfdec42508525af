#include "client/folder_lock.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>

#include <mutex>
#include <set>

namespace freezeframe::gateway {
namespace {

struct OpenLocks {
  std::mutex mutex;
  std::set<int> descriptors;
};

OpenLocks& open_locks();

// Each descriptor stays open, for the child's copy of its owner to close.
void drop_locks_in_child() {
  const Descriptor other(::open("/", O_PATH | O_CLOEXEC));
  for (const int descriptor : open_locks().descriptors) ::dup3(other.get(), descriptor, O_CLOEXEC);
  open_locks().mutex.unlock();
}

// Never destroyed, since a gateway may outlive `main`.
OpenLocks& open_locks() {
  static OpenLocks* const locks = [] {
    ::pthread_atfork([] { open_locks().mutex.lock(); }, [] { open_locks().mutex.unlock(); },
                     drop_locks_in_child);
    return new OpenLocks;
  }();
  return *locks;
}

}  // namespace

Result<FolderLock> FolderLock::take(const std::filesystem::path& folder) {
  const std::lock_guard guard(open_locks().mutex);
  Descriptor opened(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!opened) return fail_errno("open", folder.string());
  FolderLock lock;
  if (::flock(opened.get(), LOCK_EX | LOCK_NB) == 0) {
    open_locks().descriptors.insert(opened.get());
    lock.folder_ = std::move(opened);
  } else if (errno != EWOULDBLOCK) {
    return fail_errno("lock", folder.string());
  }
  return lock;
}

FolderLock::~FolderLock() {
  if (!folder_) return;
  const std::lock_guard guard(open_locks().mutex);
  open_locks().descriptors.erase(folder_.get());
  folder_ = Descriptor();
}

}  // namespace freezeframe::gateway
