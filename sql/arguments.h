// A function's arguments, as the text that a command or a URL would have.
#pragma once

#include <map>

#include "duckdb_api.h"
#include "web/query.h"

namespace freezeframe::sql {

// Named arguments, for the uses that leave them out.
using Defaults = std::map<std::string, std::string>;

// A whole number is nanoseconds since 1970. A TIMESTAMP_NS is in UTC, as the functions' own columns
// are, unless the use itself names a zone.
Result<std::vector<std::string>> instants_given(duckdb_bind_info info,
                                                std::span<const char* const> names);

// A list stands for each of its items, and NULL for nothing.
Result<web::Query> named_given(duckdb_bind_info info, std::span<const char* const> names,
                               const Defaults& defaults);

}  // namespace freezeframe::sql
