// What a query of any kind asks for, and whether it is sound.
#pragma once

#include "wire/query.h"

namespace freezeframe::storage {

const Selection& selection_of(const Query& query);

// `entries` for a query that is not of the late log.
LateQuery::Want late_want_of(const Query& query);

bool is_of_an_instant(const Query& query);

// Queries come from the network, so they may hold any numbers. This clamps them, or refuses.
Result<> make_safe(Query& query);

// The instants whose history it needs.
Hold span_of(const Query& query);

}  // namespace freezeframe::storage
