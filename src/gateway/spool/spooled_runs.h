// A backlog's way through the spool as runs, in the form of a batch. Each record costs a small part
// of what it does in a table of rows.
#pragma once

#include "gateway/spool/entry.h"

namespace freezeframe::gateway {

// Whether that form keeps all that is known of these records.
bool suits_runs(const RunTable& records);

// Nothing may be added to the table afterwards.
SharedBytes encode_runs(RunTable& records, SheetWriter& sheets);

// For an entry that this run wrote. False if it is not in that form, and then nothing has changed.
bool add_runs(const StoredBody& stored, RunTable& table, Layouts& layouts);

}  // namespace freezeframe::gateway
