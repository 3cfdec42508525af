#include "tier/pieces.h"

namespace freezeframe::tier {

Result<Piece> put_piece(ObjectStore& store, const std::string& folder, std::uint64_t order,
                        ByteSpan bytes) {
  const Piece piece{order, checksum(bytes)};
  if (TRY(store.create(key_of(folder, piece), bytes))) return piece;
  const Result<Bytes> there = get_piece(store, folder, piece);
  if (!there && there.error().code != ErrorCode::damaged) return fail(there.error());
  if (!there) TRY(store.replace(key_of(folder, piece), bytes));
  return piece;
}

Result<Bytes> get_piece(ObjectStore& store, const std::string& folder, const Piece& piece) {
  const std::string key = key_of(folder, piece);
  Result<Bytes> bytes = store.get(key, {});
  if (bytes ? checksum(*bytes) == piece.checksum : bytes.error().code != ErrorCode::not_found)
    return bytes;
  return fail(ErrorCode::damaged, "the object {} is {}", key, bytes ? "damaged" : "missing");
}

Result<std::set<Piece>> PieceWatch::find_unsound(ObjectStore& store, const std::string& folder,
                                                 const std::set<Piece>& pieces) {
  constexpr std::size_t bytes_max = 12 << 20;
  std::set<Piece> unsound = pieces;
  if (pieces.empty()) return unsound;
  const std::vector<std::string> keys = TRY(store.list(folder, "", SIZE_MAX));
  for (const std::string& key : keys) {
    const std::optional<Piece> piece = piece_in(key);
    if (piece && key == key_of(folder, *piece)) unsound.erase(*piece);
  }
  for (std::size_t count = 0, bytes = 0; count < pieces.size() && bytes < bytes_max; ++count) {
    const auto next = pieces.upper_bound(last_read_);
    last_read_ = next != pieces.end() ? *next : *pieces.begin();
    const Result<Bytes> read = get_piece(store, folder, last_read_);
    if (!read && read.error().code != ErrorCode::damaged) return fail(read.error());
    if (!read) unsound.insert(last_read_);
    bytes += read ? read->size() : 0;
  }
  return unsound;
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
