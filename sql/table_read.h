// What each table function reads. Nothing here knows of DuckDB.
#pragma once

#include "freezeframe/reader.h"
#include "frontend/notices.h"
#include "tables/columns.h"
#include "web/query.h"

namespace freezeframe::sql {

using tables::ColumnSpec;

// Takes the rows, and leaves them empty. It blocks while the query is behind, and fails once that
// has ended. Any thread may call it.
using Give = std::function<Result<>(tables::Rows&)>;

struct Scan {
  std::vector<ColumnSpec> specs;  // Of the rows that it gives.
  std::function<Result<>(const Give&)> run;
};

using FindNotices = std::function<std::vector<Notice>()>;

struct TableRead {
  Scan whole;
  // If there is one, it gives a scan that has those columns, and perhaps fewer others.
  std::function<Result<Scan>(std::span<const std::size_t> columns)> narrowed;
  FindNotices notices;  // Of what its rows leave out. It may be empty.
};

// One use of a function in a query. Those of its arguments that every read has are taken already.
struct Use {
  std::shared_ptr<Reader> reader;
  ReadOptions options;
  std::vector<Instant> instants;
  web::Query named;
};

// How many parts of a range are read at once.
unsigned threads_to_read();

Result<TableRead> read_at(Use use);
Result<TableRead> read_range(Use use);
Result<TableRead> read_summary(Use use);
Result<TableRead> read_events(Use use);
Result<TableRead> read_sensors(Use use);
Result<TableRead> read_gaps(Use use);
Result<TableRead> read_late(Use use);
Result<TableRead> read_notices(Use use);

std::vector<Notice> notices_of_span(const Use& use, std::span<const std::string> conditions = {});

// An exception, such as for want of memory, must not reach DuckDB's C or end a thread.
template <class Work>
auto without_exceptions(const Work& work) -> decltype(work()) {
  try {
    return work();
  } catch (const std::exception& error) {
    return fail(ErrorCode::failed, "{}", error.what());
  }
}

}  // namespace freezeframe::sql
