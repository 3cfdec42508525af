// Indexes over the files of the late log, so that the base lists only a few however many there are.
//
// An index has files of one kind that follow each other, or indexes of such. Its outline covers
// theirs. Nothing beneath an index ever changes, so the index gives way to its children once the
// horizon reaches their first entry, or if one of them is damaged.
//
// The FileRef of an index, and of a file beneath one, has the span in which their entries were
// logged, upside down. That is how `is_above` and `keeps` know such a file.
#pragma once

#include "history/late/late_file.h"

namespace freezeframe::storage {

// Of such a FileRef. Any other might have been logged at any time.
inline TimeSpan logged_in(const FileRef& file) { return {file.to, file.from - 1ns}; }
FileRef as_beneath_an_index(FileRef file, TimeSpan logged);

// As the base lists it, once its index has gone.
LateRef as_a_root(LateRef child);

// All that follows blocks.

Result<LateRef> write_late_index(Tree& tree, FileCache<LateDetails>& cache,
                                 std::span<const LateRef> children);

Result<std::vector<LateRef>> children_of(Tree& tree, const LateRef& index);

// Visits the files with entries that are `wanted`, among these and beneath those that are.
Result<> for_each_late_file(Tree& tree, std::span<const LateRef> files,
                            const std::function<bool(const LateRef&)>& wanted,
                            const std::function<Result<>(const LateRef&)>& visit);

}  // namespace freezeframe::storage
