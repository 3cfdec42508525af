#include "runtime/object_stores/folder_store.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>

#include "runtime/clock.h"
#include "runtime/descriptor.h"
#include "runtime/files/whole_file.h"
#include "tier/keys.h"

namespace freezeframe::runtime {
namespace {

namespace fs = std::filesystem;

// Only `get` may say that something is not found.
tl::unexpected<Error> store_error(Error error) {
  if (error.code != ErrorCode::no_space) error.code = ErrorCode::unavailable;
  return fail(std::move(error));
}

// Nothing here is read twice soon, and the node's own files need the kernel's cache.
void forget_pages(const Descriptor& file) {
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
}

Result<> write_draft(const fs::path& path, ByteSpan bytes) {
  TRY(make_folders(path.parent_path()));
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0640));
  if (!file) return fail_errno("create", path.native());
  while (!bytes.empty()) {
    const ssize_t written = ::write(file.get(), bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR) return fail_errno("write", path.parent_path().native());
    if (written > 0) bytes = bytes.subspan(static_cast<std::size_t>(written));
  }
  if (::fsync(file.get()) != 0) return fail_errno("sync", path.parent_path().native());
  forget_pages(file);
  return {};
}

Result<Instant> date_of(const fs::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return fail_errno("read", path.native());
  return Instant(std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec));
}

class FolderStore final : public ObjectStore {
 public:
  explicit FolderStore(fs::path top) : top_(std::move(top)) {}

  // A file that twice cannot be read, while another can, is damaged.
  Result<Bytes> get(const std::string& key, std::optional<Range> range) override {
    const auto is_withheld = [](const Result<Bytes>& bytes) {
      return !bytes && bytes.error().code != ErrorCode::not_found;
    };
    Result<Bytes> bytes = read(key, range);
    if (!is_withheld(bytes) || !read(std::string(tier::tier_marker), {})) return bytes;
    bytes = read(key, range);
    if (!is_withheld(bytes) || !read(std::string(tier::tier_marker), {})) return bytes;
    return fail(ErrorCode::damaged, "the object {} is unreadable ({})", key, bytes.error().message);
  }

  Result<bool> create(const std::string& key, ByteSpan bytes) override {
    Result<bool> made = put(key, bytes, false);
    return made ? made : store_error(made.error());
  }

  Result<> replace(const std::string& key, ByteSpan bytes) override {
    const Result<bool> made = put(key, bytes, true);
    return made ? Result<>() : store_error(made.error());
  }

  Result<> remove(const std::string& key) override {
    if (::unlink((top_ / key).c_str()) != 0 && errno != ENOENT)
      return store_error(fail_errno("remove", (top_ / key).native()).value());
    fs::path folder = fs::path(key).parent_path();
    while (!folder.empty() && ::rmdir((top_ / folder).c_str()) == 0) folder = folder.parent_path();
    return {};
  }

  Result<std::vector<std::string>> list(const std::string& folder, const std::string& after,
                                        std::size_t count) override {
    if (!was_marked_) std::ignore = check_mounted();  // A write may go by what is listed.
    std::vector<std::string> keys;
    TRY(list_into(folder, after, count, keys));
    return keys;
  }

  // A file server dates a new file by its own clock.
  Result<Dates> dates_of(const std::string& key) override {
    const Instant written = TRY(date_of(top_ / key));
    const std::string draft = draft_of(top_ / key);
    const Result<> made = write_draft(draft, {});
    const Result<Instant> now = made ? date_of(draft) : fail(made.error());
    ::unlink(draft.c_str());
    return Dates{written, TRY(now)};
  }

 private:
  static std::string draft_of(const fs::path& path) {
    return fmt::format("{}.draft-{:016x}", path.native(), random_seed());
  }

  Result<Bytes> read(const std::string& key, std::optional<Range> range) const {
    const fs::path path = top_ / key;
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file && errno == ENOENT) return fail_errno("read", path.native());
    struct stat status {};
    if (!file || ::fstat(file.get(), &status) != 0)
      return store_error(fail_errno("read", path.native()).value());
    const auto size = static_cast<std::uint64_t>(status.st_size);
    const std::uint64_t offset = range ? std::min(range->offset, size) : 0;
    Bytes bytes(range ? std::min(range->size, size - offset) : size);
    std::size_t done = 0;
    while (done < bytes.size()) {
      const ssize_t got =
          ::pread(file.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
      if (got == 0) break;
      if (got < 0 && errno != EINTR) return store_error(fail_errno("read", path.native()).value());
      if (got > 0) done += static_cast<std::size_t>(got);
    }
    bytes.resize(done);
    if (!range) forget_pages(file);
    return bytes;
  }

  Result<> check_mounted() const {
    const bool was_marked = was_marked_;
    if (::access((top_ / tier::tier_marker).c_str(), F_OK) == 0) {
      was_marked_ = true;
    } else if (was_marked) {
      return fail(ErrorCode::unavailable, "{} is gone from it. Is it mounted, and the right one?",
                  tier::tier_marker);
    }
    return {};
  }

  // A link fails if its name exists, on NFS too, which has no other such call for a whole file.
  Result<bool> put(const std::string& key, ByteSpan bytes, bool may_replace) const {
    TRY(check_mounted());
    const fs::path path = top_ / key;
    const std::string draft = draft_of(path);
    Result<> done = write_draft(draft, bytes);
    // Another node may have removed the folder, which was empty, just after it was made.
    if (!done && done.error().code == ErrorCode::not_found) done = write_draft(draft, bytes);
    // If the folder goes after this, the draft goes with it, and cannot be given its name.
    if (done) done = check_mounted();
    bool is_new = true;
    if (done && (may_replace ? ::rename : ::link)(draft.c_str(), path.c_str()) != 0) {
      is_new = false;
      if (errno != EEXIST) done = fail_errno("link", path.native());
    }
    ::unlink(draft.c_str());
    TRY(done);
    for (fs::path folder = path; folder != top_.parent_path();) {
      folder = folder.parent_path();
      // The one above the top may be closed to us, and was then not changed by us either.
      if (folder != top_.parent_path() || ::access(folder.c_str(), R_OK | W_OK) == 0)
        TRY(sync_names_in(folder));
    }
    return is_new;
  }

  Result<> list_into(const std::string& folder, const std::string& after, std::size_t count,
                     std::vector<std::string>& keys) const {
    std::vector<std::string> found;
    std::error_code error;
    for (fs::directory_iterator entry(top_ / folder, error); !error && entry != end(entry);
         entry.increment(error)) {
      std::error_code gone;
      std::string key = folder + entry->path().filename().native();
      if (entry->is_directory(gone)) key += '/';
      if (key > after || (key.ends_with('/') && after.starts_with(key)))
        found.push_back(std::move(key));
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return fail(ErrorCode::unavailable, "cannot list {}: {}", (top_ / folder).native(),
                  error.message());
    }
    std::ranges::sort(found);
    for (auto key = found.begin(); key != found.end() && keys.size() < count; ++key) {
      if (key->ends_with('/')) {
        TRY(list_into(*key, after, count, keys));
      } else {
        keys.push_back(std::move(*key));
      }
    }
    return {};
  }

  const fs::path top_;
  mutable std::atomic<bool> was_marked_ = false;
};

}  // namespace

std::shared_ptr<ObjectStore> open_folder_store(const fs::path& top) {
  return std::make_shared<FolderStore>(top);
}

}  // namespace freezeframe::runtime
