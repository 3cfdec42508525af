#include "client/latest_numbers.h"

#include "client/read_options.h"
#include "client/span_parts.h"
#include "text/record_printer.h"

namespace freezeframe {
namespace {

Duration time_fresh(const Sensor& sensor) {
  Duration fresh{};
  for (Duration stale = end_of_time - beginning_of_time; stale - fresh > Duration(1);) {
    const Duration middle = fresh + (stale - fresh) / 2;
    (is_stale(sensor, beginning_of_time, beginning_of_time + middle) ? stale : fresh) = middle;
  }
  return fresh;
}

std::uint32_t offset_in(const Layout& layout, std::size_t channel) {
  std::uint32_t offset = 0;
  for (const Field& field : std::span(layout).first(channel)) offset += field.size;
  return offset;
}

}  // namespace

Result<> LatestNumbers::choose(Reader& reader, Instant to, const ReadOptions& given) {
  options_ = TRY(options_for_parts(reader, to, given));
  const CatalogView chosen = TRY(reader.catalog_at(to, options_));
  chosen_ = chosen.dataset;
  options_ = reads::narrowed_to(chosen.sensors, std::move(options_));
  const reads::DatasetPtr stored = reader.dataset();
  // A channel may be judged by a quality word that was not selected.
  const auto has_words = [&](SensorId id) {
    return std::ranges::any_of(qualities_of(*stored->find(id)->schema), &Quality::has_value);
  };
  const bool reads_whole =
      !options_.derive.empty() || std::ranges::any_of(chosen.sensors, has_words);
  if (reads_whole) options_.channels.clear();
  read_ = reads_whole ? TRY(reader.catalog_at(to, options_)).dataset : chosen_;
  for (const SensorId id : chosen.sensors)
    TRY(add_sensor(*chosen_->find(id), reads_whole ? stored->find(id) : nullptr));
  return {};
}

const Gap* LatestNumbers::Track::next_silence() const {
  const auto next = std::ranges::lower_bound(silences, stamp, {}, &Gap::from);
  return next != silences.end() ? &*next : nullptr;
}

bool LatestNumbers::Track::is_silent_at(Instant at) const {
  const auto silence = std::ranges::lower_bound(silences, at, {}, &Gap::to);
  return silence != silences.end() && stamp <= silence->from && silence->from < at;
}

Result<> LatestNumbers::find_silences(Reader& reader, Instant from, Instant to) {
  std::vector<SensorId> rateless;
  for (Track& track : tracks_) {
    track.silences.clear();
    if (track.sensor->timing.rate == 0) rateless.push_back(track.sensor->id);
  }
  if (rateless.empty() || chosen_->archive) return {};
  ReadOptions options = reads::narrowed_to(std::move(rateless), reads::of_final_view(options_));
  options.channels.clear();
  options.derive.clear();
  const Gaps found = TRY(reader.gaps(from, to, options, {.accepts_doubt = true}));
  for (const Gap& gap : found.gaps) {
    const auto track = std::ranges::lower_bound(tracks_, gap.sensor, {},
                                                [](const Track& each) { return each.sensor->id; });
    track->silences.push_back(gap);
  }
  return {};
}

void LatestNumbers::forget_values() {
  for (Track& track : tracks_) track.stamp = beginning_of_time;
  for (Column& column : columns_) column.value = NAN;
}

// `stored` is given if the records that are read have all its channels, and then the derived.
Result<> LatestNumbers::add_sensor(const Sensor& sensor, const Sensor* stored) {
  const Schema& schema = *read_->find(sensor.id)->schema;
  const std::vector<Quality> qualities =
      stored != nullptr ? qualities_of(*stored->schema) : std::vector<Quality>();
  Track track{&sensor, &schema.layout, columns_.size(), columns_.size(), time_fresh(sensor)};
  auto found = schema.channels.begin();
  for (const Channel& channel : sensor.schema->channels) {
    if (is_bytes(channel.field.type)) continue;
    found = std::ranges::find(found, schema.channels.end(), channel.name, &Channel::name);
    if (found == schema.channels.end()) return reads::not_as_stored(sensor.id);
    const std::size_t place = found - schema.channels.begin();
    Column column{&channel, offset_in(schema.layout, place), channel.field.type};
    column.is_derived = stored != nullptr && place >= qualities.size();
    if (place < qualities.size()) column.quality = qualities[place];
    if (column.quality && column.quality->word)
      column.quality->word->offset = offset_in(schema.layout, column.quality->word->channel);
    columns_.push_back(column);
  }
  track.end = columns_.size();
  tracks_.push_back(track);
  return {};
}

Result<std::size_t> LatestNumbers::place_of(SensorId sensor, const Layout& layout) const {
  const std::vector<SensorId>& sensors = *options_.sensors;
  const auto found = std::ranges::lower_bound(sensors, sensor);
  if (found == sensors.end() || *found != sensor) return reads::not_as_stored(sensor);
  const std::size_t place = found - sensors.begin();
  if (*tracks_[place].layout != layout) return reads::not_as_stored(sensor);
  return place;
}

}  // namespace freezeframe
