// Decodes what a SnapshotWriter made. It is safe on any bytes.
#pragma once

#include <functional>

#include "directory/catalog_state.h"

namespace freezeframe::directory {

class SnapshotLoader {
 public:
  // The sensors that `former` has keep their very schemas, by which printers know them.
  explicit SnapshotLoader(CatalogPtr former = {}, std::function<Result<>(ByteSpan)> on_note = {})
      : former_(std::move(former)), on_note_(std::move(on_note)) {}

  // Fails as `damaged` if the piece is, or is not the next; and as `invalid` if it cannot be
  // understood. The loader is then of no use.
  Result<> take(const SharedBytes& piece);

  bool is_done() const { return is_done_; }
  bool adds() const { return adds_; }  // As in a SnapshotOrder.
  CatalogState& state() { return state_; }

 private:
  class Items;

  CatalogPtr former_;
  std::function<Result<>(ByteSpan)> on_note_;
  CatalogState state_;
  std::uint64_t previous_ = 0;
  std::string dataset_;                   // That the next items are of.
  std::shared_ptr<const Schema> schema_;  // Of its last row.
  std::uint64_t next_id_ = 0;
  bool adds_ = false;
  bool is_done_ = false;
};

Result<CatalogState> load_snapshot(std::span<const SharedBytes> pieces);

// Gives the catalogue the sensors of a snapshot that `adds`, and is of the same version.
void add_sensors_of(const Catalog& addition, Catalog& catalog);

}  // namespace freezeframe::directory
