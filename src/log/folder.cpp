#include "log/folder.h"

namespace freezeframe::storage {
namespace {

constexpr std::size_t version_at = sizeof(std::uint64_t);
constexpr std::size_t wrapped_at = version_at + sizeof(storage_version);

}  // namespace

Result<> read_exactly(File& file, std::uint64_t offset, std::span<std::uint8_t> into) {
  if (const std::size_t got = TRY(file.read(offset, into)); got < into.size()) {
    return fail(ErrorCode::damaged, "the file ends before byte {}", offset + into.size());
  }
  return {};
}

Bytes wrap(ByteSpan payload) {
  Bytes wrapped(wrapped_at + payload.size());
  store(&wrapped[version_at], storage_version);
  std::ranges::copy(payload, wrapped.data() + wrapped_at);
  store(wrapped.data(), checksum(ByteSpan(wrapped).subspan(version_at)));
  return wrapped;
}

Result<ByteSpan> unwrap(ByteSpan wrapped) {
  if (wrapped.size() < wrapped_at ||
      load<std::uint64_t>(wrapped.data()) != checksum(wrapped.subspan(version_at))) {
    return fail(ErrorCode::damaged, "its checksum does not match");
  }
  if (const auto version = load<std::uint16_t>(&wrapped[version_at]); version != storage_version) {
    return fail(ErrorCode::invalid, "it has format {}, and this program reads format {}", version,
                storage_version);
  }
  return wrapped.subspan(wrapped_at);
}

Result<Bytes> Folder::read(std::string_view name) const {
  const std::shared_ptr<File> file = TRY(disk->open(path_of(name)));
  Bytes bytes(TRY(file->size()));
  TRY(read_exactly(*file, 0, bytes));
  return bytes;
}

Result<> Folder::replace(std::string_view name, ByteSpan bytes, std::string_view draft) const {
  const std::string draft_path = path_of(draft.empty() ? name : draft) + ".new";
  const std::shared_ptr<File> file = TRY(disk->create(draft_path));
  if (Result<> written = file->write(0, bytes); !written) {
    // On a full disk, half a file would take the room that a vote needs.
    static_cast<void>(disk->remove(draft_path));
    return written;
  }
  TRY(file->sync());
  TRY(disk->rename(draft_path, path_of(name)));
  return disk->sync_folder(path);
}

}  // namespace freezeframe::storage
