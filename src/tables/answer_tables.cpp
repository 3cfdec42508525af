#include "tables/answer_tables.h"

#include "base/bytes.h"
#include "text/channel_columns.h"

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
