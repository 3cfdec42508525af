#include "log/twin_file.h"

#include "base/check.h"

namespace freezeframe::storage {

Result<> TwinFile::write(const std::string& name, ByteSpan bytes) const {
  Result<std::shared_ptr<File>> opened = folder_.disk->open(folder_.path_of(name));
  if (!opened && opened.error().code == ErrorCode::not_found) return folder_.replace(name, bytes);
  if (!opened) return fail(opened.error());
  File& file = **opened;
  if (TRY(file.size()) != bytes.size()) return folder_.replace(name, bytes);
  TRY(file.write(0, bytes));
  return file.sync();
}

Result<> TwinFile::save(Bytes payload) const {
  // Padded, so that its size seldom changes.
  const std::size_t step = std::bit_ceil(payload.size()) / 4 + 1;
  payload.resize((payload.size() / step + 1) * step);
  const Bytes bytes = wrap(payload);
  TRY(write(twin_name_, bytes));
  return write(name_, bytes);
}

Result<Bytes> TwinFile::recover() const {
  const auto read = [this](const std::string& name) -> Result<Bytes> {
    Bytes bytes = TRY(folder_.read(name));
    if (const Result<ByteSpan> payload = unwrap(bytes); !payload) {
      return fail(payload.error().code, "{}: {}", folder_.path_of(name), payload.error().message);
    }
    return bytes;
  };
  const auto is_lost = [](const Result<Bytes>& bytes) {
    return !bytes &&
           (bytes.error().code == ErrorCode::damaged || bytes.error().code == ErrorCode::not_found);
  };
  Result<Bytes> good = read(name_);
  const bool from_twin = is_lost(good);
  if (from_twin) {
    Result<Bytes> twin = read(twin_name_);
    if (is_lost(twin) && good.error().code == ErrorCode::damaged) return good;
    if (twin) RARE_PATH("the base is read from its twin");
    good = std::move(twin);
  }
  const Bytes bytes = TRY(std::move(good));
  // The good copy may be only in the kernel's cache. Its own bytes cannot tear it.
  TRY(write(from_twin ? twin_name_ : name_, bytes));
  TRY(write(from_twin ? name_ : twin_name_, bytes));
  const ByteSpan payload = TRY(unwrap(bytes));
  return Bytes(payload.begin(), payload.end());
}

Result<> TwinFile::remove() const {
  for (const std::string& name : names()) {
    Result<> removed = folder_.disk->remove(folder_.path_of(name));
    if (!removed && removed.error().code != ErrorCode::not_found) return removed;
  }
  return {};
}

}  // namespace freezeframe::storage
