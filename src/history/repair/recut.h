// Making a block for exactly some span, from records that are stored otherwise.
#pragma once

#include "history/replica_store.h"

namespace freezeframe::storage {

// What `cut_from_log` needs for that span.
Sources log_of(const ReplicaStore& store, Hold span);

// Every other call blocks. The new files are durable, but no base lists them.

Result<> check_room_to_write(const Folder& folder, const HistoryShape& shape);

Result<FileRef> cut_from_block(const Folder& folder, const HistoryShape& shape,
                               const FileRef& source, Hold span);

Result<std::vector<FileRef>> cut_from_log(const HistoryShape& shape, Sources& log, Hold span);

Result<> differing_digests();

}  // namespace freezeframe::storage
