#include "tables/answer_tables.h"

#include "base/bytes.h"
#include "text/channel_columns.h"
#include "text/quality_printer.h"

namespace freezeframe::tables {

std::vector<ColumnSpec> summary_columns() {
  using enum ColumnType;
  return {{"sensor", text},
          {"from", instant},
          {"to", instant},
          {"channel", text},
          {"count", int64},
          {"min", float64},
          {"mean", float64},
          {"max", float64},
          {"unit", text},
          {"bad", int64},
          nullable({"min:int64", int64}),
          nullable({"max:int64", int64})};
}

void add_rows(Rows& rows, const Summary& summary) {
  const Sensor& sensor = *summary.dataset->find(summary.sensor);
  const std::vector<Channel>& channels = sensor.schema->channels;
  for (std::size_t place = 0; place < summary.cells.size(); ++place) {
    const std::size_t window = place / channels.size();
    const Channel& channel = channels[place % channels.size()];
    const Summary::Cell& cell = summary.cells[place];
    std::optional<std::int64_t> least;
    std::optional<std::int64_t> greatest;
    if (place < summary.integers.size() && !summary.integers[place].empty()) {
      least = summary.integers[place].min;
      greatest = summary.integers[place].max;
    }
    add_row(rows, sensor.name, summary.windows[window].from, summary.windows[window].to,
            channel.name, cell.count, cell.min, cell.mean, cell.max, unit_label(channel), cell.bad,
            least, greatest);
  }
}

std::vector<ColumnSpec> event_columns() {
  using enum ColumnType;
  return {{"sensor", text},   {"channel", text},
          {"stamp", instant}, {"time", instant},
          {"value", float64}, {"begins", boolean},
          {"unit", text},     {"condition", text},
          {"flags", uint32},  nullable({"value:int64", int64})};
}

void add_rows(Rows& rows, std::span<const Event> events) {
  for (const Event& event : events) {
    std::optional<std::int64_t> exact;
    if (event.channel->field.type == ChannelType::int64)
      exact = load<std::int64_t>(event.stored.data());
    add_row(rows, event.sensor->name, event.channel->name, event.stamp, event.time, event.value,
            event.begins, unit_label(*event.channel), event.condition, event.flags, exact);
  }
}

std::vector<ColumnSpec> gap_columns(bool counts_late) {
  using enum ColumnType;
  std::vector<ColumnSpec> columns{{"sensor", text}, {"from", instant}, {"to", instant}};
  if (counts_late) columns.push_back({"late_records", int64});
  return columns;
}

void add_rows(Rows& rows, const Gaps& gaps) {
  for (const Gap& gap : gaps.gaps) {
    const std::string& name = gaps.dataset->find(gap.sensor)->name;
    gaps.counts_late ? add_row(rows, name, gap.from, gap.to, gap.late_records)
                     : add_row(rows, name, gap.from, gap.to);
  }
}

std::vector<ColumnSpec> quality_columns(const std::string& by) {
  using enum ColumnType;
  std::vector<ColumnSpec> columns{{subject_heading(by), text},
                                  {"from", instant},
                                  {"to", instant},
                                  {"good_percent", float64},
                                  nullable({"expected", int64}),
                                  {"received", int64},
                                  nullable({"late", int64}),
                                  nullable({"missing", int64}),
                                  {"bad", int64},
                                  nullable({"unlocked", int64}),
                                  nullable({"longest_gap", float64}),
                                  {"flat", text}};
  if (!by.empty()) columns.insert(columns.begin() + 1, {"sensors", int64});
  return columns;
}

void add_quality_row(Rows& rows, const QualityRow& row, bool is_by_tag) {
  std::optional<double> gap;
  if (row.longest_gap) gap = std::chrono::duration<double>(*row.longest_gap).count();
  const auto add = [&](const auto&... sensors) {
    add_row(rows, row.name, sensors..., row.from, row.to, row.good_percent, row.expected,
            row.received, row.late, row.missing, row.bad, row.unlocked, gap, flat_text(row));
  };
  is_by_tag ? add(std::uint64_t{row.sensors}) : add();
}

std::vector<ColumnSpec> ranking_columns() {
  using enum ColumnType;
  return {{"sensor", text},
          {"channel", text},
          {"value", float64},
          {"deviation", float64},
          {"unit", text}};
}

void add_rows(Rows& rows, const std::vector<Deviation>& ranking) {
  for (const Deviation& each : ranking)
    add_row(rows, each.sensor, each.channel, each.value, each.deviation, each.unit);
}

}  // namespace freezeframe::tables
