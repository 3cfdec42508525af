#include "tier/pieces.h"

namespace freezeframe::tier {

Result<Piece> put_piece(ObjectStore& store, const std::string& folder, std::uint64_t order,
                        ByteSpan bytes) {
  const Piece piece{order, checksum(bytes)};
  TRY(store.create(key_of(folder, piece), bytes));
  return piece;
}

Result<Bytes> get_piece(ObjectStore& store, const std::string& folder, const Piece& piece) {
  const std::string key = key_of(folder, piece);
  Result<Bytes> bytes = store.get(key, {});
  if (bytes ? checksum(*bytes) == piece.checksum : bytes.error().code != ErrorCode::not_found)
    return bytes;
  return fail(ErrorCode::damaged, "the object {} is {}", key, bytes ? "damaged" : "missing");
}

Result<> remove_pieces(ObjectStore& store, const std::string& folder, std::uint64_t order,
                       const std::set<Piece>& kept) {
  const std::vector<std::string> keys = TRY(store.list(folder, "", SIZE_MAX));
  for (const std::string& key : keys) {
    const std::optional<Piece> piece = piece_in(key);
    if (piece && piece->order < order && !kept.contains(*piece)) TRY(store.remove(key));
  }
  return {};
}

}  // namespace freezeframe::tier
