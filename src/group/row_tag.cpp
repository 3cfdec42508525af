#include "group/row_tag.h"

// The newer interface allocates twice for each hash, and takes several times as long on cold
// caches.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <array>

#include "base/check.h"
#include "base/codec.h"

namespace freezeframe::protocol {

// SHA-256 of the key and the row. So little of it is shown that it cannot be extended.
RowTag tag_of(const Row& row, GroupId group, const RowKey& key) {
  thread_local Bytes bytes;
  bytes.clear();
  codec::Writer writer(bytes);
  writer.put(key.high);
  writer.put(key.low);
  writer.put(group);
  writer.put(row.from);
  writer.put(row.epoch);
  writer.put(row.entries);
  writer.put(row.sealed);
  writer.put(row.any_two);
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256_CTX hash;
  SHA256_Init(&hash);
  SHA256_Update(&hash, bytes.data(), bytes.size());
  SHA256_Final(digest.data(), &hash);
  return load<RowTag>(digest.data());
}

}  // namespace freezeframe::protocol
