// Writing, reading and deleting the objects that are named by their checksums. Every call blocks.
#pragma once

#include <set>

#include "base/object_store.h"
#include "tier/keys.h"

namespace freezeframe::tier {

Result<Piece> put_piece(ObjectStore& store, const std::string& folder, std::uint64_t order,
                        ByteSpan bytes);
// Fails as `damaged` if it is missing too.
Result<Bytes> get_piece(ObjectStore& store, const std::string& folder, const Piece& piece);

template <class T>
Result<T> load_piece(ObjectStore& store, const std::string& folder, const Piece& piece) {
  return deserialize<T>(TRY(get_piece(store, folder, piece)));
}

// Those that are not `kept` and come before `order`. A later one may be about to be listed.
Result<> remove_pieces(ObjectStore& store, const std::string& folder, std::uint64_t order,
                       const std::set<Piece>& kept);

}  // namespace freezeframe::tier
