#include "history/reading/remote_files.h"

namespace freezeframe::storage {
namespace {

class WatchedFile final : public File {
 public:
  WatchedFile(std::shared_ptr<File> file, std::shared_ptr<TierAccess> access)
      : file_(std::move(file)), access_(std::move(access)) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<std::uint8_t> into) override {
    Result<std::size_t> got = file_->read(offset, into);
    if (!got && got.error().code == ErrorCode::unavailable) access_->note_failure(got.error());
    return got;
  }
  bool read_cached(std::uint64_t offset, std::span<std::uint8_t> into) override {
    return file_->read_cached(offset, into);
  }
  void prefetch(std::uint64_t offset, std::uint64_t size) override {
    file_->prefetch(offset, size);
  }
  Result<std::uint64_t> size() override { return file_->size(); }
  Result<> write(std::uint64_t offset, ByteSpan bytes) override {
    return file_->write(offset, bytes);
  }
  Result<> sync() override { return file_->sync(); }
  Result<> resize(std::uint64_t size) override { return file_->resize(size); }

 private:
  const std::shared_ptr<File> file_;
  const std::shared_ptr<TierAccess> access_;
};

}  // namespace

Result<std::shared_ptr<File>> TierAccess::open(const FileRef& ref, bool cached) {
  if (const std::optional<Error> outage = files_->outage()) {
    note_failure(*outage);
    return fail(*outage);
  }
  if (may_wait_)
    return std::make_shared<WatchedFile>(files_->open(ref, cached), shared_from_this());
  wanted_ = true;
  return fail(ErrorCode::unavailable, "it is in the tier");
}

std::optional<Error> TierAccess::failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

void TierAccess::note_failure(const Error& error) {
  const std::lock_guard lock(mutex_);
  failure_ = error;
}

Result<std::shared_ptr<File>> open_file(const Folder& folder, const FileRef& ref, bool cached) {
  Result<std::shared_ptr<File>> file = folder.disk->open(folder.path_of(file_name(ref.name)));
  if (file || !folder.tier || file.error().code != ErrorCode::not_found) return file;
  return folder.tier->open(ref, cached);
}

bool is_absent(const Folder& folder, FileName name) {
  const Result<std::shared_ptr<File>> file = folder.disk->open(folder.path_of(file_name(name)));
  return !file && file.error().code == ErrorCode::not_found;
}

}  // namespace freezeframe::storage
