#include "reader/scan_page.h"

#include "base/check.h"
#include "history/blocks/pages.h"
#include "history/reading/page.h"
#include "reader/gatherer.h"
#include "wire/records_encoding.h"

namespace freezeframe::reads {
namespace {

bool is_left_out(const std::vector<bool>& left_out, SensorId sensor) {
  return raw(sensor) < left_out.size() && left_out[raw(sensor)];
}

// Only the pages from around a change of class have such records.
void drop_left_out(ScanPage& page, const std::vector<bool>& left_out) {
  std::vector<std::uint32_t> rows;
  std::vector<Verdict> reasons;
  for (std::uint32_t row = 0; row < page.records.size(); ++row) {
    if (is_left_out(left_out, page.records.key(row).sensor)) continue;
    rows.push_back(row);
    if (!page.reasons.empty()) reasons.push_back(page.reasons[row]);
  }
  if (rows.size() == page.records.size()) return;
  Records all;
  CHECK(decode_records(page.bytes.span(), all), "records that parse can be decoded");
  Records kept;
  kept.append(all, rows);
  page.bytes = SharedBytes(encoded(kept));
  page.reasons = std::move(reasons);
  CHECK(page.records.parse(page.bytes.span()), "records parse as they were encoded");
}

bool is_sound(const Layout& layout) {
  const auto has_its_size = [](const Field& field) {
    return is_known(field.type) && field == field_of(field.type, field.size);
  };
  return std::ranges::all_of(layout, has_its_size) && size_of(layout) <= values_size_max;
}

Result<> list_runs(const StoredRuns& stored, const std::vector<bool>& left_out, ScanPage& page) {
  const auto malformed_runs = [] { return fail(ErrorCode::damaged, "its runs are malformed"); };
  page.bytes = stored.bytes;
  Records known;
  codec::Reader all(page.bytes.span());
  for (const auto& [size, layouts, has_checksums] : stored.sections) {
    if (!std::ranges::all_of(layouts, is_sound)) return malformed_runs();
    std::vector<std::uint32_t> numbers;
    numbers.reserve(layouts.size());
    for (const Layout& layout : layouts) numbers.push_back(known.intern(layout));
    for (codec::Reader section(all.take(size)); !section.at_end();) {
      storage::SensorRun run = TRY(storage::next_sent_run(section, *page.plan, has_checksums));
      if (numbers.size() != 1 && run.layout >= numbers.size()) return malformed_runs();
      run.layout = numbers[numbers.size() == 1 ? 0 : run.layout];
      if (is_left_out(left_out, run.sensor)) continue;
      page.records_in_runs += run.count;
      page.runs.push_back(run);
    }
  }
  if (!all.ok() || !all.at_end()) return malformed_runs();
  page.layouts = std::move(known.layouts);
  return {};
}

}  // namespace

Result<std::shared_ptr<ScanPage>> check_page(const Question& asked, const Answer& answer,
                                             std::shared_ptr<const ChannelPlan> plan,
                                             const std::vector<bool>& left_out) {
  const RangeQuery& query = range_of(asked.query);
  const auto* range = std::get_if<RangeAnswer>(&answer.content.body);
  const auto* late = std::get_if<LateQuery>(&asked.query);
  if (range == nullptr && late != nullptr && late->want == LateQuery::Want::logged_entries) {
    return fail(ErrorCode::unavailable,
                "node {} runs release 0.8.0, which is too old to feed late records. Upgrade it",
                raw(answer.from));
  }
  if (range == nullptr) return malformed(answer);
  auto page = std::make_shared<ScanPage>();
  page->after = *std::max(query.after, {storage::position_through(query.from)});
  page->through = range->next.value_or(storage::position_through(query.to));
  page->is_last = !range->next && !query.is_piece;
  page->group = asked.group;
  page->plan = std::move(plan);
  if (range->runs) {
    if (query.run_bytes_max == 0) return malformed(answer);
    TRY(list_runs(*range->runs, left_out, *page));
    return page;
  }
  if (!page->records.parse(range->records.span()) ||
      range->reasons.size() != (late != nullptr ? page->records.size() : 0)) {
    return malformed(answer);
  }
  page->bytes = range->records;
  page->reasons = range->reasons;
  if (!left_out.empty()) drop_left_out(*page, left_out);
  return page;
}

}  // namespace freezeframe::reads
