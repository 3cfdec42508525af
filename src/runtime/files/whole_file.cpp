#include "runtime/files/whole_file.h"

#include <fcntl.h>

#include <array>
#include <fstream>

#include "runtime/descriptor.h"

namespace freezeframe {
namespace {

Result<> write_new_file(const std::string& path, std::string_view content, mode_t mode) {
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file) return fail_errno("create", path);
  while (!content.empty()) {
    const ssize_t written = ::write(file.get(), content.data(), content.size());
    if (written < 0) return fail_errno("write", path);
    content.remove_prefix(static_cast<std::size_t>(written));
  }
  if (::fsync(file.get()) != 0) return fail_errno("sync", path);
  return {};
}

}  // namespace

Result<std::string> read_whole_file(const std::filesystem::path& path, std::size_t size_max) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return fail_errno("read", path.native());
  std::string content;
  std::array<char, 16384> piece{};
  while (content.size() <= size_max) {
    const ssize_t got = ::read(file.get(), piece.data(), piece.size());
    if (got < 0) return fail_errno("read", path.native());
    if (got == 0) return content;
    content.append(piece.data(), static_cast<std::size_t>(got));
  }
  return fail(ErrorCode::invalid, "{} is larger than {} MiB", path.native(), size_max >> 20);
}

std::string last_line_of(const std::filesystem::path& file) {
  std::ifstream in(file);
  std::string last = "nothing";
  for (std::string line; std::getline(in, line);) last = line;
  return last;
}

Result<> replace_whole_file(const std::filesystem::path& path, std::string_view content,
                            Secrecy secrecy) {
  const std::string draft = fmt::format("{}.{}.new", path.native(), ::gettid());
  ::unlink(draft.c_str());
  Result<> done = write_new_file(draft, content, secrecy == Secrecy::shared ? 0644 : 0600);
  if (done && ::rename(draft.c_str(), path.c_str()) != 0) {
    done = fail_errno("replace", path.native());
  }
  if (done) return sync_names_in(std::filesystem::absolute(path).parent_path());
  ::unlink(draft.c_str());
  return done;
}

Result<> make_folders(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (!error) return {};
  errno = error.value();
  return fail_errno("create the folder", folder.native());
}

Result<> sync_names_in(const std::filesystem::path& folder) {
  const Descriptor file(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file || ::fsync(file.get()) != 0) return fail_errno("sync the folder", folder.native());
  return {};
}

}  // namespace freezeframe
