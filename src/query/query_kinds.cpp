#include "query/query_kinds.h"

#include <algorithm>

#include "base/fail.h"
#include "base/overloaded.h"
#include "history/reading/page.h"
#include "log/spans.h"

namespace freezeframe::storage {
namespace {

Result<> check_thresholds(const Selection& sensors, const ChannelPlan& plan) {
  if (!sensors || !has_thresholds(plan)) return {};
  std::size_t count = 0;
  for (const SensorId sensor : *sensors) count += run_for(plan, sensor).thresholds.size();
  if (count <= thresholds_max) return {};
  return fail(ErrorCode::usage, "a query may follow {} thresholds, and this has {}", thresholds_max,
              count);
}

Result<> check_rivals(const Query& query) {
  if (!tells_of_rivals(query)) return {};
  if (!revision_of(query)) return fail(ErrorCode::usage, "rows give way only at a revision");
  const auto order = [](const GivenWay& rows) { return sensor_then_position(rows.first); };
  if (!std::ranges::is_sorted(*given_way_of(query), {}, order))
    return fail(ErrorCode::usage, "the rows that have given way must be sorted");
  const auto* picture = std::get_if<PictureQuery>(&query);
  const auto is_sound = [](const FileRow& row) {
    const auto [least, greatest] =
        std::minmax({row.position.stamp.instant, Instant(row.time.time_since_epoch())});
    return least > beginning_of_time && greatest < end_of_time;
  };
  if (picture == nullptr || std::ranges::all_of(picture->doubted, is_sound)) return {};
  return fail(ErrorCode::usage, "a row's time is out of range");
}

}  // namespace

const Selection& selection_of(const Query& query) {
  static const Selection everything;
  return std::visit(
      Overloaded{[](const DigestQuery&) -> const Selection& { return everything; },
                 [](const LateQuery& late) -> const Selection& { return late.range.sensors; },
                 [](const auto& other) -> const Selection& { return other.sensors; }},
      query);
}

LateQuery::Want late_want_of(const Query& query) {
  const auto* late = std::get_if<LateQuery>(&query);
  const bool is_notice = late != nullptr && late->want != LateQuery::Want::logged_entries;
  return is_notice ? late->want : LateQuery::Want::entries;
}

bool is_of_an_instant(const Query& query) {
  if (late_want_of(query) == LateQuery::Want::sensors_in_picture) return true;
  return std::holds_alternative<PictureQuery>(query) || std::holds_alternative<DigestQuery>(query);
}

Result<> make_safe(Query& query) {
  const auto clamp = [](Instant& instant) {
    instant = std::clamp(instant, beginning_of_time, end_of_time);
  };
  const auto clamp_span = [&](auto& span) -> Result<> {
    clamp(span.from);
    clamp(span.to);
    if (span.from > span.to) return fail(ErrorCode::usage, "the span ends before it starts");
    return {};
  };
  const auto clamp_range = [&](RangeQuery& range) {
    range.records_max = std::clamp(range.records_max, 1U, page_records_max);
    if (range.after) clamp(range.after->stamp.instant);
    return clamp_span(range);
  };
  if (const Selection& sensors = selection_of(query);
      sensors && std::ranges::adjacent_find(*sensors, std::greater_equal()) != sensors->end()) {
    return fail(ErrorCode::usage, "the sensors of a query must be sorted and distinct");
  }
  if (!std::ranges::is_sorted(channels_of(query), {}, &ChannelRun::first)) {
    return fail(ErrorCode::usage, "the channels of a query must be sorted by sensor");
  }
  TRY(check_thresholds(selection_of(std::as_const(query)), channels_of(query)));
  TRY(check_rivals(query));
  if (std::vector<Hold>* lost = left_out_of(query)) {
    for (Hold& span : *lost) TRY(clamp_span(span));
    *lost = merged(std::move(*lost));
  }
  return std::visit(Overloaded{[&](RangeQuery& range) { return clamp_range(range); },
                               [&](LateQuery& late) -> Result<> {
                                 late.range.revision.reset();
                                 TRY(clamp_span(late.logged));
                                 return clamp_range(late.range);
                               },
                               [&](SummaryQuery& summary) -> Result<> {
                                 if (summary.points > 0) return clamp_span(summary);
                                 return fail(ErrorCode::usage, "a summary needs at least 1 point");
                               },
                               [&](auto& instant) -> Result<> {
                                 clamp(instant.at);
                                 return {};
                               }},
                    query);
}

Hold span_of(const Query& query) {
  Hold span{instant_needed(query), instant_needed(query)};
  if (const auto* range = std::get_if<RangeQuery>(&query)) span.from = start_of(*range);
  if (const auto* summary = std::get_if<SummaryQuery>(&query)) span.from = summary->from;
  if (const auto* late = std::get_if<LateQuery>(&query)) {
    const bool of_a_picture = late->want == LateQuery::Want::sensors_in_picture;
    span = {of_a_picture ? late->range.to : late->range.from, late->range.to};
  }
  return {std::min(span.from, span.to), span.to};
}

}  // namespace freezeframe::storage
