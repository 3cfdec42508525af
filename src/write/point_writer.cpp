#include "write/point_writer.h"

#include <thread>

#include "base/bytes.h"
#include "base/fail.h"
#include "formats/characters.h"
#include "runtime/clock.h"
#include "write/registration.h"

namespace freezeframe {
namespace {

constexpr std::size_t reasons_max = 10;

// Of the text, as in "mw=12.5,".
constexpr std::size_t usual_value_bytes_min = 8;

// The gateway begins on these while the rest are made.
constexpr std::size_t offers_per_append = 2048;
constexpr std::size_t padded_bytes_per_append = 1 << 20;

// Beyond twice the dataset's sensors. A sender may spell one series in countless ways.
constexpr std::size_t spare_targets = 1 << 16;

// `why` is called only for a reason that is kept.
void add_reason(PointsOutcome& outcome, std::size_t line, const auto& why) {
  auto& reasons = outcome.reasons;
  if (reasons.size() == reasons_max && line >= reasons.rbegin()->first) return;
  if (!reasons.contains(line)) reasons.emplace(line, why());
  if (reasons.size() > reasons_max) reasons.erase(std::prev(reasons.end()));
}

}  // namespace

std::size_t PointWriter::Hash::operator()(std::string_view text) const {
  return checksum({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
}

const PointWriter::Target* PointWriter::Targets::find(std::string_view key,
                                                      std::size_t& next) const {
  if (next >= in_order.size() || in_order[next].key != key) {
    const auto found = places.find(key);
    if (found == places.end()) return nullptr;
    next = found->second;
  }
  return &in_order[next++];
}

class PointWriter::Body {
 public:
  Body(PointWriter& writer, std::string_view text, Duration precision)
      : writer_(writer),
        gateway_(writer.shared_->gateway()),
        catalog_(gateway_.catalog()),
        dataset_(*catalog_->find(writer.shared_->options().dataset)),
        parser_(text, precision, bytes_) {
    const std::size_t likely_values = std::min(text.size() / usual_value_bytes_min, values_max);
    values_.reserve(likely_values);
    bytes_.reserve(likely_values * sizeof(double));
  }

  Result<PointsOutcome> write(const std::string& sensor_class);

 private:
  struct Value {
    Instant time;  // `end_of_time` if it has none.
    std::uint32_t line = 0;
    std::uint32_t sensor = 0;  // Its id, or else its place in `new_sensors_`.
    Field field;
    std::uint32_t offset = 0;
    std::uint32_t padded_size = 0;
  };

  // It is in the catalogue, but `targets_` lacks this spelling.
  struct Found {
    std::string_view series;
    std::string_view key;
    const Sensor* sensor = nullptr;
  };

  Result<> read();
  void take(const Point& point, const Targets* targets);
  void take_by_name(Value value, const Point& point, std::string_view key,
                    const std::shared_ptr<const Series>& series);
  void add(Value value, SensorId sensor, const Schema& schema, const Dataset& dataset);
  Result<> adopt_found();
  Result<> register_new(const std::string& sensor_class);
  Result<> append_when_due(SharedGateway::Caller& caller);
  Result<> append(std::span<const Value> values, SharedGateway::Caller& caller);
  void on_verdicts(const CallersVerdicts& own);

  PointWriter& writer_;
  Gateway& gateway_;
  const CatalogPtr catalog_;
  const Dataset& dataset_;
  Bytes bytes_;
  PointParser parser_;
  std::vector<Value> values_;  // Ready to be appended.
  std::vector<Found> found_;
  std::vector<Value> of_new_sensors_;
  std::vector<InputLine> new_sensors_;  // Each has its place for a ticket.
  ByText<std::uint32_t> new_places_;
  std::uint64_t appended_ = 0;
  PointsOutcome outcome_;
  PointsOutcome of_verdicts_;  // The gateway's thread writes it.
};

Result<PointsOutcome> PointWriter::Body::write(const std::string& sensor_class) {
  TRY(read());
  TRY(adopt_found());
  {
    SharedGateway::Caller caller(*writer_.shared_, parser_.line() + 1,
                                 std::bind_front(&Body::on_verdicts, this));
    // P10. No value waits for another sensor's registration, in which it could become late.
    TRY(append_when_due(caller));
    TRY(register_new(sensor_class));
    TRY(append_when_due(caller));
    TRY(caller.settle());
  }
  PointsOutcome all = std::move(of_verdicts_);
  all.spooled = appended_ - all.saved - all.late - all.refused;
  all.refused += outcome_.refused;
  all.unreadable_lines = outcome_.unreadable_lines;
  for (auto& each : outcome_.reasons) add_reason(all, each.first, [&] { return each.second; });
  return all;
}

Result<> PointWriter::Body::read() {
  const std::shared_lock lock = writer_.lock_to_read();
  const auto& targets = writer_.targets_;
  const bool are_current = writer_.label_changes_ == dataset_.label_changes.size();
  for (Point point; parser_.find_point();) {
    if (const char* mistake = parser_.read(point)) {
      ++outcome_.unreadable_lines;
      add_reason(outcome_, parser_.line(), [&] { return mistake; });
      continue;
    }
    const auto known = are_current ? targets.find(point.series) : targets.end();
    take(point, known != targets.end() ? &known->second : nullptr);
    if (values_.size() + of_new_sensors_.size() + outcome_.refused > values_max ||
        new_sensors_.size() > new_sensors_max) {
      return fail(ErrorCode::usage,
                  "a body may have at most {} values and {} new sensors: split it", values_max,
                  new_sensors_max);
    }
  }
  return {};
}

void PointWriter::Body::take(const Point& point, const Targets* targets) {
  std::shared_ptr<const Series> series;
  std::size_t next = 0;
  for (const Point::Value& given : point.values) {
    if (given.refusal != nullptr) {
      ++outcome_.refused;
      add_reason(outcome_, parser_.line(), [&] { return given.refusal; });
      continue;
    }
    Value value{.time = point.time.value_or(end_of_time),
                .line = static_cast<std::uint32_t>(parser_.line()),
                .field = given.field,
                .offset = given.offset};
    if (const Target* target = targets != nullptr ? targets->find(given.key, next) : nullptr;
        target != nullptr && fits(value.field, target->field)) {
      value.sensor = raw(target->sensor);
      value.padded_size = target->field.size;
      values_.push_back(value);
      continue;
    }
    if (!series) {
      Result<Series> parsed = parse_series(point.series);
      if (!parsed) {
        ++outcome_.unreadable_lines;
        return add_reason(outcome_, value.line, [&] { return parsed.error().message; });
      }
      series = std::make_shared<const Series>(std::move(*parsed));
    }
    take_by_name(value, point, given.key, series);
  }
}

void PointWriter::Body::take_by_name(Value value, const Point& point, std::string_view key,
                                     const std::shared_ptr<const Series>& series) {
  std::string name = series->sensor_name(key);
  if (const Sensor* sensor = dataset_.find(name); sensor != nullptr && !sensor->retired) {
    found_.push_back({point.series, key, sensor});
    return add(value, sensor->id, *sensor->schema, dataset_);
  }
  const auto [place, is_first] = new_places_.try_emplace(name, new_sensors_.size());
  if (is_first) {
    new_sensors_.push_back(
        {place->second, {.sensor = std::move(name)}, FieldValue{series, value.field}});
  }
  value.sensor = place->second;
  of_new_sensors_.push_back(value);
}

void PointWriter::Body::add(Value value, SensorId sensor, const Schema& schema,
                            const Dataset& dataset) {
  if (!fits(value.field, schema.channels)) {
    ++outcome_.refused;
    return add_reason(outcome_, value.line, [&] {
      return misfit(value.field, dataset.find(sensor)->name, schema.channels).message;
    });
  }
  value.sensor = raw(sensor);
  value.padded_size = schema.channels[0].field.size;
  values_.push_back(value);
}

Result<> PointWriter::Body::adopt_found() {
  if (found_.empty()) return {};
  std::vector<SensorId> sensors;
  sensors.reserve(found_.size());
  for (const Found& each : found_) sensors.push_back(each.sensor->id);
  std::ranges::sort(sensors);
  sensors.erase(std::unique(sensors.begin(), sensors.end()), sensors.end());
  TRY(gateway_.adopt(sensors));
  const std::unique_lock lock = writer_.lock_to_change();
  const std::size_t changes = dataset_.label_changes.size();
  if (std::exchange(writer_.label_changes_, changes) != changes ||
      writer_.target_count_ > 2 * dataset_.sensors.size() + spare_targets) {
    writer_.targets_.clear();
    writer_.target_count_ = 0;
  }
  for (const auto& [series, key, sensor] : found_) {
    if (sensor->schema->channels.size() != 1) continue;
    Targets& of_series = writer_.targets_[std::string(series)];
    if (!of_series.places.try_emplace(std::string(key), of_series.in_order.size()).second) continue;
    of_series.in_order.push_back({std::string(key), sensor->id, sensor->schema->layout[0]});
    ++writer_.target_count_;
  }
  return {};
}

Result<> PointWriter::Body::register_new(const std::string& sensor_class) {
  if (new_sensors_.empty()) return {};
  const Registration done =
      TRY(register_sensors(gateway_, dataset_.name, sensor_class, new_sensors_));
  const CatalogPtr catalog = gateway_.catalog();
  const Dataset& dataset = *catalog->find(dataset_.name);
  for (const Value& value : of_new_sensors_) {
    const auto taken = done.taken_on.find(new_sensors_[value.sensor].record.sensor);
    if (taken != done.taken_on.end()) {
      add(value, taken->second, *dataset.find(taken->second)->schema, dataset);
    } else {
      ++outcome_.refused;
      add_reason(outcome_, value.line, [&] { return done.refused.at(value.sensor); });
    }
  }
  return {};
}

Result<> PointWriter::Body::append_when_due(SharedGateway::Caller& caller) {
  const EarlyTimes early(wall_now(), dataset_.max_skew);
  const auto began = std::chrono::steady_clock::now();
  const auto is_due = [&](const Value& value) { return !early.has(value.time); };
  auto held = std::ranges::stable_partition(std::ranges::find_if_not(values_, is_due),
                                            values_.end(), is_due)
                  .begin();
  TRY(append({values_.begin(), held}, caller));
  std::ranges::stable_sort(held, values_.end(), {}, &Value::time);
  while (held != values_.end()) {
    std::this_thread::sleep_until(began + early.wait_for(held->time));
    const auto later = std::ranges::upper_bound(held, values_.end(), held->time, {}, &Value::time);
    TRY(append({std::exchange(held, later), later}, caller));
  }
  values_.clear();
  return {};
}

Result<> PointWriter::Body::append(std::span<const Value> values, SharedGateway::Caller& caller) {
  std::vector<Offer> offers;
  offers.reserve(std::min(values.size(), offers_per_append));
  std::vector<Bytes> padded;
  std::size_t padded_bytes = 0;
  for (const Value& value : values) {
    ByteSpan bytes = ByteSpan(bytes_).subspan(value.offset, value.field.size);
    if (value.padded_size > bytes.size()) {
      padded.emplace_back(bytes.begin(), bytes.end()).resize(value.padded_size);
      bytes = padded.back();
      padded_bytes += bytes.size();
    }
    const SensorId sensor{value.sensor};
    const bool is_timed = value.time != end_of_time;
    offers.push_back(
        {.key = is_timed ? Key{sensor, 0, seq_at(value.time)} : gateway_.next_key(sensor),
         .time = SensorTime{is_timed ? value.time.time_since_epoch() : Duration()},
         .flags = is_timed ? 0 : flag::untimed,
         .values = bytes,
         .ticket = value.line});
    if (offers.size() < offers_per_append && padded_bytes < padded_bytes_per_append &&
        &value != &values.back())
      continue;
    TRY(caller.append(offers));
    offers.clear();
    padded.clear();
    padded_bytes = 0;
  }
  appended_ += values.size();
  return {};
}

void PointWriter::Body::on_verdicts(const CallersVerdicts& own) {
  for (std::size_t row = own.from; row < own.to; ++row) {
    const Verdict verdict = own.verdicts.verdicts[row];
    if (verdict == Verdict::saved || verdict == Verdict::late) {
      ++(verdict == Verdict::saved ? of_verdicts_.saved : of_verdicts_.late);
      continue;
    }
    ++of_verdicts_.refused;
    // These values are well formed, so `invalid` means that the gateway may not write them now.
    if (verdict == Verdict::overloaded || verdict == Verdict::invalid)
      of_verdicts_.is_worth_retrying = true;
    add_reason(of_verdicts_, own.ticket(row), [&] {
      return fmt::format("{}: {}", name_of(verdict), gateway_.explain(own.verdicts, row));
    });
  }
}

std::shared_lock<std::shared_mutex> PointWriter::lock_to_read() {
  const std::lock_guard turn(turnstile_);
  return std::shared_lock(mutex_);
}

std::unique_lock<std::shared_mutex> PointWriter::lock_to_change() {
  const std::lock_guard turn(turnstile_);
  return std::unique_lock(mutex_);
}

Result<PointsOutcome> PointWriter::write(std::string_view body, Duration precision,
                                         const std::string& sensor_class) {
  std::string decoded;
  return Body(*this, TRY(formats::text_of_file(body, {}, decoded)), precision).write(sensor_class);
}

}  // namespace freezeframe
