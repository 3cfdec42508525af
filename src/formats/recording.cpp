#include "formats/recording.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numeric>
#include <unordered_set>

#include "base/bytes.h"
#include "base/fail.h"
#include "base/scaling.h"
#include "text/cells.h"
#include "text/channel_columns.h"

namespace freezeframe::formats {
namespace {

using Positions = std::unordered_map<std::string_view, std::size_t>;

Positions positions_of(const std::vector<Channel>& channels) {
  Positions positions;
  for (std::size_t i = 0; i < channels.size(); ++i) positions.emplace(channels[i].name, i);
  return positions;
}

// `from` has rows of `width` items, or none at all.
template <class T>
std::vector<T> pick(const std::vector<T>& from, std::span<const std::uint32_t> rows,
                    std::size_t width = 1) {
  std::vector<T> to(from.empty() ? 0 : rows.size() * width);
  for (std::size_t i = 0; i * width < to.size(); ++i)
    std::copy_n(&from[rows[i] * width], width, &to[i * width]);
  return to;
}

std::optional<Field> common_field(Field first, Field second) {
  if (first.type == second.type) return std::max(first, second);
  for (const ChannelType type : {first.type, second.type}) {
    if (is_bytes(type) || type == ChannelType::int64) return std::nullopt;
  }
  return field_of(ChannelType::float64);
}

std::string describe(const Channel& channel) {
  std::string text = fmt::format("in '{}'", channel.unit);
  if (const auto& ratio = channel.transformer) {
    text += fmt::format(" on the {} side of {}:{}",
                        ratio->side == Transformer::Side::primary ? "primary" : "secondary",
                        ratio->primary, ratio->secondary);
  }
  if (!channel.phase.empty()) text += fmt::format(", phase '{}'", channel.phase);
  if (!channel.circuit.empty()) text += fmt::format(", circuit '{}'", channel.circuit);
  if (channel.skew != Duration())
    text += fmt::format(", with a skew of {} ns", channel.skew.count());
  if (channel.normal_state) text += fmt::format(", normally {}", *channel.normal_state);
  return text;
}

// For each of `wanted`, the position in `given` of the channel that means the same.
Result<std::vector<std::size_t>> match(const std::vector<Channel>& wanted,
                                       const std::vector<Channel>& given) {
  if (wanted.size() != given.size()) {
    return fail(ErrorCode::invalid, "it has {} channels, not {}", given.size(), wanted.size());
  }
  const Positions positions = positions_of(given);
  std::vector<std::size_t> matches;
  for (const Channel& channel : wanted) {
    const auto found = positions.find(channel.name);
    if (found == positions.end()) {
      return fail(ErrorCode::invalid, "it has no channel '{}'", channel.name);
    }
    Channel other = given[found->second];
    other.field = channel.field;
    other.scaling = channel.scaling;
    // A channel that states no ratio is taken for primary by all who read it.
    const bool loses_its_side = !channel.transformer && unit_label(other.in_units()) != other.unit;
    // A file that states ratios states skews too.
    const bool other_skew =
        other.skew != channel.skew && (other.skew != Duration() || other.transformer);
    const bool other_state =
        other.normal_state && channel.normal_state && other.normal_state != channel.normal_state;
    if (!other.agrees_with(channel) || loses_its_side || other_skew || other_state) {
      return fail(ErrorCode::invalid, "its channel '{}' is {}, not {}", channel.name,
                  describe(other), describe(channel));
    }
    matches.push_back(found->second);
  }
  return matches;
}

// `to` is zeroed. False if it cannot hold the value.
bool convert(const std::uint8_t* from, const Channel& source, std::uint8_t* to,
             const Channel& target) {
  const Field given = source.field;
  const Field wanted = target.field;
  if (given.type == wanted.type && source.scaling == target.scaling) {
    const std::size_t size = std::min(given.size, wanted.size);
    std::memcpy(to, from, size);
    return given.size == wanted.size ||
           (given.type == ChannelType::text && (size == given.size || from[size] == 0));
  }
  if (is_bytes(given.type) || is_bytes(wanted.type)) return false;
  double number = number_at(from, given.type);
  if (source.is_scaled()) number = Scaler(source.scaling).value_of(number);
  if (is_counts(wanted.type)) return Scaler(target.scaling).store_count(number, wanted.type, to);
  if (given.type == ChannelType::int64 && std::abs(number) >= 0x1p53) return false;
  const auto store_whole = [&]<class Whole>(Whole /*type*/, double least, double greatest) {
    const bool fits = number >= least && number <= greatest && number == std::trunc(number);
    if (fits) store(to, static_cast<Whole>(number));
    return fits;
  };
  switch (wanted.type) {
    case ChannelType::float64:
      store(to, number);
      return true;
    case ChannelType::float32:
      store(to, static_cast<float>(number));
      return is_float32(number);
    case ChannelType::int64:
      return store_whole(std::int64_t{}, -0x1p53, 0x1p53);
    case ChannelType::uint16:
      return store_whole(std::uint16_t{}, 0, UINT16_MAX);
    default:
      return store_whole(std::uint8_t{}, 0, 1);
  }
}

std::vector<std::size_t> offsets_of(const std::vector<Channel>& channels) {
  std::vector<std::size_t> offsets{0};
  for (const Channel& channel : channels) offsets.push_back(offsets.back() + channel.field.size);
  return offsets;
}

// A leap second's rows come before a row of the midnight at which they are stamped.
auto place_of(const Recording& recording, std::size_t row) {
  const bool leap = (recording.flags_of(row) & flag::leap_second) != 0;
  return std::pair(recording.stamp_of(row), leap ? recording.times[row] : SensorTime::max());
}

}  // namespace

void Contents::note_zone(const std::optional<Zone>& given) {
  flags_used.emplace_back("--tz");
  if (given) return notes.push_back("its times name no zone, and were read in " + given->name());
  guesses.push_back({"its times name no zone, and were read as UTC (--tz gives another)",
                     "its times name no zone: give --tz, with UTC, a name such as America/Chicago "
                     "or an offset"});
}

std::string_view tag_in(const std::vector<Tag>& tags, std::string_view key) {
  const auto tag = std::ranges::find(tags, key, &Tag::key);
  return tag != tags.end() ? std::string_view(tag->value) : std::string_view();
}

bool differ_in(std::initializer_list<std::string_view> keys, const std::vector<Tag>& one,
               const std::vector<Tag>& other) {
  return std::ranges::any_of(keys, [&](std::string_view key) {
    return !tag_in(one, key).empty() && !tag_in(other, key).empty() &&
           tag_in(one, key) != tag_in(other, key);
  });
}

Instant stamp_for(SensorTime time, std::uint32_t flags) {
  const Instant instant(time.time_since_epoch());
  if ((flags & flag::leap_second) == 0) return instant;
  return std::chrono::round<std::chrono::minutes>(instant);
}

Instant Recording::stamp_of(std::size_t row) const {
  return stamps.empty() ? stamp_for(times[row], flags_of(row)) : stamps[row];
}

Recording Recording::select(std::span<const std::uint32_t> rows) const {
  return {sensor,
          origin,
          pick(times, rows),
          pick(flags, rows),
          pick(values, rows, row_size()),
          pick(stamps, rows),
          station,
          as_counts,
          capture,
          listed_as,
          split_from};
}

ByteSpan Recording::values_of(std::size_t row) const {
  const std::size_t width = values.size() / size();
  return ByteSpan(values).subspan(row * width, width);
}

bool contradict(const Recording& one, const Recording& other) {
  if (one.size() == 0 || other.size() == 0 || place_of(one, one.size() - 1) < place_of(other, 0) ||
      place_of(other, other.size() - 1) < place_of(one, 0))
    return false;
  for (std::size_t i = 0, j = 0; i < one.size() && j < other.size();) {
    const auto order = place_of(one, i) <=> place_of(other, j);
    if (order == 0 && !std::ranges::equal(one.values_of(i), other.values_of(j))) return true;
    i += order <= 0 ? 1 : 0;
    j += order >= 0 ? 1 : 0;
  }
  return false;
}

bool may_follow_leap_second(Duration time) {
  using namespace std::chrono;
  return time % days(1) == Duration() &&
         year_month_day(sys_days(duration_cast<days>(time))).day() == day(1);
}

bool is_float32(double number) {
  const auto narrow = static_cast<float>(number);
  if (narrow == number || std::isnan(number)) return true;
  std::array<char, 32> digits;
  double spelled = 0;
  std::from_chars(digits.data(), std::to_chars(digits.begin(), digits.end(), narrow).ptr, spelled);
  return spelled == number;
}

void sort_by_time(Recording& recording) {
  const auto place = [&](std::uint32_t row) { return place_of(recording, row); };
  std::size_t row = 1;
  while (row < recording.size() && place(row - 1) <= place(row)) ++row;
  if (row >= recording.size()) return;
  std::vector<std::uint32_t> order(recording.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, place);
  recording = recording.select(order);
}

std::size_t count_shared_times(const Recording& recording) {
  std::size_t count = 0;
  for (std::size_t row = 1; row < recording.size(); ++row)
    count += place_of(recording, row) == place_of(recording, row - 1) ? 1 : 0;
  return count;
}

void take_facts(SensorSpec& spec, const Sensor& sensor) {
  spec.tags = sensor.tags;
  spec.timing.rate = sensor.timing.rate;
  spec.installation = sensor.installation;
  spec.recordings = sensor.recordings;
}

Result<> merge_installation(Installation& known, const Installation& given) {
  const auto merge = []<class Fact>(const char* what, Fact& fact, const Fact& other) -> Result<> {
    if (fact == Fact()) fact = other;
    if (other == Fact() || other == fact) return {};
    return fail(ErrorCode::invalid, "its {} is '{}', not '{}'", what, other, fact);
  };
  TRY(merge("station", known.station, given.station));
  TRY(merge("device", known.device, given.device));
  return merge("line frequency", known.nominal_hertz, given.nominal_hertz);
}

void make_names_distinct(std::vector<Channel>& channels) {
  std::unordered_set<std::string> taken;
  std::unordered_map<std::string, int> repeats;
  for (std::size_t i = 0; i < channels.size(); ++i) {
    std::string& name = channels[i].name;
    if (name.empty()) name = fmt::format("channel {}", i + 1);
    const std::string given = name;
    while (!taken.insert(name).second) name = fmt::format("{} ({})", given, ++repeats[given] + 1);
  }
}

Result<std::vector<Channel>> common_channels(const std::vector<Channel>& first,
                                             const std::vector<Channel>& second) {
  const std::vector<std::size_t> matches = TRY(match(first, second));
  std::vector<Channel> common = first;
  for (std::size_t i = 0; i < common.size(); ++i) {
    Channel& channel = common[i];
    const Channel& other = second[matches[i]];
    const bool alike = channel.scaling == other.scaling && channel.field == other.field;
    if (!alike) channel = channel.in_units();
    const auto field = common_field(channel.field, alike ? other.field : other.in_units().field);
    if (!field) {
      return fail(ErrorCode::invalid, "its channel '{}' is {}, not {}", channel.name,
                  name_of(other.field.type), name_of(channel.field.type));
    }
    channel.field = *field;
    // Values of no known unit or side would be taken for the other file's.
    if (other.unit != channel.unit || other.transformer != channel.transformer ||
        other.skew != channel.skew) {
      return fail(ErrorCode::invalid, "its channel '{}' is {}, not {}", channel.name,
                  describe(other), describe(channel));
    }
    if (channel.phase.empty()) channel.phase = other.phase;
    if (channel.circuit.empty()) channel.circuit = other.circuit;
    if (!channel.normal_state) channel.normal_state = other.normal_state;
  }
  return common;
}

Result<> fit(Recording& recording, const std::vector<Channel>& channels) {
  const std::vector<Channel>& given = recording.sensor.channels;
  const std::vector<std::size_t> matches = TRY(match(channels, given));
  if (!std::ranges::is_sorted(matches) || layout_of(given) != layout_of(channels) ||
      !std::ranges::equal(given, channels, {}, &Channel::scaling, &Channel::scaling)) {
    const std::vector<std::size_t> from = offsets_of(given);
    const std::vector<std::size_t> to = offsets_of(channels);
    Bytes values(recording.size() * to.back());
    for (std::size_t row = 0; row < recording.size(); ++row) {
      for (std::size_t i = 0; i < channels.size(); ++i) {
        const std::uint8_t* value = recording.values.data() + row * from.back() + from[matches[i]];
        const Field field = given[matches[i]].field;
        if (convert(value, given[matches[i]], values.data() + row * to.back() + to[i], channels[i]))
          continue;
        std::string text;
        append_value(text, field, {value, field.size}, Notation::table);
        return fail(ErrorCode::invalid, "channel '{}' is {}, which cannot hold the {} of row {}",
                    channels[i].name, name_of(channels[i].field.type), text, row + 1);
      }
    }
    recording.values = std::move(values);
  }
  recording.sensor.channels = channels;
  return {};
}

}  // namespace freezeframe::formats
