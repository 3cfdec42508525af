#include "devices/publish/picture_frames.h"

#include <cmath>

#include "base/check.h"
#include "base/fail.h"
#include "base/host.h"
#include "client/doubt_tag.h"
#include "devices/publish/timing.h"
#include "devices/sensor_choice.h"
#include "formats/c37/data.h"
#include "text/time_text.h"

namespace freezeframe::devices {
namespace {

constexpr std::size_t config2_name_size = 16;
constexpr std::size_t config3_name_size = 255;

// The standard announces a change for a minute. This one has happened already, so its PMU has only
// its former channels for as long as it is announced, and TCP loses no frame.
constexpr unsigned announcing_frames = 2;

// Never in the middle of a character.
std::string shortened(std::string name, std::size_t size) {
  if (name.size() <= size) return name;
  while ((name[size] & 0xC0) == 0x80) --size;
  name.resize(size);
  return name;
}

// Names that would look alike once cut end in "~" and their numbers.
void shorten(const std::vector<std::pair<std::string*, std::size_t>>& numbered, std::size_t size) {
  std::map<std::string, std::size_t> uses;
  for (const auto& [name, number] : numbered) ++uses[shortened(*name, size)];
  for (const auto& [name, number] : numbered) {
    if (name->size() <= size) continue;
    const std::string end = uses[shortened(*name, size)] > 1 ? fmt::format("~{}", number) : "";
    *name = shortened(*name, size - end.size()) + end;
  }
}

void shorten_names(c37::StreamConfig& config, std::size_t size) {
  std::vector<std::pair<std::string*, std::size_t>> stations;
  for (c37::Pmu& pmu : config.pmus) {
    stations.emplace_back(&pmu.station, pmu.id);
    std::vector<std::pair<std::string*, std::size_t>> channels;
    const auto add = [&](std::string& name) { channels.emplace_back(&name, channels.size() + 1); };
    for (c37::Pmu::Phasor& phasor : pmu.phasors) add(phasor.name);
    for (c37::Pmu::Analog& analog : pmu.analogs) add(analog.name);
    for (std::string& bit : pmu.bits) add(bit);
    shorten(channels, size);
  }
  shorten(stations, size);
}

}  // namespace

Result<std::int16_t> data_rate_of(double rate) {
  const double whole = std::round(rate < 1 ? 1 / rate : rate);
  const bool exact = rate < 1 ? std::abs(whole * rate - 1) < 2e-3 : whole == rate;
  if (exact && whole >= 1 && whole <= INT16_MAX)
    return static_cast<std::int16_t>(rate < 1 && whole > 1 ? -whole : whole);
  return fail(ErrorCode::usage,
              "a C37.118 rate is a whole number of frames a second, or of seconds a frame, and {} "
              "is neither",
              rate);
}

std::optional<std::size_t> row_of(const Records& picture, SensorId sensor) {
  const auto found = std::ranges::lower_bound(picture.sensor, sensor);
  if (found == picture.sensor.end() || *found != sensor) return std::nullopt;
  return found - picture.sensor.begin();
}

std::size_t Station::latest_in(const Records& picture) const {
  const auto stamp_of = [&](std::size_t source) {
    const std::optional<std::size_t> row = row_of(picture, sources[source].mapping.sensor());
    return row ? picture.stamp[*row] : Instant::min();
  };
  std::size_t latest = current;
  for (std::size_t source = 0; source < sources.size(); ++source) {
    if (source != latest && stamp_of(source) > stamp_of(latest)) latest = source;
  }
  return latest;
}

Result<PictureFrames> PictureFrames::of(std::vector<Station> stations,
                                        const Publication& publication) {
  PictureFrames frames;
  frames.stations_ = std::move(stations);
  frames.stream_ = publication.stream;
  frames.config_ = {.kind = c37::FrameKind::config3,
                    .data_rate = TRY(data_rate_of(publication.rate))};
  TRY(frames.describe());
  return frames;
}

Result<> PictureFrames::describe() {
  config_.pmus.clear();
  std::size_t size = 0;
  for (const Station& station : stations_) {
    config_.pmus.push_back(station.sources[station.current].described);
    if (size += config_.pmus.back().data_size(); size <= c37::body_size_max) continue;
    return fail(ErrorCode::usage,
                "a C37.118 frame holds {} bytes, which is only {} of these {} sensors: select "
                "fewer with --sensors, --tag or --channels",
                c37::body_size_max, config_.pmus.size() - 1, stations_.size());
  }
  shorten_names(config_, config3_name_size);
  return {};
}

std::vector<SensorId> PictureFrames::sensors() const {
  std::vector<SensorId> ids;
  for (const Station& station : stations_) {
    for (const Station::Source& source : station.sources) ids.push_back(source.mapping.sensor());
  }
  std::ranges::sort(ids);
  return ids;
}

c37::Frame PictureFrames::header(c37::FrameKind kind, Instant time) const {
  const Duration since = std::chrono::round<std::chrono::microseconds>(time.time_since_epoch());
  return {.kind = kind,
          .stream = stream_,
          .second = static_cast<std::uint32_t>(since / 1s),
          .fraction = static_cast<std::uint32_t>(since % 1s / 1us)};
}

c37::StreamConfig PictureFrames::config2() const {
  c37::StreamConfig config = config_;
  config.kind = c37::FrameKind::config2;
  shorten_names(config, config2_name_size);
  return config;
}

bool PictureFrames::fits_config2() const { return body_of(config2()).size() <= c37::body_size_max; }

Result<> PictureFrames::append_config(Bytes& to, c37::FrameKind kind, Instant now) {
  if (kind != c37::FrameKind::config3 && !fits_config2()) {
    return fail(ErrorCode::usage,
                "it asks for CFG-1 or CFG-2, which cannot hold so many sensors: select fewer, or "
                "have it ask for CFG-3");
  }
  c37::StreamConfig config = kind == c37::FrameKind::config3 ? config_ : config2();
  config.kind = kind;
  c37::append_config(to, config, header(kind, now));
  // A CFG-1 says only what could be sent.
  kind_asked_ = kind == c37::FrameKind::config1 ? c37::FrameKind::config2 : kind;
  return {};
}

void PictureFrames::append_header(Bytes& to, std::string_view text, Instant now) const {
  const Bytes body(text.begin(), text.end());
  c37::Frame frame = header(c37::FrameKind::header, now);
  frame.body = body;
  append_frame(to, frame);
}

// A source that is described alike takes over at once. Any other is announced first.
Result<> PictureFrames::follow_sources(Bytes& to, const Records& picture, Instant now) {
  const bool takes_effect = announced_ == announcing_frames;
  bool outdated = false;
  for (Station& station : stations_) {
    const std::size_t latest = station.latest_in(picture);
    if (latest == station.current) continue;
    const bool alike =
        station.sources[latest].described == station.sources[station.current].described;
    if (alike || takes_effect) station.current = latest;
    outdated = outdated || !alike;
  }
  if (!takes_effect) {
    if (outdated || announced_ > 0) ++announced_;
    return {};
  }
  announced_ = 0;
  TRY(describe());
  return kind_asked_ ? append_config(to, *kind_asked_, now) : Result<>();
}

// A frame gives all its values one time, so an older one is no reading, unless its sensor reports
// less often or has its next just after the frame. Only what is reported when it changes, such as a
// switch, is never out of date.
Duration PictureFrames::age_max(const PmuMapping& mapping, const Sensor& sensor,
                                bool is_followed) const {
  const Duration since_last_frame = config_.period() - 1ns;
  if (sensor.timing.rate > 0) {
    const std::chrono::duration<double> periods(std::min(1.5 / sensor.timing.rate, 1e6));
    const Duration own = std::chrono::round<Duration>(periods) + timing::same_report;
    return is_followed || sensor.timing.rate < config_.rate() * 0.99
               ? own
               : std::min(since_last_frame, own);
  }
  return mapping.measures_the_wave() || sensor.retired ? since_last_frame : Duration::max();
}

// A report's picture is taken a little late, for devices that round their times up. But a later
// record is another reading if its sensor is fast, or reports only when something happens.
std::vector<SensorId> PictureFrames::sensors_ahead(const TimedPicture& report,
                                                   const Dataset& labels) const {
  const Records& records = *report.picture.records;
  std::vector<SensorId> ahead;
  for (const Station& station : stations_) {
    for (const Station::Source& source : station.sources) {
      const SensorId id = source.mapping.sensor();
      const std::optional<std::size_t> row = row_of(records, id);
      if (!row || records.stamp[*row] <= report.time + timing::same_instant) continue;
      const double rate = labels.find(id)->timing.rate;
      if (rate > 0 ? rate > timing::rounding_rate_max : !source.mapping.measures_the_wave())
        ahead.push_back(id);
    }
  }
  std::ranges::sort(ahead);
  return ahead;
}

bool PictureFrames::may_lack_a_successor(const TimedPicture& report, const Dataset& labels) const {
  const Records& records = *report.picture.records;
  return std::ranges::any_of(stations_, [&](const Station& station) {
    const SensorId id = station.sources[station.latest_in(records)].mapping.sensor();
    const std::optional<std::size_t> row = row_of(records, id);
    const Duration age = row ? report.picture.at - records.stamp[*row] : 0s;
    return age >= config_.period() && age < config_.period() + timing::change_takes_max &&
           !origin_of(labels.find(id)->tags).empty();
  });
}

std::vector<SensorId> PictureFrames::sensors_without_rocof() const {
  std::vector<SensorId> ids;
  for (const Station& station : stations_) {
    const PmuMapping& mapping = station.sources[station.current].mapping;
    if (mapping.awaits_a_frequency()) ids.push_back(mapping.sensor());
  }
  std::ranges::sort(ids);
  return ids;
}

void PictureFrames::note_frequencies(const Records& records) {
  for (Station& station : stations_) {
    PmuMapping& mapping = station.sources[station.current].mapping;
    for (std::size_t row = 0; row < records.size() && mapping.awaits_a_frequency(); ++row) {
      if (records.sensor[row] == mapping.sensor()) mapping.note_frequency(records[row]);
    }
  }
}

Result<> PictureFrames::append_report(Bytes& to, const TimedPicture& report, const Exact& exact,
                                      const Dataset& labels, const Dataset& latest, Instant now) {
  if (const Duration since = report.time.time_since_epoch();
      since < 0s || since >= std::chrono::seconds(UINT32_MAX)) {
    return fail(ErrorCode::usage, "C37.118 has no time such as {}: its times run from 1970 to 2106",
                format_instant(report.time));
  }
  TRY(follow_sources(to, *report.picture.records, now));
  Bytes body(config_.data_size());
  std::uint8_t* part = body.data();
  for (Station& station : stations_) {
    const std::size_t source = station.latest_in(*report.picture.records);
    PmuMapping& mapping = station.sources[source].mapping;
    const PmuMapping& announced = station.sources[station.current].mapping;
    const bool is_exact = std::ranges::binary_search(exact.sensors, mapping.sensor());
    const Instant at = is_exact ? report.time : report.picture.at;
    const Records& records = is_exact ? *exact.records : *report.picture.records;
    const std::optional<std::size_t> row = row_of(records, mapping.sensor());
    const bool present = row && at - records.stamp[*row] <=
                                    age_max(mapping, *labels.find(mapping.sensor()), is_exact);
    std::uint8_t* values = part + sizeof(std::uint16_t);
    std::uint16_t stat =
        !present ? announced.put_filler(values)
        : source == station.current
            ? mapping.put_record(values, records[*row], report.time)
            : mapping.in_layout_of(announced).put_record(values, records[*row], report.time);
    if (const Sensor* sensor = present ? latest.find(mapping.sensor()) : nullptr;
        sensor != nullptr &&
        doubts_all_of(sensor->tags, {records.stamp[*row], records.stamp[*row]}))
      stat |= c37::stat::unverified;
    // Of every PMU, since the place of each in the frame may change.
    if (announced_ > 0) stat |= c37::stat::config_changing;
    c37::store_big(part, stat);
    part += announced.pmu().data_size();
  }
  CHECK(part == body.data() + body.size(), "a data frame is not as its configuration says");
  c37::Frame frame = header(c37::FrameKind::data, report.time);
  frame.body = body;
  append_frame(to, frame);
  return {};
}

}  // namespace freezeframe::devices
