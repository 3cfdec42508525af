#include "runtime/files/data_folder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <algorithm>
#include <atomic>

#include "base/bytes.h"
#include "runtime/clock.h"
#include "runtime/files/uncached_read.h"
#include "runtime/files/whole_file.h"
#include "runtime/scheduling.h"

namespace freezeframe {
namespace {

namespace fs = std::filesystem;

constexpr const char* lock_name = ".lock";
constexpr const char* owner_name = ".owner";

class RealFile final : public File {
 public:
  RealFile(Descriptor file, std::string path, bool in_memory)
      : file_(std::move(file)), path_(std::move(path)), in_memory_(in_memory) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<std::uint8_t> into) override {
    runtime::PriorityLoan::give_way();
    std::size_t done = 0;
    while (done < into.size()) {
      const ssize_t got =
          ::pread(file_.get(), &into[done], into.size() - done, static_cast<off_t>(offset + done));
      if (got == 0) break;
      if (got < 0 && errno != EINTR) return fail_errno("read", path_);
      if (got > 0) done += static_cast<std::size_t>(got);
    }
    return done;
  }

  bool read_cached(std::uint64_t offset, std::span<std::uint8_t> into) override {
    runtime::PriorityLoan::give_way();
    const iovec piece{into.data(), into.size()};
    const int flags = in_memory_ ? 0 : RWF_NOWAIT;  // tmpfs refuses the flag.
    return ::preadv2(file_.get(), &piece, 1, static_cast<off_t>(offset), flags) == std::ssize(into);
  }

  void prefetch(std::uint64_t offset, std::uint64_t size) override {
    if (in_memory_) return;
    ::posix_fadvise(file_.get(), static_cast<off_t>(offset), static_cast<off_t>(size),
                    POSIX_FADV_WILLNEED);
  }

  Result<std::size_t> read_from_disk(std::uint64_t offset, std::span<std::uint8_t> into) override {
    runtime::PriorityLoan::give_way();
    if (!in_memory_ && read_uncached(file_.get(), offset, into)) return into.size();
    // Dropping the cache does as well, but costs other readers. It also lets `read` report a bad
    // sector.
    drop_cached();
    return read(offset, into);
  }

  void drop_cached() override {
    if (!in_memory_) ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  Result<> write(std::uint64_t offset, ByteSpan bytes) override {
    runtime::PriorityLoan::give_way();
    for (std::size_t done = 0; done < bytes.size();) {
      const ssize_t put = ::pwrite(file_.get(), &bytes[done], bytes.size() - done,
                                   static_cast<off_t>(offset + done));
      if (put < 0 && errno != EINTR) return fail_errno("write", path_);
      if (put > 0) done += static_cast<std::size_t>(put);
    }
    return {};
  }

  // If the one call falls short, the plain ones finish the work or find out why.
  Result<> write_both(std::uint64_t offset, ByteSpan first, ByteSpan second) override {
    const std::array pieces{iovec{const_cast<std::uint8_t*>(first.data()), first.size()},
                            iovec{const_cast<std::uint8_t*>(second.data()), second.size()}};
    const ssize_t put =
        ::pwritev(file_.get(), pieces.data(), pieces.size(), static_cast<off_t>(offset));
    if (put == std::ssize(first) + std::ssize(second)) return {};
    if (put < 0 && errno != EINTR) return fail_errno("write", path_);
    return File::write_both(offset, first, second);
  }

  Result<> sync() override {
    if (!in_memory_ && ::fdatasync(file_.get()) != 0) return fail_errno("sync", path_);
    return check_has_a_name();
  }

  Result<std::uint64_t> size() override {
    struct stat status {};
    if (::fstat(file_.get(), &status) != 0) return fail_errno("measure", path_);
    return static_cast<std::uint64_t>(status.st_size);
  }

  Result<> resize(std::uint64_t wanted) override {
    const std::uint64_t old = TRY(size());
    if (wanted <= old) {
      if (::ftruncate(file_.get(), static_cast<off_t>(wanted)) != 0)
        return fail_errno("cut", path_);
      return {};
    }
    do {
      errno =
          ::posix_fallocate(file_.get(), static_cast<off_t>(old), static_cast<off_t>(wanted - old));
    } while (errno == EINTR);
    if (errno != 0) return fail_errno("extend", path_);
    return in_memory_ ? Result<>() : fill_with_zeros(old, wanted);
  }

 private:
  // A file that someone has deleted goes on taking writes, which no restart would find.
  Result<> check_has_a_name() {
    const Uptime now = steady_now();
    if (now < name_seen_at_.load() + std::chrono::milliseconds(100)) return {};
    struct stat status {};
    if (::fstat(file_.get(), &status) == 0 && status.st_nlink == 0)
      return fail(ErrorCode::failed, "{} has been deleted", path_);
    name_seen_at_ = now;
    return {};
  }

  // The first write to space that is only reserved changes the file's metadata, which doubles the
  // time of its sync. Small pieces, so that a live sync never finds much of this ahead of it. They
  // are written out but not synced, since each sync of another file holds up the log's.
  Result<> fill_with_zeros(std::uint64_t from, std::uint64_t to) {
    const Bytes zeros(256 << 10);
    for (std::uint64_t at = from; at < to; at += zeros.size()) {
      TRY(write(at, ByteSpan(zeros).first(std::min(zeros.size(), to - at))));
      const unsigned flags = SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
      if (::sync_file_range(file_.get(), 0, 0, flags) != 0 && (errno == EIO || errno == ENOSPC)) {
        return fail_errno("write", path_);
      }
    }
    return {};
  }
  Descriptor file_;
  std::string path_;
  bool in_memory_;
  std::atomic<Uptime> name_seen_at_ = steady_now();
};

class RealDisk final : public Disk {
 public:
  RealDisk(fs::path top, int access)
      : top_(std::move(top)), access_(access), in_memory_(is_memory_backed(top_)) {}

  BootId boot() const override { return this_boot(); }

  Result<std::shared_ptr<File>> open(const std::string& path) override {
    return open_file(top_ / path, 0);
  }

  // The old file is removed rather than emptied, since someone may still be reading it.
  Result<std::shared_ptr<File>> create(const std::string& path) override {
    TRY(make_folder_for(path));
    TRY(remove(path));
    return open_file(top_ / path, O_CREAT | O_EXCL);
  }

  Result<> rename(const std::string& from, const std::string& to) override {
    TRY(make_folder_for(to));
    if (::rename((top_ / from).c_str(), (top_ / to).c_str()) == 0) return {};
    return fail_errno("rename", (top_ / from).native());
  }

  Result<> remove(const std::string& path) override {
    if (std::remove((top_ / path).c_str()) == 0 || errno == ENOENT) return {};
    return fail_errno("remove", (top_ / path).native());
  }

  // A new folder's own name is in its parent, so that is synced too.
  Result<> sync_folder(const std::string& folder) override {
    if (in_memory_) return {};
    TRY(make_folders(top_ / folder));
    for (fs::path part = folder; part.has_relative_path(); part = part.parent_path()) {
      TRY(sync_names_in(top_ / part));
    }
    return sync_names_in(top_);
  }

  Result<std::vector<std::string>> list(const std::string& folder) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(top_ / folder, error); !error && entry != end(entry);
         entry.increment(error)) {
      std::string name = entry->path().filename();
      if (!name.starts_with('.')) names.push_back(std::move(name));
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      errno = error.value();
      return fail_errno("list", (top_ / folder).native());
    }
    std::ranges::sort(names);
    return names;
  }

  Result<std::uint64_t> free_bytes() override {
    struct statfs status {};
    if (::statfs(top_.c_str(), &status) != 0) return fail_errno("measure", top_.native());
    return status.f_bavail * static_cast<std::uint64_t>(status.f_frsize);
  }

 private:
  Result<> make_folder_for(const std::string& path) const {
    return make_folders((top_ / path).parent_path());
  }

  Result<std::shared_ptr<File>> open_file(const fs::path& path, int flags) const {
    Descriptor file(::open(path.c_str(), flags | access_ | O_CLOEXEC, 0640));
    if (!file) return fail_errno("open", path.native());
    return std::make_shared<RealFile>(std::move(file), path, in_memory_);
  }

  fs::path top_;
  int access_;
  bool in_memory_;
};

std::string with_checksum(std::string_view line) {
  const ByteSpan bytes(reinterpret_cast<const std::uint8_t*>(line.data()), line.size());
  return fmt::format("{}\n{:016x}\n", line, checksum(bytes));
}

// A mark that is damaged names nobody: a bad sector must not keep a node from repairing itself.
Result<> mark_owner(const fs::path& folder, const std::string& owner) {
  const std::string mark = read_whole_file(folder / owner_name).value_or("");
  const std::string marked = mark.substr(0, mark.find('\n'));
  if (mark != with_checksum(marked)) {
    const Result<> written = replace_whole_file(folder / owner_name, with_checksum(owner));
    // On a full disk the node must still start, to serve reads and to say what is wrong.
    return !written && written.error().code == ErrorCode::no_space ? Result<>() : written;
  }
  if (marked == owner) return {};
  return fail(ErrorCode::unsafe, "{} holds the data of {}, and this is {}", folder.native(), marked,
              owner);
}

// Any folder on the way to `top` may be new, and then a power loss could take its name, and all the
// data with it. One that is closed to us, or on another file system, was made by someone else.
Result<> sync_path_to(const fs::path& top) {
  struct stat own {};
  if (::stat(top.c_str(), &own) != 0) return fail_errno("look at", top.native());
  struct stat below = own;
  struct stat above {};
  for (fs::path parent = top / ".."; ::stat(parent.c_str(), &above) == 0; parent /= "..") {
    if (above.st_dev != own.st_dev || std::exchange(below, above).st_ino == above.st_ino) break;
    if (::access(parent.c_str(), R_OK | W_OK) == 0) TRY(sync_names_in(parent));
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<Disk>> open_disk(const fs::path& folder) {
  const fs::path top = fs::absolute(folder);
  TRY(make_folders(top));
  TRY(sync_path_to(top));
  return std::make_unique<RealDisk>(top, O_RDWR);
}

std::unique_ptr<Disk> read_only_disk(const fs::path& folder) {
  return std::make_unique<RealDisk>(fs::absolute(folder), O_RDONLY);
}

bool is_memory_backed(const fs::path& folder) {
  struct statfs status {};
  return ::statfs(folder.c_str(), &status) == 0 &&
         (status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC);
}

// A POSIX record lock, since only that kind tells others which process holds it.
Result<Descriptor> lock_data_folder(const fs::path& folder, std::string_view cluster, NodeId node) {
  TRY(make_folders(folder));
  const fs::path path = folder / lock_name;
  Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!file) return fail_errno("open", path.native());
  const flock lock{.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_SETLK, &lock) != 0) {
    if (errno != EAGAIN && errno != EACCES) return fail_errno("lock", path.native());
    return fail(ErrorCode::unsafe, "{} is in use by process {}", folder.native(),
                process_using(folder).value_or(0));
  }
  TRY(mark_owner(folder, fmt::format("node {} of cluster {}", raw(node), cluster)));
  return file;
}

std::optional<int> process_using(const fs::path& folder) {
  const Descriptor file(::open((folder / lock_name).c_str(), O_RDONLY | O_CLOEXEC));
  flock lock{.l_type = F_WRLCK};
  if (!file || ::fcntl(file.get(), F_GETLK, &lock) != 0) return std::nullopt;
  // The id is not positive if the holder is in a container that we cannot see into.
  return lock.l_type != F_UNLCK && lock.l_pid > 0 ? std::optional(lock.l_pid) : std::nullopt;
}

}  // namespace freezeframe
