#include "query/late_view.h"

#include "history/late_log.h"
#include "history/page.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

void flag_as_late(Records& records) {
  for (std::uint32_t& flags : records.flags) flags |= flag::late;
}

// The first entries of a range.
Result<RangePage> late_page(Sources& sources, BatchReader& reader, const RangeQuery& query) {
  PageBuilder builder(query);
  const LateLog::Scan scan{start_of(query), query.to, query.sensors, query.revision,
                           [&](Instant time) { return builder.has_room_for(time); }};
  const auto take = [&](const LateEntries& entries, std::span<const std::uint32_t> rows) {
    LateEntries some = entries.only(rows);
    // What is left only for the sake of a picture has expired all the same.
    some.keep_where([&, &base = sources.tree.base()](std::size_t row) {
      return base.keeps_entry(some.logged[row], some.records.stamp[row], some.shows(row));
    });
    builder.add(some.records, some.reasons);
    return Result<>();
  };
  TRY(LateLog(sources, sources.tree, reader).scan(scan, take));
  return builder.finish();
}

std::optional<RangePosition> next_after(const RangePage& page) {
  if (!page.cut_short) return {};
  return position_of(page.records, page.records.size() - 1);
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

// Each of the two pages is whole up to some position, and so is their merge up to the lesser.
Result<AnswerBody> answer_with_late(Sources& sources, BatchReader& reader,
                                    const RangeQuery& query) {
  RangePage late = TRY(late_page(sources, reader, query));
  std::optional<RangePosition> next = next_after(late);
  RangeQuery part = query;
  if (next) part.to = next->stamp.instant;
  Interruptions interruptions;
  for (std::size_t row = 0; asks_for_changes(query) && row < late.records.size(); ++row) {
    interruptions[late.records.sensor[row]].push_back(late.records.stamp[row]);
  }
  RangeAnswer saved = TRY(saved_page(sources, reader, part, std::move(interruptions)));
  if (late.records.empty()) return saved;
  if (saved.next) next = std::min(*saved.next, next.value_or(*saved.next));

  Records records;
  TRY(decode_records(saved.records.span(), records));
  flag_as_late(late.records);
  records.append(late.records, 0, late.records.size());
  std::vector<std::uint32_t> order = range_order(records);
  while (next && !order.empty() && position_of(records, order.back()) > *next) order.pop_back();
  Records merged;
  merged.append(records, order);
  return RangeAnswer{SharedBytes(encoded(merged)), next};
}

Result<std::vector<SensorId>> sensors_with_late(Sources& sources, BatchReader& reader,
                                                const LateQuery& query) {
  const RangeQuery& range = query.range;
  LateLog log(sources, sources.tree, reader);
  if (query.want == LateQuery::Want::sensors_in_span) {
    return log.sensors_in(range.from, range.to, range.sensors);
  }
  if (sources.rejected.empty() && sources.tree.base().late.files.empty()) return {};
  const Records picture = TRY(picture_at(sources, reader, {range.to, range.sensors}));
  return TRY(log.latest(picture, range.to, range.sensors, end_of_time)).sensor;
}

Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const LateQuery& query) {
  RangePage page = TRY(late_page(sources, reader, query.range));
  return RangeAnswer{SharedBytes(encoded(page.records)), next_after(page), std::move(page.reasons)};
}

}  // namespace freezeframe::storage
