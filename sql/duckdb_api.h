// DuckDB's stable C API, through the table of functions that it hands to an extension.
#pragma once

#define DUCKDB_EXTENSION_NAME freezeframe
#define DUCKDB_EXTENSION_API_VERSION_MAJOR 1
#define DUCKDB_EXTENSION_API_VERSION_MINOR 2
#define DUCKDB_EXTENSION_API_VERSION_PATCH 0
#include <duckdb_extension.h>

#include <absl/cleanup/cleanup.h>

DUCKDB_EXTENSION_EXTERN

namespace freezeframe::sql {

// Calls `use` with a logical type that lasts as long as the call.
void with_type(duckdb_type id, const auto& use) {
  duckdb_logical_type type = duckdb_create_logical_type(id);
  const absl::Cleanup destroy = [&] { duckdb_destroy_logical_type(&type); };
  use(type);
}

}  // namespace freezeframe::sql
