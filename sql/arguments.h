// A function's arguments, as the text that a command or a URL would have.
#pragma once

#include "duckdb_api.h"
#include "web/query.h"

namespace freezeframe::sql {

// A whole number is nanoseconds since 1970.
Result<std::vector<std::string>> instants_given(duckdb_bind_info info);

// A list stands for each of its items, and NULL for nothing.
Result<web::Query> named_given(duckdb_bind_info info, std::span<const char* const> names);

}  // namespace freezeframe::sql
