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
// the rest. `earlier` are its sensor's, oldest first.
std::vector<ImportPiece> cut_into_pieces(formats::Recording recording,
                                         std::span<const ImportedRows> earlier);

// Whether it has the first or the last of those rows.
bool holds_an_end_of(const formats::Recording& recording, const ImportedRows& rows);

// Takes out one row for each that `other` has too, however it rounds the time. Both are sorted.
// Gives how many.
std::size_t drop_rows_of(const formats::Recording& other, formats::Recording& recording);

}  // namespace freezeframe
