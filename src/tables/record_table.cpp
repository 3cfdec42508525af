#include "tables/record_table.h"

#include "reader/choice.h"
#include "reader/window_decoder.h"
#include "tables/value_columns.h"
#include "text/record_printer.h"

namespace freezeframe::tables {
namespace {

// Of a range's columns.
enum : std::uint8_t { sensors_place, stamps_place, times_place, flags_place };

ColumnSpec states_column(RecordKind kind) {
  ColumnSpec spec(kind == RecordKind::rejected ? "reason" : "state", ColumnType::label);
  if (kind != RecordKind::rejected) spec.labels = {"ok", "stale"};
  for (std::uint8_t each = 0; kind == RecordKind::rejected && Verdict{each} <= Verdict::unknown;
       ++each)
    spec.labels.emplace_back(name_of(Verdict{each}));
  return spec;
}

// Appends a value for each record: once, or in a long table once for each of its channels.
class Repeater {
 public:
  void add_record(std::size_t rows) {
    repeats_.push_back(rows);
    rows_ += rows;
  }
  std::size_t rows() const { return rows_; }

  template <class T>
  void append(const T* values, std::size_t count, ColumnData& column) const {
    if (repeats_.empty()) return column.values.append(values, count * sizeof(T));
    auto* to = reinterpret_cast<T*>(column.values.extend(rows_ * sizeof(T)));
    for (std::size_t i = 0; i < count; ++i) to = std::fill_n(to, repeats_[i], values[i]);
  }

 private:
  std::vector<std::uint32_t> repeats_;
  std::size_t rows_ = 0;
};

}  // namespace

RecordTable::RecordTable(const CatalogView& catalog, RecordKind kind, bool is_long)
    : dataset_(catalog.dataset), kind_(kind), is_long_(is_long) {
  ColumnSpec names("sensor", ColumnType::label);
  LabelSet distinct(names);
  const auto by_channels = [](const Schema* one, const Schema* other) {
    return one != other && one->channels < other->channels;
  };
  std::map<const Schema*, std::uint32_t, decltype(by_channels)> shapes(by_channels);
  const Schema* last = nullptr;
  Place place;
  for (const SensorId id : catalog.sensors) {
    const Sensor& sensor = *dataset_->find(id);
    if (std::exchange(last, sensor.schema.get()) != sensor.schema.get()) {
      place.shape = shapes.try_emplace(last, shapes_.size()).first->second;
      if (place.shape == shapes_.size()) shapes_.push_back(sensor.schema);
    }
    if (dataset_->label_changes.empty()) {
      place.label = names.labels.size();
      names.labels.push_back(sensor.name);
    } else {
      place.label = distinct.place_of(sensor.name);  // After a rename, two may bear one name.
    }
    places_[raw(id)] = place;
  }
  if (kind == RecordKind::pictures) specs_.emplace_back("at", ColumnType::instant);
  specs_.push_back(std::move(names));
  specs_.emplace_back("stamp", ColumnType::instant);
  specs_.emplace_back("time", ColumnType::instant);
  if (kind != RecordKind::range) specs_.push_back(states_column(kind));
  specs_.emplace_back("flags", ColumnType::uint32);
  std::unique_ptr<WideValues> wide = is_long ? nullptr : wide_columns(shapes_, specs_);
  wide_ = wide.get();
  values_ = is_long ? long_columns(shapes_, specs_) : std::move(wide);

  batch_rows_ = batch_records_ = rows_in_a_batch(specs_);
  for (const auto& shape : shapes_) {
    if (is_long)
      batch_records_ = std::min(batch_records_, batch_rows_ / (shape->layout.size() + 1) + 1);
  }
}

RecordTable::~RecordTable() = default;

Result<> RecordTable::look_up(const PagePart& part, std::span<std::uint32_t> labels,
                              std::span<std::uint32_t> shapes) const {
  const Records& records = part.records;
  std::vector<std::uint32_t> last_fitted(records.layouts.size(), UINT32_MAX);
  for (std::size_t i = 0; i < part.size(); ++i) {
    const SensorId sensor = records.sensor[part.first + i];
    const Place place = places_[raw(sensor)];
    if (place.shape == UINT32_MAX) return reads::not_as_stored(sensor);
    const std::uint32_t layout = records.layout[part.first + i];
    if (last_fitted[layout] != place.shape) {
      if (records.layouts[layout] != shapes_[place.shape]->layout)
        return reads::not_as_stored(sensor);
      last_fitted[layout] = place.shape;
    }
    labels[i] = place.label;
    shapes[i] = place.shape;
  }
  return {};
}

std::vector<std::uint32_t> RecordTable::states_of(const PagePart& part) const {
  std::vector<std::uint32_t> states;
  states.reserve(part.size());
  for (std::size_t row = part.first; row < part.end; ++row) {
    states.push_back(kind_ == RecordKind::rejected ? static_cast<std::uint32_t>(part.reasons[row])
                                                   : static_cast<std::uint32_t>(is_stale(
                                                         *dataset_->find(part.records.sensor[row]),
                                                         part.records.stamp[row], part.at)));
  }
  return states;
}

Result<> RecordTable::append(const PagePart& part, Rows& rows) const {
  const std::size_t count = part.size();
  if (count == 0) return {};
  std::vector<std::uint32_t> labels(count);
  std::vector<std::uint32_t> shapes(count);
  TRY(look_up(part, labels, shapes));
  Repeater repeater;
  for (std::size_t i = 0; is_long_ && i < count; ++i)
    repeater.add_record(shapes_[shapes[i]]->layout.size());

  ColumnData* column = rows.columns.data();
  const auto add = [&](const auto* values) { repeater.append(values, count, *column++); };
  if (kind_ == RecordKind::pictures) add(std::vector(count, part.at).data());
  add(labels.data());
  add(&part.records.stamp[part.first]);
  add(&part.records.time[part.first]);
  if (kind_ != RecordKind::range) add(states_of(part).data());
  add(&part.records.flags[part.first]);
  values_->append(part, shapes, column);
  rows.count += is_long_ ? repeater.rows() : count;
  return {};
}

Result<> RecordTable::append(const reads::DecodedRun& run, Rows& rows) const {
  const SensorId sensor = run.columns.sensor;
  const Place place = places_[raw(sensor)];
  if (place.shape == UINT32_MAX || *run.layout != shapes_[place.shape]->layout)
    return reads::not_as_stored(sensor);
  const auto is_zero = [](const storage::Column& column) {
    return column.is_constant() && column.first == 0;
  };
  if (rows.count == 0) {
    rows.columns[sensors_place].implied = rows.columns[flags_place].implied = Implied::zeros;
    rows.columns[times_place].implied = Implied::as_previous;
  }
  if (place.label != 0) rows.spell_out(specs_, sensors_place);
  if (!is_zero(run.columns.leads)) rows.spell_out(specs_, times_place);
  if (!is_zero(run.columns.flags)) rows.spell_out(specs_, flags_place);
  ColumnData* column = rows.columns.data();
  const auto next = [&]<class T>(T) -> T* {
    ColumnData& own = *column++;
    if (own.implied != Implied::no) return nullptr;
    return reinterpret_cast<T*>(own.values.extend(run.count * sizeof(T)));
  };
  if (std::uint32_t* labels = next(place.label)) std::fill_n(labels, run.count, place.label);
  Instant* const stamps = next(Instant());
  run.put_stamps(stamps);
  if (SensorTime* times = next(SensorTime())) run.put_times(stamps, times);
  if (std::uint32_t* flags = next(std::uint32_t())) run.put_flags(flags);
  wide_->append_run(place.shape, run.values, rows.count, run.count, column);
  rows.count += run.count;
  return {};
}

std::span<const Instant> RecordTable::stamps_in(const Rows& rows) {
  return {reinterpret_cast<const Instant*>(rows.columns[stamps_place].values.span().data()),
          rows.count};
}

Result<> RecordTable::stream(PagePart part, Rows& rows,
                             const std::function<Result<>(Rows&)>& pass_on,
                             std::optional<std::size_t> batch_rows) const {
  for (const std::size_t end = part.end; part.first < end; part.first = part.end) {
    part.end = std::min(end, part.first + batch_records_);
    TRY(append(part, rows));
    if (rows.count >= batch_rows.value_or(batch_rows_)) TRY(pass_on(rows));
  }
  return {};
}

}  // namespace freezeframe::tables
