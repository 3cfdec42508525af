// The functions that show what the other reads leave out.
#include "frontend/answer_output.h"
#include "table_read.h"
#include "tables/answer_tables.h"
#include "tables/record_table.h"

namespace freezeframe::sql {

using tables::Rows;

std::vector<Notice> notices_of_span(const Use& use, std::span<const std::string> conditions) {
  return find_notices(*use.reader, use.instants[0], use.instants[1], use.options, conditions,
                      Caller::library);
}

Result<TableRead> read_gaps(Use use) {
  const std::vector<ColumnSpec> specs = tables::gap_columns(use.options.is_with_late());
  const auto run = [=](const Give& give) -> Result<> {
    Rows rows(specs.size());
    tables::add_rows(rows, TRY(use.reader->gaps(use.instants[0], use.instants[1], use.options)));
    return give(rows);
  };
  const auto notices = [=] {
    return find_notices_beside_gaps(*use.reader, use.instants[0], use.instants[1], use.options,
                                    Caller::library);
  };
  return TableRead{.whole = {specs, run}, .notices = notices};
}

Result<TableRead> read_late(Use use) {
  const bool is_long = TRY(use.named.take_flag("long"));
  const bool every_reason = TRY(use.named.take_flag("every_reason"));
  const CatalogView catalog = TRY(use.reader->catalog_of_rejected(use.instants[1], use.options));
  const auto table =
      std::make_shared<const tables::RecordTable>(catalog, tables::RecordKind::rejected, is_long);
  const auto run = [=](const Give& give) -> Result<> {
    Rows rows(table->specs().size());
    const EachRejected add = [&](const Records& records, std::span<const Verdict> reasons) {
      return table->stream({.records = records, .reasons = reasons}, rows, give);
    };
    TRY(use.reader->rejected(use.instants[0], use.instants[1], use.options,
                             every_reason ? add : only_late(add)));
    return give(rows);
  };
  const auto notices = [=] {
    return find_late_log_notices(*use.reader, use.instants[0], use.instants[1], use.options);
  };
  return TableRead{.whole = {table->specs(), run}, .notices = notices};
}

// A notice that could not be checked has a row too, so no rows mean that all is well.
Result<TableRead> read_notices(Use use) {
  using enum tables::ColumnType;
  const std::vector<ColumnSpec> specs{
      {"kind", text}, tables::nullable({"sensor", text}), {"message", text}};
  const auto run = [=](const Give& give) -> Result<> {
    TRY(use.reader->catalog_at(use.instants[1], use.options));
    Rows rows(specs.size());
    for (const Notice& notice : notices_of_span(use)) {
      std::vector<std::optional<std::string>> sensors(notice.sensors.begin(), notice.sensors.end());
      if (sensors.empty()) sensors.emplace_back();
      for (const auto& sensor : sensors) tables::add_row(rows, notice.kind, sensor, notice.text);
    }
    return give(rows);
  };
  return TableRead{{specs, run}};
}

}  // namespace freezeframe::sql
