// Finds, in a recording, the rows that earlier imports hold, so that none is stored twice.
#pragma once

#include "formats/recording.h"

namespace freezeframe {

struct ImportPiece {
  formats::Recording recording;  // By time.
  ImportedRows rows;
  bool known = false;  // It is one of the earlier ones, and so has their keys.
};

// Cuts `recording`, which is in file order, into each of `earlier` that it holds whole, and then
// the rest. `earlier` are its sensor's, oldest first. Fails with `unsafe` if the rest is a changed
// version of one of them.
Result<std::vector<ImportPiece>> cut_into_pieces(formats::Recording recording,
                                                 std::span<const ImportedRows> earlier);

}  // namespace freezeframe
