#include "export/output.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <unistd.h>

#include <array>
#include <set>

#include "base/check.h"
#include "base/fail.h"
#include "formats/parallel.h"
#include "runtime/descriptor.h"

namespace freezeframe {
namespace {

class Sha256 {
 public:
  Sha256() {
    CHECK(context_ && EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) == 1,
          "OpenSSL has SHA-256");
  }

  void add(std::string_view bytes) { EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()); }

  std::string finish() {
    std::array<std::uint8_t, 32> sum{};
    EVP_DigestFinal_ex(context_.get(), sum.data(), nullptr);
    return fmt::format("{:02x}", fmt::join(sum, ""));
  }

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_{EVP_MD_CTX_new(),
                                                                   EVP_MD_CTX_free};
};

}  // namespace

std::string sha256_of(std::string_view bytes) {
  Sha256 sum;
  sum.add(bytes);
  return sum.finish();
}

Result<std::string> sha256_of_file(const std::filesystem::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return fail_errno("open", path.string());
  Sha256 sum;
  for (std::string buffer(256 << 10, '\0');;) {
    const ssize_t size = ::read(file.get(), buffer.data(), buffer.size());
    if (size < 0) return fail_errno("read", path.string());
    if (size == 0) return sum.finish();
    sum.add({buffer.data(), static_cast<std::size_t>(size)});
  }
}

Result<> Output::add(const std::string& name, std::string_view content) {
  return add(name, [&](const Append& append) { return append(content); });
}

Result<> Output::add(const std::string& name, const std::function<Result<>(const Append&)>& write) {
  const std::filesystem::path path = folder_ / name;
  Descriptor file;
  if (!folder_.empty()) {
    file = Descriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
    if (!file) return fail_errno("create", path.string());
  }
  Sha256 sum;
  std::string content;
  Result<> written = write([&](std::string_view bytes) -> Result<> {
    sum.add(bytes);
    if (kept_ != nullptr) content += bytes;
    while (file && !bytes.empty()) {
      const ssize_t size = ::write(file.get(), bytes.data(), bytes.size());
      if (size < 0) return fail_errno("write", path.string());
      bytes.remove_prefix(size);
    }
    return {};
  });
  if (file) ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);  // It does not wait.
  const std::lock_guard lock(mutex_);
  sums_[name] = sum.finish();
  if (kept_ != nullptr) (*kept_)[name] = std::move(content);
  return written;
}

// One sync of the whole file system would also wait for all that other programs have written.
Result<> Output::sync() const {
  std::set<std::filesystem::path> distinct;
  for (const auto& [name, sum] : sums_)
    distinct.insert({folder_ / name, (folder_ / name).parent_path()});
  const std::vector paths(distinct.begin(), distinct.end());
  std::vector<Result<>> outcomes(paths.size());
  formats::for_each_in_parallel(paths.size(), [&](std::size_t i) {
    const Descriptor file(::open(paths[i].c_str(), O_RDONLY | O_CLOEXEC));
    if (!file || ::fsync(file.get()) != 0) outcomes[i] = fail_errno("sync", paths[i].string());
  });
  for (Result<>& outcome : outcomes) TRY(std::move(outcome));
  return {};
}

void Output::discard() const {
  std::error_code ignored;
  for (const auto& [name, sum] : sums_) std::filesystem::remove(folder_ / name, ignored);
}

}  // namespace freezeframe
