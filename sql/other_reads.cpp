// The functions whose columns are always the same.
#include <nlohmann/json.hpp>

#include "freezeframe/grid.h"
#include "table_read.h"
#include "tables/answer_tables.h"
#include "text/channel_columns.h"
#include "web/read_arguments.h"

namespace freezeframe::sql {
namespace {

using tables::Rows;

// `read` is given a function that takes each part of its answer.
TableRead table_of(const std::vector<ColumnSpec>& specs, auto read) {
  const auto run = [=](const Give& give) -> Result<> {
    Rows rows(specs.size());
    TRY(read([&](const auto& part) {
      tables::add_rows(rows, part);
      return rows.count >= tables::rows_in_a_batch(specs) ? give(rows) : Result<>();
    }));
    return give(rows);
  };
  return {{specs, run}};
}

void add_sensor(Rows& rows, const Sensor& sensor) {
  nlohmann::json tags = nlohmann::json::object();
  for (const auto& [key, value] : sensor.tags) tags[key] = value;
  tables::add_row(rows, sensor.name, sensor.timing.rate, sensor.retired,
                  sensor.installation.station, sensor.installation.device,
                  std::uint64_t{sensor.schema->channels.size()}, tags.dump());
}

void add_channels(Rows& rows, const Sensor& sensor) {
  for (const Channel& channel : sensor.schema->channels) {
    tables::add_row(rows, sensor.name, channel.name, name_of(channel.field.type),
                    unit_label(channel), channel.phase, channel.circuit);
  }
}

}  // namespace

Result<TableRead> read_summary(Use use) {
  const std::optional<Duration> step = TRY(parse_step(use.named.take("every")));
  const std::optional<unsigned> points = TRY(use.named.take_number("points"));
  if (step && points) return fail(ErrorCode::usage, "give either `points` or `every`");
  TableRead table = table_of(tables::summary_columns(), [=](const auto& add) {
    const auto [from, to] = std::pair(use.instants[0], use.instants[1]);
    return step ? summary_every(*use.reader, from, to, *step, use.options, add)
                : use.reader->summary(from, to, points.value_or(1), use.options, add);
  });
  table.notices = [use] {
    std::vector<Notice> notices = notices_of_span(use);
    std::ranges::move(find_summary_notices(*use.reader, use.instants[0], use.instants[1],
                                           use.options, Caller::library),
                      std::back_inserter(notices));
    return notices;
  };
  return table;
}

Result<TableRead> read_events(Use use) {
  std::vector<std::string> conditions = use.named.take_all("where");
  std::ranges::move(use.named.take_all("condition"), std::back_inserter(conditions));
  TableRead table = table_of(tables::event_columns(), [=](const auto& add) {
    return use.reader->events(use.instants[0], use.instants[1], conditions, use.options, add);
  });
  table.notices = [=] { return notices_of_span(use, conditions); };
  return table;
}

Result<TableRead> read_sensors(Use use) {
  using enum tables::ColumnType;
  const bool is_long = TRY(use.named.take_flag("long"));
  std::vector<ColumnSpec> specs{{"sensor", text},  {"rate", float64}, {"retired", boolean},
                                {"station", text}, {"device", text},  {"channels", int64},
                                {"tags", text}};
  if (is_long) {
    specs = {{"sensor", text}, {"channel", text}, {"type", text},
             {"unit", text},   {"phase", text},   {"circuit", text}};
  }
  const auto run = [=](const Give& give) -> Result<> {
    const CatalogView catalog = TRY(use.reader->catalog_now(use.options));
    Rows rows(specs.size());
    for (const SensorId id : catalog.sensors) {
      (is_long ? add_channels : add_sensor)(rows, *catalog.dataset->find(id));
      if (rows.count >= tables::rows_in_a_batch(specs)) TRY(give(rows));
    }
    return give(rows);
  };
  return TableRead{{specs, run}};
}

}  // namespace freezeframe::sql
