#include "query/late_view.h"

#include <numeric>

#include "history/late/late_log.h"
#include "history/reading/page.h"
#include "query/late_changes.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

void flag_as_late(Records& records) {
  for (std::uint32_t& flags : records.flags) flags |= flag::late;
}

// The first entries of a range.
Result<RangePage> late_page(Sources& sources, BatchReader& reader, const RangeQuery& query,
                            Instant logged_after = beginning_of_time) {
  PageBuilder builder(query);
  const LateLog::Scan scan{start_of(query),
                           query.to,
                           query.sensors,
                           query.revision,
                           [&](Instant time) { return builder.has_room_for(time); },
                           query.file_rows_only,
                           logged_after};
  const auto take = [&](const LateEntries& entries, std::span<const std::uint32_t> rows) {
    LateEntries some = entries.only(rows);
    // What is left only for the sake of a picture has expired all the same.
    some.keep_where([&, &base = sources.tree.base()](std::size_t row) {
      if (query.file_rows_only && !gives_way_across_groups(position_of(some.records, row).key))
        return false;
      return base.keeps_entry(some.logged[row], some.records.stamp[row], some.shows(row));
    });
    builder.add(some.records, some.reasons);
    return Result<>();
  };
  TRY(LateLog(sources, sources.tree, reader).scan(scan, take));
  return builder.finish();
}

// An entry is kept for at least as long as the instant at which it was logged.
Result<RangePage> logged_page(Sources& sources, BatchReader& reader, const LateQuery& query) {
  const Base& base = sources.tree.base();
  const auto [after, through] = query.logged;
  if (base.late.through < base.at())
    return fail(ErrorCode::overloaded, "it is indexing its late log after an upgrade");
  if (through > sources.late_frontier)
    return fail(ErrorCode::unstable, "late records may yet be logged by that instant");
  if (!base.keeps(after, through) || !common(base.late.incomplete, {query.logged}).empty()) {
    return fail(ErrorCode::expired,
                "late records that were logged after @{} are past the retention",
                after.time_since_epoch().count());
  }
  RangeQuery range = query.range;
  range.revision = through;
  return late_page(sources, reader, range, after);
}

std::optional<RangePosition> next_after(const RangePage& page) {
  if (!page.cut_short) return {};
  return position_of(page.records, page.records.size() - 1);
}

// Records in any order. It is whole up to `next`, and may have some beyond.
struct Page {
  Records records;
  std::optional<RangePosition> next;

  void add(const Records& more, std::optional<RangePosition> whole_to) {
    records.append(more, 0, more.size());
    if (whole_to) next = std::min(*whole_to, next.value_or(*whole_to));
  }
};

Result<Page> decoded(const RangeAnswer& answer) {
  Page page{.next = answer.next};
  TRY(decode_records(answer.records.span(), page.records));
  return page;
}

// The last page may have ended with a late record, and amid the saved ones of its instant.
Interruptions interruptions_at_start(const RangeQuery& query) {
  Interruptions interruptions;
  if (!query.after || !asks_for_changes(query)) return interruptions;
  for (const SensorId sensor : *query.sensors) interruptions[sensor] = {query.after->stamp.instant};
  return interruptions;
}

Result<Page> merged_page(Sources& sources, BatchReader& reader, RangeQuery query) {
  RangePage late = TRY(late_page(sources, reader, query));
  const std::optional<RangePosition> next = next_after(late);
  if (next) query.to = next->stamp.instant;
  Interruptions interruptions = interruptions_at_start(query);
  for (std::size_t row = 0; asks_for_changes(query) && row < late.records.size(); ++row) {
    interruptions[late.records.sensor[row]].push_back(late.records.stamp[row]);
  }
  const Page saved =
      TRY(decoded(TRY(saved_page(sources, reader, query, std::move(interruptions)))));
  flag_as_late(late.records);
  Page page{std::move(late.records), next};
  page.add(saved.records, saved.next);
  return page;
}

// Most sensors have no event in a page, and then only their first records are given.
Result<Page> changes_page(Sources& sources, BatchReader& reader, const RangeQuery& whole) {
  constexpr std::uint64_t entries_max = 1 << 20;
  if (!reader.may_block()) return would_block();
  RangeQuery query = whole;
  query.to = TRY(LateLog(sources, sources.tree, reader)
                     .end_of_first(entries_max, start_of(query), query.to, *query.revision));
  const Page saved =
      TRY(decoded(TRY(saved_page(sources, reader, query, interruptions_at_start(query)))));
  Page page{.next = saved.next};
  if (query.to < whole.to) page.add({}, position_through(query.to));
  if (saved.next) query.to = saved.next->stamp.instant;

  SteadySensors steady = TRY(find_steady(sources, query, saved.records));
  flag_as_late(steady.first_late);
  page.add(steady.first_late, {});
  for (std::size_t row = 0; row < saved.records.size(); ++row) {
    if (!selects(steady.others, saved.records.sensor[row]))
      page.records.push_back(saved.records[row]);
  }
  if (steady.others->empty()) return page;
  query.sensors = std::move(steady.others);
  const Page rest = TRY(merged_page(sources, reader, query));
  page.add(rest.records, rest.next);
  return page;
}

}  // namespace

Result<AnswerBody> answer_with_late(Sources& sources, BatchReader& reader,
                                    const PictureQuery& query) {
  Records picture = TRY(picture_at(sources, reader, query));
  Records late = TRY(LateLog(sources, sources.tree, reader)
                         .latest(picture, query.at, query.sensors, *query.revision));
  flag_as_late(late);
  Latest latest(std::move(picture));
  latest.offer(late, query.at);
  if (!query.omissions.empty()) latest = latest.without(query.omissions);
  return PictureAnswer{SharedBytes(encoded(latest.rows()))};
}

Result<AnswerBody> answer_with_late(Sources& sources, BatchReader& reader,
                                    const RangeQuery& query) {
  if (query.file_rows_only) {
    const RangePage rows = TRY(late_page(sources, reader, query));
    return RangeAnswer{SharedBytes(encoded(rows.records)), next_after(rows)};
  }
  Page page = TRY(asks_for_changes(query) ? changes_page(sources, reader, query)
                                          : merged_page(sources, reader, query));
  std::vector<std::uint32_t> order = range_order(page.records);
  while (page.next && !order.empty() && position_of(page.records, order.back()) > *page.next) {
    order.pop_back();
  }
  // It is made of several pages, and of the first late records of any number of sensors.
  for (std::size_t kept = 0, bytes = 0; kept + 1 < order.size(); ++kept) {
    if ((bytes += page.records.values_of(order[kept]).size()) < 2 * page_values_max) continue;
    page.next = position_of(page.records, order[kept]);
    order.resize(kept + 1);
  }
  if (order.size() < page.records.size() || !std::ranges::is_sorted(order)) {
    const Records unsorted = std::exchange(page.records, {});
    page.records.append(unsorted, order);
  }
  return RangeAnswer{SharedBytes(encoded(page.records)), page.next};
}

Result<QueryAnswer> find_rivalled(Sources& sources, BatchReader& reader,
                                  const PictureQuery& query) {
  const Layout no_channels;
  Records rows;
  for (const auto& [position, time] : query.doubted)
    rows.push_back({position.key, position.stamp, time, 0, &no_channels});
  std::vector<std::uint32_t> all(rows.size());
  std::iota(all.begin(), all.end(), 0);
  const std::vector<std::uint32_t> standing =
      TRY(LateLog(sources, sources.tree, reader).rows_that_stand(rows, all, *query.revision));
  QueryAnswer answer{.body = PictureAnswer{SharedBytes(encoded(Records()))},
                     .revision = query.revision};
  std::ranges::set_difference(all, standing, std::back_inserter(answer.rivalled));
  return answer;
}

Result<QueryAnswer> late_notice(Sources& sources, BatchReader& reader, const LateQuery& query) {
  const RangeQuery& range = query.range;
  LateLog log(sources, sources.tree, reader);
  QueryAnswer notice;
  if (query.want == LateQuery::Want::sensors_in_span) {
    notice.late_sensors = TRY(log.sensors_in(range.from, range.to, range.sensors));
    return notice;
  }
  if (sources.rejected.empty() && sources.tree.base().late.files.empty()) return notice;
  const Records picture = TRY(picture_at(sources, reader, {range.to, range.sensors}));
  const Records late = TRY(log.latest(picture, range.to, range.sensors, end_of_time));
  notice.late_sensors = late.sensor;
  for (std::size_t row = 0; row < late.size(); ++row)
    notice.late_latest.push_back(position_of(late, row));
  return notice;
}

Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const LateQuery& query) {
  RangePage page =
      TRY(query.want == LateQuery::Want::logged_entries ? logged_page(sources, reader, query)
                                                        : late_page(sources, reader, query.range));
  return RangeAnswer{SharedBytes(encoded(page.records)), next_after(page), std::move(page.reasons)};
}

}  // namespace freezeframe::storage
