#include "import/amend.h"

#include <numeric>
#include <queue>

#include "admin/admin.h"
#include "admin/audit.h"
#include "base/fail.h"
#include "client/moved_sensors.h"
#include "formats/rates.h"
#include "freezeframe/reader.h"
#include "import/captured_names.h"
#include "import/coarse_times.h"
#include "import/hearsay.h"
#include "import/kindred_class.h"
#include "import/rows_by_time.h"
#include "import/side_writers.h"
#include "import/stored_rows.h"
#include "runtime/clock.h"
#include "text/channel_columns.h"
#include "text/time_text.h"
#include "wire/amendment_keys.h"

namespace freezeframe {
namespace {

using formats::Recording;

// Inputs beyond this are checked, dropped, and read again when their turn comes.
constexpr std::size_t kept_input_bytes_max = std::size_t{4} << 30;

// Sensors take turns of this many rows.
constexpr std::size_t rows_per_turn = 16;

// Fewer rows may come at about a sensor's period by chance.
constexpr std::size_t series_min = 4;

// Of a record in a batch, besides its values.
constexpr std::size_t row_overhead = 16;

// With room for a clock to drift during an outage.
constexpr Duration far_correction = same_report_corrected_within * 9 / 10;

// A slower sensor counts as this slow, so that no sum of times overflows.
constexpr Duration period_max = std::chrono::hours(24 * 365);

Duration period_of(double rate) {
  const std::chrono::duration<double> period(rate > 0 ? 1 / rate : 0);
  return std::chrono::round<Duration>(std::min<decltype(period)>(period, period_max));
}

std::size_t bytes_of(const std::vector<Recording>& recordings) {
  std::size_t bytes = 0;
  for (const Recording& each : recordings) bytes += each.values.size() + each.size() * row_overhead;
  return bytes;
}

// Two files may order their columns differently, or need other types for them.
bool agree_in(std::span<const std::pair<std::uint32_t, std::uint32_t>> pairs, const Recording& one,
              const Recording& other) {
  std::vector<std::uint32_t> rows;
  std::vector<std::uint32_t> other_rows;
  for (const auto& [row, other_row] : pairs) {
    rows.push_back(row);
    other_rows.push_back(other_row);
  }
  if (rows.empty()) return true;
  Recording ones = one.select(rows);
  Recording others = other.select(other_rows);
  const auto channels = formats::common_channels(one.sensor.channels, other.sensor.channels);
  return channels && fit(ones, *channels) && fit(others, *channels) && ones.values == others.values;
}

// Nothing converts a value, so a file that states less than its sensor, or more, may mean another
// thing by it: volts for kilovolts, or degrees for radians. The channels fit in all else.
Result<> check_units_are_known(const Recording& recording, const Sensor& sensor) {
  std::unordered_map<std::string_view, std::string> units;
  for (const Channel& channel : sensor.schema->channels)
    units[channel.name] = unit_label(channel.in_units());
  const auto describe = [](const std::string& unit) {
    return unit.empty() ? "has no unit" : fmt::format("is in '{}'", unit);
  };
  for (const Channel& channel : recording.sensor.channels) {
    const auto unit = units.find(channel.name);
    if (unit == units.end() || unit->second == unit_label(channel.in_units())) continue;
    return fail(ErrorCode::invalid,
                "{}: its channel '{}' {}, and that of sensor '{}' {}. An amendment cannot be "
                "undone: give --same-units if the file's values are in the sensor's units",
                recording.origin, channel.name, describe(unit_label(channel.in_units())),
                sensor.name, describe(unit->second));
  }
  return {};
}

// One recording on its way to the late log.
struct Cursor {
  const Recording* recording = nullptr;
  const Sensor* sensor = nullptr;
  std::vector<bool> stored;  // For each row, whether it is left out.
  GroupId group{};
  bool wide = true;  // Its rows also give way to records with corrected stamps.
  RowsByTime by_time{*recording};
  std::size_t row = 0;
  FileClock clock;

  bool at_end() const { return row == recording->size(); }
  Instant stamp() const { return recording->stamp_of(row); }

  // A record that is so near would have kept the row out, had it come first. A little under half a
  // period is the same for every row of a series, though rounding makes its steps uneven.
  Duration tolerance() const {
    const Duration within = clock.is_series && clock.period > 0s
                                ? clock.same_within * 9 / 10
                                : same_report_within + tolerance_unit;
    return std::min(by_time.room_around(row) / 2, within);
  }

  // A leap second repeats the times of the second before it.
  Key key() const {
    const bool leap = (recording->flags_of(row) & flag::leap_second) != 0;
    const Duration apart =
        Duration(by_time.sharing_before(row)) + (leap ? same_report_within / 2 : 0ns);
    Key key =
        amendment_key(sensor->id, Instant(recording->times[row].time_since_epoch()) + apart, wide);
    if (apart == 0ns) key = with_tolerance(key, tolerance());
    return across_groups(key);
  }

  void take_turn(BatchContent& content) {
    const std::size_t size = recording->row_size();
    for (std::size_t left = rows_per_turn; left > 0 && !at_end(); ++row) {
      if (stored[row]) continue;
      content.rejected.push_back({key(),
                                  {stamp()},
                                  recording->times[row],
                                  recording->flags_of(row) & ~flag::late,
                                  &sensor->schema->layout,
                                  ByteSpan(recording->values).subspan(row * size, size)});
      content.reasons.push_back(Verdict::late);
      left = content.rejected.values.size() < SideWriters::batch_bytes ? left - 1 : 0;
    }
  }
};

class Amendment {
 public:
  Amendment(const std::vector<ImportSource>& sources, const ImportOptions& options, Admin& admin,
            Reader& reader)
      : sources_(sources), options_(options), admin_(admin), reader_(reader) {}

  Result<ImportReport> run() {
    Duration longest_delay = TRY(greatest_ever("lateness", dataset().longest_lateness()));
    longest_delay += TRY(greatest_ever("max_skew", dataset().max_skew));
    finder_ = std::make_unique<StoredRowFinder>(reader_, dataset(), longest_delay, patient());
    TRY(finder_->catch_up());
    TRY(survey());
    TRY(register_sensors());
    writers_ = TRY(SideWriters::open(admin_.cluster(), "import --amend", Admin::default_patience));
    TRY(write(std::move(kept_)));
    for (std::size_t next = sources_kept_; next < sources_.size();) {
      std::vector<Recording> wave;
      while (next < sources_.size() && bytes_of(wave) < kept_input_bytes_max) {
        std::ranges::move(TRY(load(sources_[next++])).recordings, std::back_inserter(wave));
      }
      TRY(write(std::move(wave)));
    }
    const Instant logged = TRY(writers_->finish());
    if (logged != beginning_of_time) report_.revision = logged;
    return report_;
  }

 private:
  const Dataset& dataset() const { return *catalog_->find(options_.dataset); }

  Result<Duration> greatest_ever(std::string_view setting, Duration greatest) {
    for (const AuditEntry& change : TRY(list_changes(admin_, options_.dataset))) {
      if (change.what == setting) greatest = std::max(greatest, TRY(parse_duration(change.before)));
    }
    return greatest;
  }

  Result<formats::Contents> load(const ImportSource& source) {
    formats::Contents contents = TRY(load_checked(source));
    for (const formats::Guess& guess : contents.guesses) {
      if (is_ruled_out(guess.otherwise)) continue;
      return fail(ErrorCode::invalid, "{}. An amendment cannot be undone, so nothing is assumed",
                  guess.question);
    }
    TRY(names_.assign(contents));
    return contents;
  }

  // Whether the dataset can have no gap at which a file would start then.
  bool is_ruled_out(std::optional<Instant> start) const {
    return start && (*start > wall_now() || *start < dataset().created);
  }

  // Only one row of a time can be logged, so the other would be lost.
  Result<> check_agrees_with_earlier(const Recording& recording) const {
    const RowsByTime by_time(recording);
    for (auto [each, end] = kept_by_name_.equal_range(recording.sensor.name); each != end; ++each) {
      const Recording& earlier = kept_[each->second];
      if (agree_in(by_time.shared_with(earlier), earlier, recording)) continue;
      return fail(ErrorCode::invalid,
                  "{} and {} have different rows for the same times of sensor '{}'. If they have "
                  "two sources, import each by itself with --sensor NAME",
                  earlier.origin, recording.origin, recording.sensor.name);
    }
    return {};
  }

  Result<> survey() {
    for (const ImportSource& source : sources_) {
      formats::Contents contents = TRY(load(source));
      std::ranges::move(contents.notes, std::back_inserter(report_.notes));
      for (Recording& recording : contents.recordings) TRY(survey(recording));
      if (bytes_of(kept_) >= kept_input_bytes_max) continue;
      for (Recording& recording : contents.recordings) {
        kept_by_name_.emplace(recording.sensor.name, kept_.size());
        kept_.push_back(std::move(recording));
      }
      ++sources_kept_;
    }
    if (report_.parts.empty()) return fail(ErrorCode::invalid, "there is nothing to import");
    return {};
  }

  // A file may have its sensor's name of then, or of now. A capture's was found by its source.
  Result<> check_name_was_not_anothers(const Recording& recording) const {
    const bool is_listed = !recording.listed_as.empty();
    if ((options_.one_source && !is_listed) || recording.capture.is_captured ||
        (options_.has_spools && !is_listed))
      return {};
    const std::string& name = recording.sensor.name;
    for (const LabelChange& change : dataset().label_changes) {
      const std::string& present = dataset().find(change.sensor)->name;
      if (change.before.name != name || present == name ||
          change.after.value_or(end_of_time) < as_instant(std::ranges::min(recording.times)))
        continue;
      return fail(ErrorCode::invalid,
                  "{}: its rows are from before '{}' was renamed to '{}'. An amendment cannot be "
                  "undone: {}",
                  recording.origin, name, present,
                  is_listed
                      ? "put that sensor's present name in the table. Or import its rows from "
                        "a file of their own, which --sensor can name"
                      : "give --sensor with the present name of the sensor that is meant");
    }
    return {};
  }

  bool has_had_sensor(const std::string& name) const {
    return dataset().find(name) != nullptr ||
           std::ranges::any_of(dataset().label_changes, [&](const LabelChange& change) {
             return change.before.name == name;
           });
  }

  // Whoever gives --sensor may mean a sensor, and not a prefix. The rows would then be stored
  // twice.
  Result<> check_prefix_is_meant(const Recording& recording) const {
    const std::string& name = recording.sensor.name;
    const std::string& listed = recording.listed_as;
    if (listed.empty() || listed == name || dataset().find(name) != nullptr) return {};
    for (const std::string& other : {name.substr(0, name.size() - listed.size() - 1), listed}) {
      if (!has_had_sensor(other)) continue;
      return fail(
          ErrorCode::invalid,
          "{}: this table names its sensors, so --sensor is a prefix, and its rows would go "
          "to a new sensor '{}' and not to '{}'. An amendment cannot be undone: leave out "
          "--sensor, or add the new sensor first if it is meant",
          recording.origin, name, other);
    }
    return {};
  }

  Result<> survey(Recording& recording) {
    TRY(check_name_was_not_anothers(recording));
    TRY(check_prefix_is_meant(recording));
    TRY(check_split_is_new(recording, dataset()));
    formats::sort_by_time(recording);
    const std::string name = recording.sensor.name;
    const auto mismatch = [&](const Error& error) {
      return fail(ErrorCode::invalid, "{} does not match sensor '{}' of '{}': {}", recording.origin,
                  name, options_.dataset, error.message);
    };
    if (const Sensor* sensor = dataset().find(name)) {
      const Result<> units = check_units_are_known(recording, *sensor);
      const Result<> fitted = formats::fit(recording, sensor->schema->channels);
      if (!fitted) return mismatch(fitted.error());
      if (!options_.same_units) TRY(units);
    } else {
      SensorSpec& spec = new_sensors_.try_emplace(name, recording.sensor).first->second;
      auto channels = formats::common_channels(spec.channels, recording.sensor.channels);
      if (!channels) return mismatch(channels.error());
      spec.channels = std::move(*channels);
    }
    // A sensor that --sensor names is the user's word for what the file's source is.
    const Sensor* known = dataset().find(name);
    Installation site = known != nullptr ? known->installation : Installation();
    const Result<> merged = formats::merge_installation(
        known != nullptr ? site : new_sensors_[name].installation, recording.sensor.installation);
    if (!merged && !options_.one_source) return mismatch(merged.error());
    TRY(check_agrees_with_earlier(recording));
    keep_facts(recording, known);
    const Instant first = recording.stamp_of(0);
    const Instant last = recording.stamp_of(recording.size() - 1);
    if (last > wall_now()) {
      return fail(ErrorCode::invalid, "{} has rows up to {}, which is still to come; see --tz",
                  recording.origin, format_instant(last));
    }
    const Result<> kept = finder_->check_is_kept(first, last);
    if (!kept) return fail(kept.error().code, "{}: {}", recording.origin, kept.error().message);
    TRY(check_is_not_saved_elsewhere(recording));
    if (known != nullptr) {
      TRY(check_clock(recording, *known, last));
      TRY(check_gap_has_ended(recording, *known, last));
      TRY(check_times_are_fine(recording, *known, last));
    }
    report_.parts.push_back({name, recording.origin, recording.sensor.channels.size(),
                             recording.size(), formats::count_shared_times(recording), first,
                             last});
    report_.rows += recording.size();
    return {};
  }

  double rate_of(const Recording& recording, const Sensor& sensor) const {
    return dataset().as_of(recording.stamp_of(recording.size() - 1)).find(sensor.id)->timing.rate;
  }

  FileClock clock_of(const Recording& recording, const Sensor& sensor) const {
    const double rate = rate_of(recording, sensor);
    double own_rate = recording.sensor.timing.rate;
    if (own_rate == 0 && !recording.capture.heard &&
        recording.size() >= formats::rows_that_show_a_rate)
      own_rate = usual_rate(recording);
    const bool is_series = own_rate > 0 || (rate > 0 && recording.size() >= series_min &&
                                            recording.times.front() != recording.times.back() &&
                                            keeps_to(recording, rate));
    return {options_.true_times, period_of(rate), period_of(std::max(rate, own_rate)) / 2,
            is_series};
  }

  // A gateway has put those reports in another sensor, so the two read the source differently.
  Result<> check_is_not_saved_elsewhere(const Recording& recording) {
    for (const Sensor* kin : names_.kin_of(recording)) {
      const StoredRows rows = TRY(finder_->find(recording, RowsByTime(recording), kin->id, {}));
      if (rows.found <= (begins_with_hearsay(recording) ? 1 : 0)) continue;
      return fail(
          ErrorCode::invalid,
          "{}: {} of its rows for the sensor '{}' are reports that its gateway has saved in "
          "'{}', with other channels, scales or rate. An amendment cannot be undone: cut "
          "the file down to the gap, or load an archive",
          recording.origin, rows.found, recording.sensor.name, kin->name);
    }
    return {};
  }

  // Whether a record's own time is nearer to the true time of another report than to its own.
  Result<bool> is_off_by_a_report(const Recording& recording, const Sensor& sensor) {
    const Instant last = recording.stamp_of(recording.size() - 1);
    return TRY(finder_->correction_by(sensor.id, last)) > clock_of(recording, sensor).period / 2;
  }

  Result<> check_true_times(const Recording& recording, const Sensor& sensor, Instant last) {
    const RowsByTime by_time(recording);
    const StoredRows rows =
        TRY(finder_->find(recording, by_time, sensor.id, clock_of(recording, sensor)));
    if (rows.in_doubt && rows.found + rows.unseen < recording.size()) {
      return fail(ErrorCode::invalid,
                  "{}: sensor '{}' has corrected records among its rows, and nothing shows which "
                  "rows those are, since the sensor has no rate or they were lifted. An amendment "
                  "cannot be undone: cut the file down to the inside of the gap",
                  recording.origin, sensor.name);
    }
    const Duration correction = TRY(finder_->correction_by(sensor.id, last));
    if (correction < far_correction && !TRY(is_off_by_a_report(recording, sensor))) return {};
    if (!TRY(finder_->find(recording, by_time, sensor.id, {})).follow_records) return {};
    return fail(ErrorCode::invalid,
                "{}: its rows have the times and values of records of sensor '{}', so it has that "
                "sensor's clock, which is off by {}, and not true times. Await the gateway's "
                "backlog, or load an archive",
                recording.origin, sensor.name, describe_duration(correction));
  }

  // Rows are stamped at their own times. If those are by a clock that is far off, they would lie
  // among other instants' records for ever, and too far from a backlog's to give way to them.
  Result<> check_clock(const Recording& recording, const Sensor& sensor, Instant last) {
    if (options_.true_times) return check_true_times(recording, sensor, last);
    const Duration correction = TRY(finder_->correction_by(sensor.id, last));
    if (correction < far_correction) return {};
    const StoredRows rows = TRY(finder_->find(recording, RowsByTime(recording), sensor.id, {}));
    if (rows.found + rows.unseen == recording.size()) return {};
    return fail(ErrorCode::invalid,
                "{}: the clock of sensor '{}' is off by {}, and rows are not corrected. An "
                "amendment cannot be undone: give --true-times if the file has a right clock's "
                "times. If it has that sensor's, await its gateway's backlog, or load an archive",
                recording.origin, sensor.name, describe_duration(correction));
  }

  // Nothing shows how far a corrected clock has drifted until it is heard again. If that is too
  // far, the rows would stay beside its backlog for ever. A spool is that backlog itself.
  Result<> check_gap_has_ended(const Recording& recording, const Sensor& sensor, Instant last) {
    if (options_.no_backlog || !recording.stamps.empty()) return {};
    const std::optional<OwnRecord> latest = TRY(finder_->latest_own_record(sensor.id));
    if (sensor.timing.clock != ClockKind::tracked && !options_.true_times &&
        !(latest && latest->is_corrected))
      return {};
    if (latest &&
        (options_.true_times ? latest->stamp >= last
                             : latest->time + same_report_within >= recording.times.back())) {
      if (options_.true_times && TRY(is_off_by_a_report(recording, sensor)))
        note_backlog_would_double(recording, "they have another clock's times");
      return {};
    }
    return fail(
        ErrorCode::invalid,
        "{}: the clock of sensor '{}' is corrected, and it has not been heard since these "
        "rows, so its backlog could be shown beside them. An amendment cannot be undone: "
        "wait until the sensor is heard again, or give --no-backlog if no gateway will send "
        "the records of this gap",
        recording.origin, sensor.name);
  }

  // A row stands for a report only if rounding cannot have moved it towards another.
  Result<> check_times_are_fine(const Recording& recording, const Sensor& sensor, Instant last) {
    const Duration unit = RowsByTime(recording).unit();
    if (unit <= same_report_within || !recording.stamps.empty() || recording.capture.is_captured)
      return {};
    const std::optional<OwnRecord> own =
        options_.true_times ? std::nullopt : TRY(finder_->own_record_by(sensor.id, last));
    const std::optional<SensorTime> report = own ? std::optional(own->time) : std::nullopt;
    const double rate = rate_of(recording, sensor);
    const Duration rounding = rounding_of_reports(recording, unit, rate, report);
    if (rate > 0 && rounding > period_of(rate) * 2 / 5) {
      return fail(ErrorCode::invalid,
                  "{}: its times are in units of {}, which is too coarse to tell apart the reports "
                  "of sensor '{}', {:.6g} a second, so some could be shown twice. An amendment "
                  "cannot be undone: save the file with finer times, or load an archive",
                  recording.origin, describe_duration(unit), sensor.name, rate);
    }
    // Evenly spaced times may all have been cut alike, and only one of its own records shows that.
    if (rate > 0 && !report && !options_.no_backlog && unit <= 1ms &&
        unit > period_of(rate) * 2 / 5) {
      return fail(ErrorCode::invalid,
                  "{}: its times are in units of {}, and no earlier record of sensor '{}' shows "
                  "whether they are exact or too coarse, so its backlog could be shown beside "
                  "them. An amendment cannot be undone: save the file with finer times, or give "
                  "--no-backlog if no gateway will send the records of this gap",
                  recording.origin, describe_duration(unit), sensor.name);
    }
    const bool is_series = rate > 0 && clock_of(recording, sensor).is_series;
    if (!options_.no_backlog && rounding > (is_series ? tolerance_max : same_report_within))
      note_backlog_would_double(recording, "their times are coarser than its own");
    return {};
  }

  void note_backlog_would_double(const Recording& recording, std::string_view why) {
    report_.notes.push_back(fmt::format(
        "{}: if a backlog of '{}' comes later, it may be shown beside these rows, since {}",
        recording.origin, recording.sensor.name, why));
  }

  void keep_facts(const Recording& recording, const Sensor* known) {
    const std::string& name = recording.sensor.name;
    for (const RecordingFacts& facts : recording.sensor.recordings) {
      const auto is_same = [&](RecordingFacts other) {
        other.amended_at = facts.amended_at;
        return other == facts;
      };
      if (known != nullptr && std::ranges::any_of(known->recordings, is_same)) continue;
      if (known != nullptr && known->retired) {
        report_.notes.push_back(
            fmt::format("{}: its trigger and clock are not kept, since '{}' is retired",
                        recording.origin, name));
      } else if (std::ranges::none_of(facts_[name], is_same)) {
        facts_[name].push_back(facts);
      }
    }
  }

  // The present, however slow this machine's clock is. Only that sensor's groups count: a read of
  // it alone does not wait for the others.
  Result<Instant> after_final_revisions(const Sensor* sensor) {
    if (sensor == nullptr) return wall_now();
    ReadOptions options = patient();
    options.sensors = {sensor->id};
    const Instant stable = TRY(reader_.stable(options));
    return std::max(wall_now(), stable + 1ns);
  }

  // New ones get no rate, since nothing is expected of them from now on.
  Result<> register_sensors() {
    std::map<std::string, SensorSpec> changed = new_sensors_;
    std::vector<std::string> amended;
    amended.reserve(report_.parts.size());
    for (const ImportReport::Part& part : report_.parts) amended.push_back(part.sensor);
    const KindredClass kindred(dataset(), amended);
    for (auto& [name, spec] : changed) {
      spec.sensor_class = kindred.of(name);
      spec.timing.rate = 0;
      spec.recordings.clear();
      report_.notes.push_back(fmt::format(
          "'{}' was no sensor of '{}', and now has only late records{}", name, options_.dataset,
          spec.sensor_class.empty() ? "" : fmt::format(", in the class '{}'", spec.sensor_class)));
    }
    for (auto& [name, all] : facts_) {
      const Instant now = TRY(after_final_revisions(dataset().find(name)));
      for (RecordingFacts& facts : all) facts.amended_at = now;
      if (!changed.contains(name)) changed[name] = {name, dataset().find(name)->schema->channels};
      changed[name].recordings = all;
    }
    std::vector<SensorSpec> specs;
    specs.reserve(changed.size());
    for (auto& [name, spec] : changed) specs.push_back(std::move(spec));
    if (!specs.empty()) TRY(admin_.register_sensors(options_.dataset, specs));
    catalog_ = admin_.cached();
    return {};
  }

  ReadOptions patient() const {
    return {.wait = Admin::default_patience + dataset().longest_lateness() + dataset().max_skew,
            .counts = true};
  }

  Result<> mark_stored(Cursor& cursor) {
    const Recording& recording = *cursor.recording;
    const FileClock clock = clock_of(recording, *cursor.sensor);
    cursor.clock = clock;
    Result<StoredRows> rows = finder_->find(recording, cursor.by_time, cursor.sensor->id, clock);
    if (!rows) return fail(rows.error().code, "{}: {}", recording.origin, rows.error().message);
    cursor.stored = std::move(rows->left_out);
    // A wide key would let a row give way to the record that has its time, which is another report.
    if (options_.true_times && TRY(is_off_by_a_report(recording, *cursor.sensor)))
      cursor.wide = false;
    report_.already_saved += rows->found;
    report_.unseen += rows->unseen;
    if (rows->differing > 0) {
      report_.notes.push_back(
          fmt::format("{}: {} rows have other values than the records of '{}' at their times, "
                      "which stand",
                      recording.origin, rows->differing, cursor.sensor->name));
    }
    if (rows->unseen > 0) {
      report_.notes.push_back(
          fmt::format("{}: {} rows are left out, since '{}' may have had records of their times "
                      "that were stamped just past the retention; an archive can take the file",
                      recording.origin, rows->unseen, cursor.sensor->name));
    }
    return {};
  }

  // Files may overlap. Two runs would leave the second's rows out, and so does one.
  void mark_shared(const Cursor& earlier, Cursor& cursor) {
    const Recording& other = *earlier.recording;
    if (!cursor.by_time.may_meet(other, cursor.clock.same_within)) return;
    const Duration rounding = cursor.by_time.rounding_beside(other);
    const Duration within = std::max(cursor.clock.same_within, rounding);
    for (std::size_t theirs = 0; theirs < other.size(); ++theirs) {
      if (earlier.stored[theirs]) continue;
      for (const std::uint32_t own : cursor.by_time.of_report(
               other.times[theirs], other.flags_of(theirs), other.values_of(theirs), within,
               rounding, cursor.clock.is_series)) {
        if (!cursor.stored[own]) ++report_.already_saved;
        cursor.stored[own] = true;
      }
    }
  }

  // In order of time, as a gateway would have logged them, so that one file of the late log has a
  // whole picture. A row gives way most cheaply within its group, so it goes where the sensor's
  // gateway now logs. The catalogue's group will not do: until the move is made, a reader may not
  // ask it.
  Result<> write(std::vector<Recording> recordings) {
    const Instant stable = TRY(finder_->catch_up());
    const std::map<SensorId, GroupId> moved = TRY(moved_sensors(reader_, stable, patient()));
    std::vector<Cursor> cursors;
    std::map<SensorId, std::vector<std::size_t>> cursors_of;
    for (Recording& recording : recordings) {
      const Sensor* sensor = dataset().find(recording.sensor.name);
      if (sensor == nullptr) return fail(ErrorCode::failed, "{} has changed", recording.origin);
      formats::sort_by_time(recording);
      TRY(formats::fit(recording, sensor->schema->channels));
      const auto move = moved.find(sensor->id);
      const GroupId group = move != moved.end() ? move->second : sensor->home();
      if (catalog_->find(group) == nullptr)
        return fail(ErrorCode::unavailable, "the catalogue lacks group {}", raw(group));
      TRY(mark_stored(cursors.emplace_back(Cursor{&recording, sensor, {}, group})));
      for (const std::size_t earlier : cursors_of[sensor->id])
        mark_shared(cursors[earlier], cursors.back());
      cursors_of[sensor->id].push_back(cursors.size() - 1);
    }
    using Turn = std::pair<Instant, Cursor*>;
    std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns;
    for (Cursor& cursor : cursors) turns.emplace(cursor.stamp(), &cursor);
    std::map<GroupId, BatchContent> contents;
    while (!turns.empty()) {
      Cursor& cursor = *turns.top().second;
      turns.pop();
      BatchContent& content = contents[cursor.group];
      done_ -= cursor.row;
      cursor.take_turn(content);
      done_ += cursor.row;
      if (!cursor.at_end()) turns.emplace(cursor.stamp(), &cursor);
      const Records& rows = content.rejected;
      if (rows.values.size() + rows.size() * row_overhead >= SideWriters::batch_bytes) {
        TRY(send(cursor.group, content));
      }
    }
    for (auto& [group, content] : contents) TRY(send(group, content));
    return {};
  }

  Result<> send(GroupId group, BatchContent& content) {
    if (!content.empty()) TRY(writers_->log(*catalog_->find(group), std::exchange(content, {})));
    if (options_.on_progress) options_.on_progress(done_, report_.rows);
    return {};
  }

  const std::vector<ImportSource>& sources_;
  const ImportOptions& options_;
  Admin& admin_;
  Reader& reader_;
  CatalogPtr catalog_ = admin_.cached();
  const CatalogPtr first_catalog_ = catalog_;
  CapturedNames names_{first_catalog_->find(options_.dataset)};
  std::map<std::string, SensorSpec> new_sensors_;
  std::map<std::string, std::vector<RecordingFacts>>
      facts_;  // That the catalogue lacks, by sensor.
  std::vector<Recording> kept_;
  std::multimap<std::string, std::size_t> kept_by_name_;
  std::size_t sources_kept_ = 0;
  std::unique_ptr<StoredRowFinder> finder_;
  std::unique_ptr<SideWriters> writers_;
  std::uint64_t done_ = 0;  // Rows.
  ImportReport report_;
};

}  // namespace

Result<ImportReport> amend_dataset(const std::string& cluster_file,
                                   const std::vector<ImportSource>& sources,
                                   const ImportOptions& options) {
  const auto admin = TRY(Admin::connect(cluster_file, Role::writer, options.dataset));
  admin->keep_entries();
  const CatalogPtr catalog = TRY(admin->catalog(Admin::default_patience));
  if (TRY(catalog->dataset(options.dataset))->archive) {
    return fail(ErrorCode::unsafe,
                "'{}' is an archive, and only a live dataset can be amended: use --dataset",
                options.dataset);
  }
  const auto reader = TRY(Reader::connect(cluster_file, options.dataset));
  return Amendment(sources, options, *admin, *reader).run();
}

}  // namespace freezeframe
