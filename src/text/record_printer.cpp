#include "text/record_printer.h"

#include <fmt/format.h>

#include "base/fail.h"
#include "freezeframe/token.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

// Past this many channels in all, a table lists each record's own in one cell.
constexpr std::size_t table_channels_max = 32;

// In CSV a heading stays the channel's plain name, unless that has several units. So the unit
// follows in a column of its own.
bool has_unit_column(const ChannelColumns::Column& column) {
  return !column.unit.empty() && !column.shares_name;
}

std::string json_units(const Schema& schema) {
  std::string units;
  for (const Channel& channel : schema.channels) {
    const std::string unit = unit_label(channel);
    if (unit.empty()) continue;
    units += units.empty() ? R"(,"units":{)" : ",";
    append_text(units, channel.name, Notation::json);
    append_text(units += ':', unit, Notation::json);
  }
  return units.empty() ? units : units + '}';
}

}  // namespace

bool is_stale(const Sensor& sensor, Instant stamp, Instant at) {
  return std::chrono::duration<double>(at - stamp).count() * sensor.timing.rate > 1.5;
}

RecordPrinter::RecordPrinter(Kind kind, Notation notation, std::shared_ptr<const Dataset> dataset,
                             std::span<const SensorId> sensors)
    : kind_(kind),
      notation_(notation),
      dataset_(std::move(dataset)),
      columns_({"at", "sensor", "stamp", "time", "state", "reason", "flags"}),
      quoted_names_(dataset_->sensors.size()) {
  for (const SensorId sensor : sensors) columns_.add(dataset_->find(sensor)->schema);
}

void RecordPrinter::use_labels_of(std::shared_ptr<const Dataset> dataset) {
  if (dataset == dataset_) return;
  dataset_ = std::move(dataset);
  quoted_names_.assign(dataset_->sensors.size(), {});
}

bool RecordPrinter::covers(const Records& records) const {
  return std::ranges::all_of(records.sensor, [this](SensorId id) {
    const Sensor* sensor = dataset_->find(id);
    return sensor != nullptr && columns_.sources(sensor->schema) != nullptr;
  });
}

bool RecordPrinter::lists_values() const {
  return notation_ == Notation::table && columns_.columns().size() > table_channels_max;
}

std::vector<std::string> RecordPrinter::headings() const {
  const bool table = notation_ == Notation::table;
  std::vector<std::string> names;
  if (kind_ == Kind::picture && !table) names = {"at"};
  names.insert(names.end(), {"sensor", "stamp"});
  if (kind_ == Kind::picture && table) names.emplace_back("age");
  if (!table) names.emplace_back("time");
  if (kind_ != Kind::range) names.emplace_back(kind_ == Kind::picture ? "state" : "reason");
  if (!table) names.emplace_back("flags");
  if (lists_values()) {
    names.insert(names.end(), {"values", "flags"});
    return names;
  }
  for (const ChannelColumns::Column& column : columns_.columns()) {
    names.push_back(table || column.shares_name ? column.name_and_unit() : column.name);
  }
  for (const ChannelColumns::Column& column : columns_.columns()) {
    if (!table && has_unit_column(column)) names.push_back("units." + column.name);
  }
  if (table) names.emplace_back("flags");
  return names;
}

Result<> RecordPrinter::print_picture(std::string& out, Instant at, const Records& records,
                                      std::optional<Instant> revision) {
  at_ = at;
  at_text_ = format_instant(at);
  if (notation_ == Notation::json) {
    out += fmt::format(R"({{"at":"{}","token":"{}",)", at_text_, format_token(Token::of_read(at)));
    if (revision) out += fmt::format(R"("revision":"{}",)", format_instant(*revision));
    out += R"("records":[)";
  } else if (notation_ == Notation::table) {
    out += fmt::format("at {}: {} sensor{}\n", at_text_, records.size(),
                       records.size() == 1 ? "" : "s");
    if (records.empty()) return {};
    table_.reset();
  }
  TRY(print_rows(out, records));
  finish(out);
  if (notation_ == Notation::json) out += "]}\n";
  return {};
}

Result<> RecordPrinter::print_rows(std::string& out, const Records& records,
                                   std::span<const Verdict> reasons) {
  if (notation_ == Notation::table && !table_) table_.emplace(headings());
  if (is_csv() && !std::exchange(headed_, true)) {
    for (const std::string& heading : headings()) {
      append_text(out, heading, notation_);
      out += ',';
    }
    out.back() = '\n';
  }
  for (std::size_t i = 0; i < records.size(); ++i) {
    const Record record = records[i];
    const Sensor* sensor = dataset_->find(record.key.sensor);
    if (sensor == nullptr || sensor->schema->layout != *record.layout ||
        columns_.sources(sensor->schema) == nullptr) {
      return fail(ErrorCode::unavailable, "the catalogue does not have sensor {} as it is stored",
                  raw(record.key.sensor));
    }
    const bool stale = kind_ == Kind::picture && is_stale(*sensor, record.stamp.instant, at_);
    const std::string_view state = stale ? "stale" : "ok";
    const Row row{*sensor, record, kind_ == Kind::rejected ? name_of(reasons[i]) : state};
    if (notation_ == Notation::table) {
      add_to_table(row);
      if (kind_ != Kind::picture) out += table_->take_if_full();
    } else if (is_csv()) {
      print_csv(out, row);
    } else {
      if (kind_ == Kind::picture && i > 0) out += ',';
      print_json(out, row);
      if (kind_ != Kind::picture) out += '\n';
    }
  }
  return {};
}

void RecordPrinter::finish(std::string& out) {
  if (table_) out += table_->take();
}

// Most records have the same stamp and time as the one before.
const std::string& RecordPrinter::text_of(Instant instant) {
  auto& [last, text] = last_instant_;
  if (std::exchange(last, instant) != instant || text.empty()) {
    text.clear();
    append_instant(text, instant);
  }
  return text;
}

const std::string& RecordPrinter::quoted(const Sensor& sensor) {
  std::string& name = quoted_names_[raw(sensor.id)];
  if (name.empty()) append_text(name, sensor.name, notation_);
  return name;
}

const RecordPrinter::SchemaText& RecordPrinter::text_of(
    const std::shared_ptr<const Schema>& schema) {
  const auto [entry, fresh] = schema_texts_.try_emplace(schema.get());
  SchemaText& text = entry->second;
  if (!fresh) return text;
  if (notation_ == Notation::json) {
    for (const Channel& channel : schema->channels) {
      std::string key = text.json_keys.empty() ? "" : ",";
      append_text(key, channel.name, notation_);
      text.json_keys.push_back(key + ':');
    }
    text.ending = '}' + json_units(*schema) + '}';
    return text;
  }
  const auto& columns = columns_.columns();
  const auto& sources = *columns_.sources(schema);
  text.ending.assign(columns.size() - sources.size(), ',');
  for (std::size_t column = 0; column < columns.size(); ++column) {
    if (!has_unit_column(columns[column])) continue;
    text.ending += ',';
    if (column < sources.size() && sources[column]) {
      append_text(text.ending, columns[column].unit, notation_);
    }
  }
  text.ending += '\n';
  return text;
}

void RecordPrinter::print_json(std::string& out, const Row& row) {
  out.append(R"({"sensor":)").append(quoted(row.sensor)).append(R"(,"stamp":")");
  out += text_of(row.record.stamp.instant);
  out += R"(","time":")";
  out += text_of(as_instant(row.record.time));
  out.append(kind_ == Kind::rejected ? R"(","reason":")" : R"(","state":")").append(row.state);
  out += R"(","flags":[)";
  if (row.record.flags != 0) {
    const auto names = flag_names(row.record.flags);
    if (!names.empty()) out += fmt::format(R"("{}")", fmt::join(names, R"(",")"));
  }
  out += R"(],"values":{)";
  ByteSpan values = row.record.values;
  const Field* field = row.record.layout->data();
  const SchemaText& text = text_of(row.sensor.schema);
  for (const std::string& key : text.json_keys) {
    out += key;
    append_value(out, *field, values, notation_);
    values = values.subspan(field++->size);
  }
  out += text.ending;
}

void RecordPrinter::print_csv(std::string& out, const Row& row) {
  if (kind_ == Kind::picture) {
    out += at_text_;
    out += ',';
  }
  out.append(quoted(row.sensor)) += ',';
  out += text_of(row.record.stamp.instant);
  out += ',';
  out += text_of(as_instant(row.record.time));
  out += ',';
  if (kind_ != Kind::range) out.append(row.state) += ',';
  if (row.record.flags != 0) out += fmt::format("{}", fmt::join(flag_names(row.record.flags), " "));
  const auto& sources = *columns_.sources(row.sensor.schema);
  for (const auto& source : sources) {
    out += ',';
    if (source)
      append_value(out, source->field, row.record.values.subspan(source->offset), notation_);
  }
  out += text_of(row.sensor.schema).ending;
}

void RecordPrinter::add_to_table(const Row& row) {
  const Instant stamp = row.record.stamp.instant;
  std::vector<std::string> cells{row.sensor.name, text_of(stamp)};
  if (kind_ == Kind::picture) cells.push_back(describe_duration(at_ - stamp));
  if (kind_ != Kind::range) cells.emplace_back(row.state);

  const bool listed = lists_values();
  const std::size_t first = cells.size();
  cells.resize(first + (listed ? 1 : columns_.columns().size()));
  const auto& sources = *columns_.sources(row.sensor.schema);
  for (std::size_t column = 0; column < sources.size(); ++column) {
    if (!sources[column]) continue;
    std::string& cell = cells[first + (listed ? 0 : column)];
    const ChannelColumns::Column& heading = columns_.columns()[column];
    if (listed) cell.append(cell.empty() ? "" : " ").append(heading.name) += '=';
    append_value(cell, sources[column]->field, row.record.values.subspan(sources[column]->offset),
                 notation_);
    if (listed && !heading.unit.empty()) cell += '[' + heading.unit + ']';
  }

  std::vector<std::string> notes = flag_names(row.record.flags);
  const Instant time = as_instant(row.record.time);
  if (time != stamp) notes.push_back("time=" + format_instant(time));
  cells.push_back(fmt::format("{}", fmt::join(notes, " ")));
  table_->add(std::move(cells));
}

}  // namespace freezeframe
