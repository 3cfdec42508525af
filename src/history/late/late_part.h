// The last part of a block: its rejected records, and the reason for each.
#pragma once

#include "freezeframe/records.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {

// A gateway that returns with a backlog may reject any number under one seal, and a block cannot
// end between those. So they may take several tables, of up to `table_max` each.
void put_late_part(Bytes& out, const Records& records, const std::vector<Verdict>& reasons,
                   std::size_t table_max = table_records_max);

Result<> get_late_part(ByteSpan bytes, Records& records, std::vector<Verdict>& reasons);

}  // namespace freezeframe::storage
