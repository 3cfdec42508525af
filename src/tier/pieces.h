// Writing, reading and deleting the objects that are named by their checksums. Every call blocks.
#pragma once

#include <set>

#include "base/object_store.h"
#include "tier/keys.h"

namespace freezeframe::tier {

// It mends one that is there, and is damaged.
Result<Piece> put_piece(ObjectStore& store, const std::string& folder, std::uint64_t order,
                        ByteSpan bytes);
// Fails as `damaged` if it is missing too.
Result<Bytes> get_piece(ObjectStore& store, const std::string& folder, const Piece& piece);

template <class T>
Result<T> load_piece(ObjectStore& store, const std::string& folder, const Piece& piece) {
  return deserialize<T>(TRY(get_piece(store, folder, piece)));
}

// Looks for damage among pieces that are relied on for a long time.
class PieceWatch {
 public:
  // Gives all that are missing. It reads only a few megabytes at each call, and so takes a few
  // calls to find one that is damaged.
  Result<std::set<Piece>> find_unsound(ObjectStore& store, const std::string& folder,
                                       const std::set<Piece>& pieces);

 private:
  Piece last_read_;
};

// Those that are not `kept` and come before `order`. A later one may be about to be listed.
Result<> remove_pieces(ObjectStore& store, const std::string& folder, std::uint64_t order,
                       const std::set<Piece>& kept);

}  // namespace freezeframe::tier
