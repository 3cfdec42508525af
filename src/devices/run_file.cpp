#include "devices/run_file.h"

#include <fcntl.h>
#include <sys/file.h>

#include <charconv>
#include <map>

#include "runtime/clock.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::devices {

namespace fs = std::filesystem;

std::vector<fs::path> RunFile::all_in(const std::vector<fs::path>& folders,
                                      std::string_view extension) {
  std::map<fs::path, fs::path> by_name;
  std::error_code error;
  for (const fs::path& folder : folders) {
    for (const auto& entry : fs::directory_iterator(folder, error)) {
      if (entry.path().extension() == extension) by_name[entry.path().filename()] = entry.path();
    }
  }
  std::vector<fs::path> paths;
  paths.reserve(by_name.size());
  for (const auto& [name, path] : by_name) paths.push_back(path);
  return paths;
}

Result<RunFile> RunFile::create(const fs::path& folder, std::string_view extension) {
  TRY(make_folders(folder));
  const fs::path path =
      folder / fmt::format("{}-{}{}", wall_now().time_since_epoch().count(), getpid(), extension);
  // It is locked before it has its name, lest a gateway that is starting take it up.
  const std::string draft = path.string() + ".new";
  Descriptor file(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file || ::flock(file.get(), LOCK_EX) != 0 || ::rename(draft.c_str(), path.c_str()) != 0)
    return fail_errno("create", path.string());
  RunFile made{path, std::move(file)};
  const Result<> named = sync_names_in(folder);
  if (named) return made;
  made.remove();
  return fail(named.error());
}

std::optional<RunFile> RunFile::take_up(const fs::path& path) {
  Descriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (descriptor ? ::flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0 : errno == ENOENT)
    return std::nullopt;
  // Its run may have removed or renamed it as it ended.
  if (std::error_code error; !fs::exists(path, error) && !error) return std::nullopt;
  return RunFile{path, std::move(descriptor)};
}

Instant RunFile::made_at() const {
  const std::string name = path.filename();
  std::int64_t count = 0;
  std::from_chars(name.data(), name.data() + name.size(), count);
  return std::clamp(Instant{Duration{count}}, Instant{}, end_of_time);
}

void RunFile::remove() {
  if (descriptor) ::unlink(path.c_str());
  descriptor = {};
}

}  // namespace freezeframe::devices
