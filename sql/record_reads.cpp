// The functions that give records.
#include <sched.h>

#include <atomic>
#include <future>
#include <set>

#include "base/glob.h"
#include "client/span_parts.h"
#include "freezeframe/grid.h"
#include "frontend/lost_notice.h"
#include "table_read.h"
#include "tables/record_table.h"
#include "web/read_arguments.h"

namespace freezeframe::sql {
namespace {

using tables::RecordKind;
using tables::RecordTable;
using tables::Rows;

constexpr int threads_max = 8;

// So that a thread whose part of the span is sparse goes on to another.
constexpr std::int64_t parts_per_thread = 2;

// A range with fewer records is not worth sharing out.
constexpr std::size_t lead_records = 1 << 15;

using ReadRecords = std::function<Result<>(const ReadOptions&, const RecordTable&, const Give&)>;

// A span may begin long before its records do. So the first of them are read alone, and only what
// is left, up to the last record, is cut into equal parts.
class ParallelRange {
 public:
  ParallelRange(Reader& reader, const ReadOptions& options, const RecordTable& table,
                const Give& give)
      : reader_(reader), options_(options), table_(table), give_(give) {}

  Result<> read(Instant from, Instant to) {
    from = TRY(read_lead(from, to));
    if (from == to) return {};
    const Picture last = TRY(reader_.at(to, options_));
    const Instant end =
        last.records->empty() ? to : std::max(from, std::ranges::max(last.records->stamp));
    const unsigned threads = threads_to_read();
    const std::int64_t parts = threads * parts_per_thread;
    const auto start_of = [&](std::int64_t part) {
      return part == parts ? to : from + (end - from) / parts * part;
    };
    std::atomic<std::int64_t> next = 0;
    const auto work = [&]() -> Result<> {
      for (std::int64_t part = next++; part < parts; part = next++) {
        Result<> read = read_part(start_of(part), start_of(part + 1));
        if (!read) next = parts;
        TRY(std::move(read));
      }
      return {};
    };
    std::vector<std::future<Result<>>> workers(threads);
    for (auto& worker : workers) worker = std::async(std::launch::async, work);
    for (auto& worker : workers) TRY(worker.get());
    return {};
  }

 private:
  // Gives the instant up to which it has read every record.
  Result<Instant> read_lead(Instant from, Instant to) {
    Rows rows(table_.specs().size());
    std::size_t count = 0;
    Instant reached = to;
    const Result<> read = reader_.range(from, to, options_, [&](const Records& page) -> Result<> {
      count += page.size();
      if (count < lead_records || page.empty() || page.stamp.front() == page.stamp.back())
        return table_.stream({page}, rows, give_);
      const std::size_t end =
          std::ranges::lower_bound(page.stamp, page.stamp.back()) - page.stamp.begin();
      TRY(table_.stream({page, 0, end}, rows, give_));
      reached = page.stamp.back() - Duration(1);
      return fail(ErrorCode::failed, "that is enough");
    });
    if (reached == to) TRY(read);
    TRY(give_(rows));
    return reached;
  }

  Result<> read_part(Instant from, Instant to) {
    Rows rows(table_.specs().size());
    TRY(reader_.range(from, to, options_,
                      [&](const Records& page) { return table_.stream({page}, rows, give_); }));
    return give_(rows);
  }

  Reader& reader_;
  const ReadOptions& options_;
  const RecordTable& table_;
  const Give& give_;
};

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
    if (!step)
      return ParallelRange(*use.reader, options, table, give)
          .read(use.instants[0], use.instants[1]);
    Rows rows(table.specs().size());
    TRY(pictures_every(*use.reader, use.instants[0], use.instants[1], *step, options,
                       [&](const Picture& each) {
                         return table.stream({.records = *each.records, .at = each.at}, rows, give);
                       }));
    return give(rows);
  };
  TableRead table = TRY(read_records(use, step ? RecordKind::pictures : RecordKind::range, read));
  table.notices = [use, step] {
    std::vector<Notice> notices = notices_of_span(use);
    if (!step) return notices;
    const LostNotice lost =
        find_lost_notice(*use.reader, use.instants[0], use.instants[1], *step, use.options);
    if (std::string text = lost.text(); !text.empty()) notices.push_back({"lost", std::move(text)});
    return notices;
  };
  return table;
}

}  // namespace freezeframe::sql
