// The other design of rewriting: one replica writes a block, and its peers fetch it. These are the
// peers' parts, to be timed. model/shared_block.pml has the rule by which they free their logs.
#pragma once

#include "history/blocks/tree_file.h"
#include "wire/batch_view.h"

namespace freezeframe::storage_bench {

// Sends the files over TCP on loopback. The other end checks each, and saves it.
void fetch(const storage::Folder& from, std::span<const storage::FileRef> files,
           const storage::Folder& to);

// A sum over records, whatever their order. It is far cheaper than a digest: a record's key and
// times give a multiplier, by which each word of its values is weighted.
std::uint64_t fingerprint_of(const BatchView& batch);

// The same for a block's own records. It leaves out the carried records, the slices' starts and
// digests, and the index, all of which a whole check would have to compare too.
std::uint64_t fingerprint_of(storage::TreeFile& block);

}  // namespace freezeframe::storage_bench
