#include "wire/batch_view.h"

#include "base/columns.h"
#include "base/vectorised.h"
#include "wire/body_parts.h"
#include "wire/records_encoding.h"
#include "wire/sheet_writer.h"

namespace freezeframe {
namespace {

Result<SharedBytes> sheets_from_table(ByteSpan table) {
  Records records;
  TRY(decode_records(table, records));
  if (records.empty()) return SharedBytes();
  SheetWriter writer;
  writer.add(records);
  return SharedBytes(writer.finish().bytes);
}

// The columns have room for it.
[[gnu::always_inline]] inline void set_rows(Records& records, std::size_t first,
                                            const Streak& streak, std::uint32_t layout) {
  const auto set = [&]<class T>(std::vector<T>& column, auto entry) {
    T* __restrict to = column.data() + first;
    for (std::size_t i = 0; i < streak.count; ++i) to[i] = entry(i);
  };
  const auto same = [](auto value) { return [value](std::size_t) { return value; }; };
  set(records.sensor, same(streak.sensor));
  set(records.session, same(streak.session));
  set(records.logical, same(streak.logical));
  set(records.flags, same(streak.flags));
  set(records.layout, same(layout));
  set(records.seq, [line = streak.seqs](std::size_t i) { return line[i]; });
  set(records.stamp, [line = streak.stamps](std::size_t i) { return Instant{Duration(line[i])}; });
  set(records.time, [line = streak.times](std::size_t i) { return SensorTime{Duration(line[i])}; });
  set(records.offset,
      [line = Line{records.values.size(), streak.values_size}](std::size_t i) { return line[i]; });
  records.values.insert(records.values.end(), streak.values,
                        streak.values + streak.count * streak.values_size);
}

VECTORISED void expand(const BatchView& view, const BatchView::Sensors& sensors, Records& records) {
  std::size_t count = sensors ? 0 : view.saved();
  if (sensors) view.for_each_streak(sensors, [&](const Streak& streak) { count += streak.count; });
  for_each_plain_column([&](auto column) { (records.*column).resize(count); });
  records.layout.resize(count);
  records.offset.resize(count);
  records.values.clear();
  records.layouts.clear();
  const Layout* last = nullptr;
  std::uint32_t layout = 0;
  std::size_t row = 0;
  view.for_each_streak(sensors, [&](const Streak& streak) {
    if (std::exchange(last, streak.layout) != streak.layout) layout = records.intern(*last);
    set_rows(records, std::exchange(row, row + streak.count), streak, layout);
  });
}

}  // namespace

Result<BatchView> BatchView::parse(const Batch& batch, bool passed) {
  const SharedBytes& body = batch.body;
  BatchView view;
  view.batch_.body = body;
  if (body.empty()) return view;
  const BodyParts parts = TRY(split_body(body.span()));
  TRY(decode_rest(parts.rest, view.rest_));
  if (!parts.in_sheets) view.converted_ = TRY(sheets_from_table(parts.saved));
  for (codec::Reader in(parts.in_sheets ? parts.saved : view.converted_.span()); !in.at_end();) {
    Sheet& sheet = view.sheets_.emplace_back();
    if (!sheet.get(in) || (view.saved_ += sheet.records()) > table_records_max ||
        !(passed || sheet.check_streaks()))
      return fail(ErrorCode::invalid, "sheet {} is cut short or malformed", view.sheets_.size());
    if (passed) sheet.trust_streaks(batch.least, batch.greatest);
    view.batch_.least = std::min(view.batch_.least, sheet.least());
    view.batch_.greatest = std::max(view.batch_.greatest, sheet.greatest());
  }
  return view;
}

Result<std::shared_ptr<const BatchView>> BatchView::of(const Batch& batch, bool passed) {
  Result<BatchView> view = parse(batch, passed);
  if (!view) {
    return fail(ErrorCode::invalid, "batch {} of stream {}: {}", batch.number, raw(batch.stream),
                view.error().message);
  }
  if (view->batch_.least != batch.least || view->batch_.greatest > batch.greatest) {
    return fail(ErrorCode::invalid, "batch {} of stream {} misstates the span of its stamps",
                batch.number, raw(batch.stream));
  }
  if (batch.side && (view->saved_ > 0 || !view->rest_.is_only_rejections())) {
    return fail(ErrorCode::invalid, "batch {} of side stream {} has more than rejected records",
                batch.number, raw(batch.stream));
  }
  view->batch_ = batch;
  return std::make_shared<const BatchView>(std::move(*view));
}

std::size_t BatchView::next_selected(const Sheet& sheet, std::size_t i,
                                     std::span<const SensorId>& sensors) {
  while (i < sheet.size() && !sensors.empty() && sheet.sensor(i) != sensors.front()) {
    if (sheet.sensor(i) < sensors.front()) {
      i = sheet.lower_bound(sensors.front(), i);
    } else if (sensors.size() > 1 && sensors[1] >= sheet.sensor(i)) {
      sensors = sensors.subspan(1);
    } else {
      sensors = {std::ranges::lower_bound(sensors, sheet.sensor(i)), sensors.end()};
    }
  }
  return sensors.empty() ? sheet.size() : i;
}

std::optional<Record> BatchView::find(const Key& key) const {
  for (const Sheet& sheet : sheets_) {
    for (std::size_t i = sheet.lower_bound(key.sensor);
         i < sheet.size() && sheet.sensor(i) == key.sensor; ++i) {
      const Streak streak = sheet[i];
      std::uint32_t place = 0;
      for (std::uint32_t left = streak.count; left > 1; left -= left / 2)
        place += streak.seqs[place + left / 2] <= key.seq ? left / 2 : 0;
      if (streak[place].key == key) return streak[place];
    }
  }
  return std::nullopt;
}

void BatchView::get_saved(Records& records, const Sensors& sensors) const {
  expand(*this, sensors, records);
}

void BatchView::get_content(BatchContent& content) const {
  get_saved(content.saved);
  content.rejected = rest_.rejected;
  content.reasons = rest_.reasons;
  content.notes = rest_.notes;
  content.edits = rest_.edits;
}

}  // namespace freezeframe
