// A replica's folder, and small files in it that are replaced whole. Every call blocks.
#pragma once

#include "base/codec.h"
#include "base/host.h"

namespace freezeframe::storage {

// Of every file that a replica writes. docs/stored-formats.md has the formats.
constexpr std::uint16_t storage_version = 1;

// Fails as `damaged` if the file ends too soon.
Result<> read_exactly(File& file, std::uint64_t offset, std::span<std::uint8_t> into);

// A checksum and the version, then the payload.
Bytes wrap(ByteSpan payload);
Result<ByteSpan> unwrap(ByteSpan wrapped);

class TierAccess;

struct Folder {
  Disk* disk = nullptr;
  std::string path;
  std::shared_ptr<TierAccess> tier;  // If files of a history that are not here may be in a tier.

  std::string path_of(std::string_view name) const { return fmt::format("{}/{}", path, name); }

  Result<Bytes> read(std::string_view name) const;

  // Durably. A crash leaves the old bytes or the new, so a bad checksum always means damage.
  Result<> replace(std::string_view name, ByteSpan bytes,
                   std::string_view draft = std::string_view()) const;

  template <class T>
  Result<> save(std::string_view name, const T& value) const {
    return replace(name, wrap(serialize(value)));
  }

  // Fails as `not_found`, as `damaged`, or for a reason that says nothing about the file.
  template <class T>
  Result<T> load(std::string_view name) const {
    const Bytes bytes = TRY(read(name));
    const Result<ByteSpan> payload = unwrap(bytes);
    if (!payload) {
      return fail(payload.error().code, "{}: {}", path_of(name), payload.error().message);
    }
    return deserialize<T>(*payload);
  }
};

}  // namespace freezeframe::storage
