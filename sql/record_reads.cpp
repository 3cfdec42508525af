// The functions that give records.
#include <sched.h>

#include <set>

#include "base/glob.h"
#include "client/span_parts.h"
#include "freezeframe/grid.h"
#include "table_read.h"
#include "tables/range_rows.h"
#include "web/read_arguments.h"

namespace freezeframe::sql {
namespace {

using tables::RecordKind;
using tables::RecordTable;
using tables::Rows;

constexpr int threads_max = 8;

using ReadRecords = std::function<Result<>(const ReadOptions&, const RecordTable&, const Give&)>;

// A read leaves out a sensor that has none of its channels, and the rows of a table must not depend
// on which columns are used. So such a sensor adds one of its own. Empty if all must be read.
std::vector<std::string> channels_for(const CatalogView& catalog, std::set<std::string> names) {
  for (const SensorId id : catalog.sensors) {
    const std::vector<Channel>& channels = catalog.dataset->find(id)->schema->channels;
    if (channels.empty()) return {};
    const auto is_named = [&](const Channel& channel) { return names.contains(channel.name); };
    if (std::ranges::none_of(channels, is_named)) names.insert(channels.front().name);
  }
  std::vector<std::string> globs(names.begin(), names.end());
  if (std::ranges::any_of(globs, is_pattern) || !check_patterns(globs)) return {};
  return globs;
}

Result<TableRead> read_records(Use use, RecordKind kind, const ReadRecords& read) {
  const bool is_long = TRY(use.named.take_flag("long"));
  const Instant end = use.instants.back();
  const ReadOptions options = TRY(options_for_parts(*use.reader, end, use.options));
  const CatalogView catalog = TRY(use.reader->catalog_at(end, options));
  const auto scan_of = [=](const ReadOptions& chosen, const CatalogView& view) {
    const auto table = std::make_shared<const RecordTable>(view, kind, is_long);
    return Scan{table->specs(), [=](const Give& give) { return read(chosen, *table, give); }};
  };
  Scan whole = scan_of(options, catalog);
  if (is_long) return TableRead{whole};
  return TableRead{whole, [=](std::span<const std::size_t> columns) -> Result<Scan> {
                     std::set<std::string> names;
                     for (const std::size_t column : columns)
                       names.insert(whole.specs[column].channel);
                     names.erase("");
                     ReadOptions fewer = options;
                     fewer.channels = channels_for(catalog, std::move(names));
                     if (fewer.channels.empty()) return whole;
                     const CatalogView narrow = TRY(use.reader->catalog_at(end, fewer));
                     // The name of a derived channel selects every sensor that it fits.
                     return narrow.sensors == catalog.sensors ? scan_of(fewer, narrow) : whole;
                   }};
}

}  // namespace

unsigned threads_to_read() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? std::min(CPU_COUNT(&cores), threads_max)
                                                         : threads_max;
}

Result<TableRead> read_at(Use use) {
  const auto read = [use](const ReadOptions& options, const RecordTable& table,
                          const Give& give) -> Result<> {
    const Picture picture = TRY(use.reader->at(use.instants[0], options));
    Rows rows(table.specs().size());
    TRY(table.stream({.records = *picture.records, .at = picture.at}, rows, give));
    return give(rows);
  };
  TableRead table = TRY(read_records(use, RecordKind::picture, read));
  table.notices = [use] {
    const Result<Picture> picture = use.reader->at(use.instants[0], use.options);
    if (picture) return find_notices(*use.reader, *picture, use.options, Caller::library);
    return std::vector{Notice{"gaps", "it was not checked: " + picture.error().message}};
  };
  return table;
}

Result<TableRead> read_range(Use use) {
  const std::optional<Duration> step = TRY(parse_step(use.named.take("every")));
  const auto read = [use, step](const ReadOptions& options, const RecordTable& table,
                                const Give& give) -> Result<> {
    if (!step) {
      TRY(tables::stream_rows(
          {*use.reader, use.instants[0], use.instants[1], options, RangeOrder::stored}, table,
          {tables::rows_in_a_batch(table.specs())}, give));
      return {};
    }
    Rows rows(table.specs().size());
    TRY(pictures_every(*use.reader, use.instants[0], use.instants[1], *step, options,
                       [&](const Picture& each) {
                         return table.stream({.records = *each.records, .at = each.at}, rows, give);
                       }));
    return give(rows);
  };
  TableRead table = TRY(read_records(use, step ? RecordKind::pictures : RecordKind::range, read));
  table.notices = [use, step] {
    if (!step) return notices_of_span(use);
    return find_series_notices(*use.reader, use.instants[0], use.instants[1], step, use.options,
                               Caller::library);
  };
  return table;
}

}  // namespace freezeframe::sql
