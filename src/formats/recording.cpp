#include "formats/recording.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <unordered_set>

#include "base/bytes.h"
#include "base/fail.h"

namespace freezeframe::formats {
namespace {

using Positions = std::unordered_map<std::string_view, std::size_t>;

Positions positions_of(const std::vector<Channel>& channels) {
  Positions positions;
  for (std::size_t i = 0; i < channels.size(); ++i) positions.emplace(channels[i].name, i);
  return positions;
}

// `from` has rows of `width` items.
template <class T>
std::vector<T> reorder(const std::vector<T>& from, const std::vector<std::size_t>& order,
                       std::size_t width = 1) {
  std::vector<T> to;
  to.reserve(from.size());
  for (const std::size_t row : order) {
    to.insert(to.end(), from.begin() + row * width, from.begin() + (row + 1) * width);
  }
  return to;
}

std::optional<Field> common_field(Field first, Field second) {
  if (first.type == second.type) return std::max(first, second);
  for (const ChannelType type : {first.type, second.type}) {
    if (is_bytes(type) || type == ChannelType::int64) return std::nullopt;
  }
  return field_of(ChannelType::float64);
}

}  // namespace

void sort_by_time(Recording& recording) {
  if (std::ranges::is_sorted(recording.times)) return;
  std::vector<std::size_t> order(recording.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t row) { return recording.times[row]; });
  recording.times = reorder(recording.times, order);
  recording.values = reorder(recording.values, order, recording.row_size());
  if (!recording.flags.empty()) recording.flags = reorder(recording.flags, order);
}

std::size_t count_shared_times(const Recording& recording) {
  std::size_t count = 0;
  for (std::size_t row = 1; row < recording.size(); ++row) {
    count += recording.times[row] == recording.times[row - 1] ? 1 : 0;
  }
  return count;
}

double usual_rate(const Recording& recording) {
  constexpr std::size_t steps_max = 10'000;
  std::vector<Duration> steps;
  for (std::size_t row = 1; row < recording.size() && steps.size() < steps_max; ++row) {
    const Duration step = recording.times[row] - recording.times[row - 1];
    if (step.count() > 0) steps.push_back(step);
  }
  if (steps.size() < 2) return 0;
  // The mean of the steps near the median: gaps do not count, and times cut to a millisecond (16
  // and 17 ms at 60 a second) even out.
  std::ranges::sort(steps);
  const Duration median = steps[steps.size() / 2];
  std::erase_if(steps, [&](Duration step) { return std::chrono::abs(step - median) > median / 4; });
  const std::chrono::duration<double> span = std::reduce(steps.begin(), steps.end());
  const double rate = static_cast<double>(steps.size()) / span.count();
  return std::abs(rate - std::round(rate)) < rate / 1000 ? std::round(rate) : rate;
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
  if (first.size() != second.size()) {
    return fail(ErrorCode::invalid, "it has {} channels, not {}", second.size(), first.size());
  }
  const Positions positions = positions_of(second);
  std::vector<Channel> common = first;
  for (Channel& channel : common) {
    const auto found = positions.find(channel.name);
    if (found == positions.end()) {
      return fail(ErrorCode::invalid, "it has no channel '{}'", channel.name);
    }
    const Channel& other = second[found->second];
    if (other.unit != channel.unit) {
      return fail(ErrorCode::invalid, "its channel '{}' is in '{}', not '{}'", channel.name,
                  other.unit, channel.unit);
    }
    const auto field = common_field(channel.field, other.field);
    if (!field) {
      return fail(ErrorCode::invalid, "its channel '{}' is {}, not {}", channel.name,
                  name_of(other.field.type), name_of(channel.field.type));
    }
    channel.field = *field;
  }
  return common;
}

void convert(Recording& recording, const std::vector<Channel>& channels) {
  const std::vector<Channel>& old = recording.sensor.channels;
  if (old == channels) return;
  const Positions positions = positions_of(channels);
  std::vector<std::size_t> offsets{0};
  for (const Channel& channel : channels) offsets.push_back(offsets.back() + channel.field.size);
  std::vector<std::size_t> targets;
  targets.reserve(old.size());
  for (const Channel& channel : old) targets.push_back(positions.at(channel.name));

  Bytes values(recording.size() * offsets.back());
  const std::uint8_t* from = recording.values.data();
  for (std::size_t row = 0; row < recording.size(); ++row) {
    for (std::size_t i = 0; i < old.size(); from += old[i++].field.size) {
      std::uint8_t* to = &values[row * offsets.back() + offsets[targets[i]]];
      if (old[i].field.type == channels[targets[i]].field.type) {
        std::memcpy(to, from, old[i].field.size);
      } else {
        store(to, number_at(from, old[i].field.type));
      }
    }
  }
  recording.values = std::move(values);
  recording.sensor.channels = channels;
}

double number_at(const std::uint8_t* value, ChannelType type) {
  switch (type) {
    case ChannelType::float32:
      return load<float>(value);
    case ChannelType::float64:
      return load<double>(value);
    case ChannelType::int64:
      return static_cast<double>(load<std::int64_t>(value));
    case ChannelType::uint16:
      return load<std::uint16_t>(value);
    default:
      return *value;
  }
}

}  // namespace freezeframe::formats
