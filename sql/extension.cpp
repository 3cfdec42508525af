// Registers the table functions with DuckDB, and answers its calls. docs/sql.md describes them.
#include <boost/algorithm/string/case_conv.hpp>
#include <set>

#include "arguments.h"
#include "running_scan.h"
#include "session.h"
#include "vectors.h"

namespace freezeframe::sql {
namespace {

struct Function {
  const char* name = nullptr;
  int positional = 0;
  Session::Read read = nullptr;  // Null for the one that connects.
  std::vector<const char*> named;
  std::shared_ptr<Session> session;
};

// One run of a query.
struct Execution {
  RunningScan scan;
  std::vector<std::optional<std::size_t>> places;  // Among the scan's, of each column that is used.
};

// One thread's place in it.
struct Cursor {
  tables::Rows rows;
  std::size_t next_row = 0;
  std::vector<VectorFiller> fillers;
};

template <class T>
void destroy(void* object) {
  delete static_cast<T*>(object);
}

std::string message_of(const Error& error) {
  return fmt::format("{}: {}", name_of(error.code), error.message);
}

// SQL does not tell `va` from `Va`.
void declare_columns(duckdb_bind_info info, std::span<const ColumnSpec> specs) {
  std::set<std::string> taken;
  for (const ColumnSpec& spec : specs) {
    std::string name = spec.name;
    for (int number = 2; !taken.insert(boost::to_lower_copy(name)).second; ++number)
      name = fmt::format("{}:{}", spec.name, number);
    with_type(sql_type_of(spec.type),
              [&](auto type) { duckdb_bind_add_result_column(info, name.c_str(), type); });
  }
}

Result<> bind_use(duckdb_bind_info info) {
  const auto& function = *static_cast<const Function*>(duckdb_bind_get_extra_info(info));
  const std::vector<std::string> given = TRY(instants_given(info, function.named));
  const web::Query named = TRY(named_given(
      info, function.named, function.read != nullptr ? function.session->defaults() : Defaults()));
  TableRead read =
      TRY(function.read != nullptr ? function.session->bind(function.read, given, named)
                                   : function.session->connect(given.front(), named));
  declare_columns(info, read.whole.specs);
  duckdb_bind_set_bind_data(info, new TableRead(std::move(read)), destroy<TableRead>);
  return {};
}

Result<> start_scan(duckdb_init_info info) {
  const auto& read = *static_cast<const TableRead*>(duckdb_init_get_bind_data(info));
  std::vector<std::optional<std::size_t>> places(duckdb_init_get_column_count(info));
  std::vector<std::size_t> used;
  for (std::size_t i = 0; i < places.size(); ++i) {
    // To count rows, DuckDB may ask for a column that the table does not have.
    const std::size_t column = duckdb_init_get_column_index(info, i);
    if (column < read.whole.specs.size()) places[i] = used.emplace_back(column);
  }
  Scan scan = read.narrowed ? TRY(read.narrowed(used)) : read.whole;
  std::map<std::pair<std::string, std::string>, std::size_t> in_scan;
  for (std::size_t i = 0; i < scan.specs.size(); ++i)
    in_scan[{scan.specs[i].name, scan.specs[i].channel}] = i;
  for (std::optional<std::size_t>& place : places) {
    if (place)
      place = in_scan.at({read.whole.specs[*place].name, read.whole.specs[*place].channel});
  }
  // As many as DuckDB has. If the caller's own thread gets no share, it spins until the end.
  duckdb_init_set_max_threads(info, UINT16_MAX);
  duckdb_init_set_init_data(
      info, new Execution{RunningScan(std::move(scan), read.notices), std::move(places)},
      destroy<Execution>);
  return {};
}

Result<> fill_chunk(duckdb_function_info info, duckdb_data_chunk chunk) {
  auto& [scan, places] = *static_cast<Execution*>(duckdb_function_get_init_data(info));
  auto& [rows, next_row, fillers] =
      *static_cast<Cursor*>(duckdb_function_get_local_init_data(info));
  if (next_row == rows.count) {
    rows = TRY(scan.next());
    next_row = 0;
  }
  const std::size_t count = std::min<std::size_t>(rows.count - next_row, duckdb_vector_size());
  fillers.resize(places.size());
  for (std::size_t i = 0; i < places.size() && count > 0; ++i) {
    if (const std::optional<std::size_t> place = places[i])
      fillers[i].fill(duckdb_data_chunk_get_vector(chunk, i), scan.specs()[*place],
                      rows.columns[*place], next_row, count);
  }
  next_row += count;
  duckdb_data_chunk_set_size(chunk, count);
  return {};
}

void set_callbacks(duckdb_table_function made) {
  duckdb_table_function_set_bind(made, [](duckdb_bind_info info) {
    if (const Result<> done = without_exceptions([&] { return bind_use(info); }); !done)
      duckdb_bind_set_error(info, message_of(done.error()).c_str());
  });
  duckdb_table_function_set_init(made, [](duckdb_init_info info) {
    if (const Result<> done = without_exceptions([&] { return start_scan(info); }); !done)
      duckdb_init_set_error(info, message_of(done.error()).c_str());
  });
  duckdb_table_function_set_local_init(made, [](duckdb_init_info info) {
    duckdb_init_set_init_data(info, new Cursor, destroy<Cursor>);
  });
  duckdb_table_function_set_function(made, [](duckdb_function_info info, duckdb_data_chunk chunk) {
    if (const Result<> done = without_exceptions([&] { return fill_chunk(info, chunk); }); !done)
      duckdb_function_set_error(info, message_of(done.error()).c_str());
  });
}

bool add_function(duckdb_connection connection, const Function& function) {
  duckdb_table_function made = duckdb_create_table_function();
  const absl::Cleanup release = [&] { duckdb_destroy_table_function(&made); };
  duckdb_table_function_set_name(made, function.name);
  with_type(DUCKDB_TYPE_ANY, [&](auto any) {
    for (int i = 0; i < function.positional; ++i) duckdb_table_function_add_parameter(made, any);
    for (const char* name : function.named)
      duckdb_table_function_add_named_parameter(made, name, any);
  });
  duckdb_table_function_set_extra_info(made, new Function(function), destroy<Function>);
  duckdb_table_function_supports_projection_pushdown(made, true);
  set_callbacks(made);
  return duckdb_register_table_function(connection, made) == DuckDBSuccess;
}

bool add_functions(duckdb_connection connection) {
  const auto of_a_read = [](std::vector<const char*> names) {
    names.insert(names.end(),
                 {"cluster", "dataset", "sensors", "tag", "class", "channels", "alias", "derive",
                  "counts", "current_names", "with_late", "revision", "wait", "replica", "tz"});
    return names;
  };
  const auto of_a_listing = [](std::vector<const char*> names) {
    names.insert(names.end(), {"cluster", "dataset", "sensors", "tag", "class", "channels",
                               "current_names", "wait", "replica", "tz"});
    return names;
  };
  const auto of_an_answer = [&](std::vector<const char*> names) {
    names.push_back("warn");
    return of_a_read(std::move(names));
  };
  const auto session = std::make_shared<Session>();
  const std::vector<Function> functions{
      {"freezeframe_connect", 1, nullptr, {"tz", "with_late", "warn"}, session},
      {"freezeframe_at", 1, read_at, of_an_answer({"long"}), session},
      {"freezeframe_range", 2, read_range, of_an_answer({"long", "every", "allow_lost"}), session},
      {"freezeframe_summary", 2, read_summary, of_an_answer({"points", "every", "allow_lost"}),
       session},
      {"freezeframe_events", 2, read_events, of_an_answer({"where", "condition", "allow_lost"}),
       session},
      {"freezeframe_gaps", 2, read_gaps,
       of_a_listing({"with_late", "revision", "warn", "allow_lost"}), session},
      {"freezeframe_late", 2, read_late, of_a_listing({"long", "every_reason", "alias", "counts"}),
       session},
      {"freezeframe_notices", 2, read_notices, of_a_read({"allow_lost"}), session},
      {"freezeframe_sensors",
       0,
       read_sensors,
       {"cluster", "dataset", "sensors", "tag", "class", "channels", "long"},
       session}};
  return std::ranges::all_of(functions, std::bind_front(add_function, connection));
}

}  // namespace
}  // namespace freezeframe::sql

DUCKDB_EXTENSION_ENTRYPOINT(duckdb_connection connection, duckdb_extension_info /*info*/,
                            duckdb_extension_access* /*access*/) {
  return freezeframe::sql::add_functions(connection);
}
