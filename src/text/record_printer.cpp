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
                             std::span<const SensorId> sensors, bool is_long)
    : kind_(kind),
      notation_(notation),
      is_long_(is_long),
      dataset_(std::move(dataset)),
      columns_({"at", "sensor", "stamp", "time", "state", "reason", "flags"}) {
  for (const SensorId sensor : sensors) columns_.add(dataset_->find(sensor)->schema);
}

void RecordPrinter::use_labels_of(std::shared_ptr<const Dataset> dataset) {
  if (dataset == dataset_) return;
  dataset_ = std::move(dataset);
  quoted_names_ = {};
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
  if (is_long_) {
    names.insert(names.end(), {"channel", "value", "unit"});
    if (table) names.emplace_back("flags");
    return names;
  }
  if (lists_values()) {
    names.insert(names.end(), {"values", "flags"});
    return names;
  }
  for (const ChannelColumns::Column& column : columns_.columns()) {
    const bool shows_unit = table && !column.name.ends_with("[" + column.unit + "]");
    names.push_back(shows_unit || column.shares_name ? column.name_and_unit() : column.name);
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
    } else {
      print_row(out, row);
    }
    if (pass_on && kind_ != Kind::picture && out.size() >= held_bytes_max) {
      TRY(pass_on(out));
      out.clear();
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
  if (is_long_) return text = long_text_of(*schema);
  if (notation_ == Notation::json) {
    for (const Channel& channel : schema->channels) {
      std::string key = text.keys.empty() ? "" : ",";
      append_text(key, channel.name, notation_);
      text.keys.push_back(key + ':');
    }
    text.endings = {'}' + json_units(*schema) + '}'};
    return text;
  }
  const auto& columns = columns_.columns();
  const auto& sources = *columns_.sources(schema);
  std::string& ending = text.endings.emplace_back();
  for (std::size_t column = 0; column < columns.size(); ++column) {
    if (!has_unit_column(columns[column])) continue;
    ending += ',';
    if (std::ranges::binary_search(sources, column, {}, &ChannelColumns::Source::column))
      append_text(ending, columns[column].unit, notation_);
  }
  return text;
}

RecordPrinter::SchemaText RecordPrinter::long_text_of(const Schema& schema) const {
  SchemaText text;
  for (const Channel& channel : schema.channels) {
    std::string& key = text.keys.emplace_back(is_csv() ? "," : R"(,"channel":)");
    append_text(key, channel.name, notation_);
    key += is_csv() ? "," : R"(,"value":)";
    std::string& ending = text.endings.emplace_back(is_csv() ? "," : R"(,"unit":)");
    append_text(ending, unit_label(channel), notation_);
    if (!is_csv()) ending += '}';
  }
  return text;
}

void RecordPrinter::print_row(std::string& out, const Row& row) {
  const bool is_in_list = !is_csv() && kind_ == Kind::picture;
  if (!is_long_) {
    if (is_in_list && out.back() != '[') out += ',';
    is_csv() ? start_csv(out, row) : start_json(out, row);
    is_csv() ? print_csv_values(out, row) : print_json_values(out, row);
    if (!is_in_list) out += '\n';
    return;
  }
  start_.clear();
  is_csv() ? start_csv(start_, row) : start_json(start_, row);
  const SchemaText& text = text_of(row.sensor.schema);
  ByteSpan values = row.record.values;
  for (std::size_t i = 0; const Field field : *row.record.layout) {
    if (is_in_list && out.back() != '[') out += ',';
    append_value(out.append(start_).append(text.keys[i]), field, values, notation_);
    out += text.endings[i++];
    if (!is_in_list) out += '\n';
    values = values.subspan(field.size);
  }
}

void RecordPrinter::start_json(std::string& out, const Row& row) {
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
  out += ']';
}

void RecordPrinter::print_json_values(std::string& out, const Row& row) {
  out += R"(,"values":{)";
  ByteSpan values = row.record.values;
  const Field* field = row.record.layout->data();
  const SchemaText& text = text_of(row.sensor.schema);
  for (const std::string& key : text.keys) {
    out += key;
    append_value(out, *field, values, notation_);
    values = values.subspan(field++->size);
  }
  out += text.endings[0];
}

void RecordPrinter::start_csv(std::string& out, const Row& row) {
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
}

void RecordPrinter::print_csv_values(std::string& out, const Row& row) {
  std::size_t begun = 0;  // Columns.
  for (const auto& [column, field, offset] : *columns_.sources(row.sensor.schema)) {
    out.append(column + 1 - std::exchange(begun, column + 1), ',');
    append_value(out, field, row.record.values.subspan(offset), notation_);
  }
  out.append(columns_.columns().size() - begun, ',');
  out += text_of(row.sensor.schema).endings[0];
}

void RecordPrinter::add_to_table(const Row& row) {
  const Instant stamp = row.record.stamp.instant;
  std::vector<std::string> cells{row.sensor.name, text_of(stamp)};
  if (kind_ == Kind::picture) cells.push_back(describe_duration(at_ - stamp));
  if (kind_ != Kind::range) cells.emplace_back(row.state);

  std::vector<std::string> notes = flag_names(row.record.flags);
  const Instant time = as_instant(row.record.time);
  if (time != stamp) notes.push_back("time=" + format_instant(time));

  const bool listed = lists_values();
  const std::size_t first = cells.size();
  cells.resize(first + (is_long_ ? 3 : listed ? 1 : columns_.columns().size()));
  cells.push_back(fmt::format("{}", fmt::join(notes, " ")));
  for (const auto& [column, field, offset] : *columns_.sources(row.sensor.schema)) {
    const ChannelColumns::Column& heading = columns_.columns()[column];
    std::string value;
    append_value(value, field, row.record.values.subspan(offset), notation_);
    if (is_long_) {
      std::ranges::copy(std::array{heading.channel, value, heading.unit}, &cells[first]);
      table_->add(cells);
    } else if (listed) {
      cells[first].append(cells[first].empty() ? "" : " ").append(heading.name).append("=") +=
          value;
      if (!heading.unit.empty()) cells[first] += '[' + heading.unit + ']';
    } else {
      cells[first + column] = std::move(value);
    }
  }
  if (!is_long_) table_->add(std::move(cells));
}

}  // namespace freezeframe
