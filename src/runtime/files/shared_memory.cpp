#include "runtime/files/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <map>

#include "base/fail.h"
#include "runtime/descriptor.h"
#include "runtime/files/whole_file.h"

namespace freezeframe {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t page_bytes = 4096;

// In each node's folder: a link to its data folder.
constexpr const char* owner_name = "data";

// A file has two halves, which are written in turn. Each begins with a header, of which only the
// first is used: the note's length times two, plus the half that it is in.
using Header = std::uint64_t;

struct Unmap {
  std::size_t size = 0;
  void operator()(void* start) const { munmap(start, size); }
};
using Mapping = std::unique_ptr<void, Unmap>;

Mapping map_new_file(const fs::path& path, std::size_t size) {
  unlink(path.c_str());
  const Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  // Without its pages, a store into a full file system would end the process.
  if (!file || posix_fallocate(file.get(), 0, static_cast<off_t>(size)) != 0) return {};
  void* const start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  return start == MAP_FAILED ? Mapping() : Mapping(start, {size});
}

class SharedMemory final : public BootMemory {
 public:
  explicit SharedMemory(fs::path folder) : folder_(std::move(folder)) {}

  Bytes take(GroupId group) override {
    const std::string file = read_whole_file(path_of(group)).value_or(std::string());
    forget(group);
    if (unlink(path_of(group).c_str()) != 0 || file.size() < page_bytes) return {};
    Header header = 0;
    std::memcpy(&header, file.data(), sizeof header);
    const std::string_view note =
        std::string_view(file).substr(header % 2 * (file.size() / 2) + sizeof header, header / 2);
    return Bytes(note.begin(), note.end());
  }

  bool put(GroupId group, ByteSpan note) override {
    const std::size_t size =
        std::max(std::bit_ceil(2 * (sizeof(Header) + note.size())), page_bytes);
    auto found = mappings_.find(group);
    if (found == mappings_.end() || !found->second || found->second.get_deleter().size < size) {
      forget(group);
      found = mappings_.emplace(group, map_new_file(path_of(group), size)).first;
    }
    const Mapping& mapping = found->second;
    if (!mapping) return false;
    const Header half = 1 - header_of(mapping).load(std::memory_order_relaxed) % 2;
    const std::size_t offset = half * (mapping.get_deleter().size / 2) + sizeof(Header);
    std::memcpy(static_cast<char*>(mapping.get()) + offset, note.data(), note.size());
    header_of(mapping).store(2 * note.size() + half, std::memory_order_release);
    return true;
  }

 private:
  static std::atomic_ref<Header> header_of(const Mapping& mapping) {
    return std::atomic_ref(*static_cast<Header*>(mapping.get()));
  }

  fs::path path_of(GroupId group) const { return folder_ / std::to_string(raw(group)); }

  void forget(GroupId group) {
    const auto found = mappings_.extract(group);
    if (found && found.mapped()) header_of(found.mapped()).store(0);
  }

  const fs::path folder_;
  std::map<GroupId, Mapping> mappings_;  // Null where there was no room.
};

// Anyone may make a folder in /dev/shm, and another user's note must never be believed.
Result<> make_private_folder(const fs::path& folder) {
  struct stat facts {};
  if ((mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) || lstat(folder.c_str(), &facts) != 0)
    return fail_errno("make", folder.native());
  if (S_ISDIR(facts.st_mode) && facts.st_uid == geteuid() && (facts.st_mode & 0077) == 0) return {};
  return fail(ErrorCode::unsafe, "{} is not this user's own", folder.native());
}

void remove_orphans(const fs::path& folder) {
  std::error_code error;
  for (fs::directory_iterator each(folder, error); each != fs::directory_iterator();
       each.increment(error)) {
    const fs::path owner = each->path() / owner_name;
    if (fs::is_symlink(owner, error) && fs::status(owner, error).type() == fs::file_type::not_found)
      fs::remove_all(each->path(), error);
  }
}

}  // namespace

Result<fs::path> boot_folder_of(const fs::path& owned_by, const fs::path& root) {
  std::error_code error;
  const std::string owner = fs::canonical(owned_by, error);
  if (error) return fail(ErrorCode::failed, "{}: {}", owned_by.native(), error.message());
  const fs::path of_user = root / fmt::format("freezeframe-notes-{}", geteuid());
  TRY(make_private_folder(of_user));
  remove_orphans(of_user);
  fs::path folder = of_user / fmt::format("{:016x}", checksum(Bytes(owner.begin(), owner.end())));
  TRY(make_private_folder(folder));
  fs::create_directory_symlink(owner, folder / owner_name, error);
  return folder;
}

Result<std::unique_ptr<BootMemory>> open_boot_memory(const fs::path& data_folder,
                                                     const fs::path& root) {
  return std::make_unique<SharedMemory>(TRY(boot_folder_of(data_folder, root)));
}

}  // namespace freezeframe
