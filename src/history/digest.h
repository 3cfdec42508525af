// A snapshot's digest: the sum of a 128-bit hash of each record. docs/stored-formats.md defines it.
#pragma once

#include "log/entry.h"
#include "wire/query.h"
#include "wire/table_view.h"

namespace freezeframe::storage {

// Of the records stamped in (after, through].
DigestSum digest_of(const Records& records, Instant after, Instant through);

// Of a whole table, read where it lies. It also makes `stamps` cover the table's.
DigestSum digest_of(const TableView& table, TimeSpan& stamps);

}  // namespace freezeframe::storage
