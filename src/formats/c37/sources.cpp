#include "formats/c37/sources.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "formats/c37/capture.h"
#include "formats/c37/data.h"
#include "formats/characters.h"
#include "text/time_text.h"

namespace freezeframe::formats::c37 {
namespace {

using namespace std::chrono_literals;
using Rows = std::vector<std::uint32_t>;

// The standard dates from 1995. A clock that was never set counts from 1970 or 1980.
constexpr SensorTime earliest_plausible{std::chrono::days(9131)};
constexpr Duration capture_span_max = std::chrono::years(1);
constexpr Duration jump_min = 10s;  // Far more than a network reorders.
constexpr std::size_t runs_searched = 64;

// Leaves out each stretch after which the clock comes back to where it would have been.
Rows without_excursions(const Recording& recording, const Rows& rows) {
  const double rate = recording.sensor.timing.rate;
  const auto follows = [&](std::uint32_t row, std::uint32_t earlier) {
    const std::chrono::duration<double> reports(rate > 0 ? (row - earlier) / rate : 0);
    return std::chrono::abs(recording.times[row] - recording.times[earlier] - reports) <= jump_min;
  };
  std::vector<Rows> runs;
  for (const std::uint32_t row : rows) {
    if (runs.empty() || !follows(row, runs.back().back())) runs.emplace_back();
    runs.back().push_back(row);
  }
  Rows kept;
  std::vector<std::size_t> ends;  // Of the runs in `kept`.
  for (const Rows& run : runs) {
    for (std::size_t i = ends.size(); i-- > 0 && ends.size() - i <= runs_searched;) {
      const std::size_t around = ends[i] - (i == 0 ? 0 : ends[i - 1]) + run.size();
      if (!follows(run.front(), kept[ends[i] - 1]) || kept.size() - ends[i] > around) continue;
      kept.resize(ends[i]);
      ends.resize(i);
    }
    kept.insert(kept.end(), run.begin(), run.end());
    ends.push_back(kept.size());
  }
  return kept;
}

Rows plausible_rows(const Recording& recording) {
  const auto time_of = [&](std::uint32_t row) { return recording.times[row]; };
  Rows rows;
  for (std::uint32_t row = 0; row < recording.size(); ++row) {
    if (time_of(row) >= earliest_plausible) rows.push_back(row);
  }
  if (rows.empty()) return rows;
  rows = without_excursions(recording, rows);
  Rows by_time = rows;
  const auto middle = by_time.begin() + (by_time.size() - 1) / 2;
  std::ranges::nth_element(by_time, middle, {}, time_of);
  std::erase_if(rows, [&](std::uint32_t row) {
    return std::chrono::abs(time_of(row) - time_of(*middle)) > capture_span_max;
  });
  return rows;
}

void drop_wild_times(Recording& recording, std::vector<std::string>& notes) {
  const Rows rows = plausible_rows(recording);
  if (rows.size() == recording.size()) return;
  std::uint32_t first = 0;
  while (first < rows.size() && rows[first] == first) ++first;
  notes.push_back(fmt::format(
      "frames of '{}' whose time cannot be right, such as {}, left out: {}", recording.sensor.name,
      format_instant(as_instant(recording.times[first])), recording.size() - rows.size()));
  recording = recording.select(rows);
}

bool share_a_time(const Recording& one, const Recording& other) {
  return std::ranges::any_of(
      other.times, [&](SensorTime time) { return std::ranges::binary_search(one.times, time); });
}

// A PMU keeps its sensor when its factors change, since its values are in their units.
std::vector<Tag> lasting_tags(std::vector<Tag> tags) {
  std::erase_if(tags, [](const Tag& tag) { return tag.key == factors_tag; });
  return tags;
}

bool is_same_source(const Heard& known, const Heard& other) {
  const SensorSpec& sensor = known.recording.sensor;
  const bool same_port = known.port == other.port || known.port == 0 || other.port == 0;
  return (same_port || share_a_time(known.recording, other.recording)) &&
         known.place == other.place && sensor.channels == other.recording.sensor.channels &&
         sensor.timing == other.recording.sensor.timing &&
         lasting_tags(sensor.tags) == lasting_tags(other.recording.sensor.tags) &&
         are_scaled_alike(known.recording, other.recording) &&
         !contradict(known.recording, other.recording);
}

void join(Recording& to, const Recording& more) {
  to.times.insert(to.times.end(), more.times.begin(), more.times.end());
  to.flags.insert(to.flags.end(), more.flags.begin(), more.flags.end());
  to.values.insert(to.values.end(), more.values.begin(), more.values.end());
  sort_by_time(to);
}

// A network may deliver a frame twice. Drops the later copies, and counts them.
std::size_t drop_copies(Recording& recording) {
  std::set<std::tuple<SensorTime, std::uint32_t, std::string_view>> seen;
  Rows kept;
  for (std::uint32_t row = 0; row < recording.size(); ++row) {
    if (seen.emplace(recording.times[row], recording.flags[row], as_text(recording.values_of(row)))
            .second)
      kept.push_back(row);
  }
  const std::size_t copies = recording.size() - kept.size();
  if (copies > 0) recording = recording.select(kept);
  return copies;
}

}  // namespace

bool is_scaled_by_config3(const Recording& recording) {
  return tag_in(recording.sensor.tags, scales_tag) == scales_of_config3 ||
         !tag_in(recording.sensor.tags, factors_tag).empty();
}

bool are_scaled_alike(const Recording& one, const Recording& other) {
  if (is_scaled_by_config3(one) == is_scaled_by_config3(other)) return true;
  return tag_in(one.sensor.tags, scales_tag) == tag_in(other.sensor.tags, scales_tag) &&
         one.capture.factors == other.capture.factors;
}

Contents sort_into_sensors(std::vector<Heard> heard) {
  Contents contents;
  std::vector<Heard> sources;
  std::map<std::string, std::vector<std::size_t>> by_station;
  std::size_t copies = 0;
  for (Heard& part : heard) {
    copies += drop_copies(part.recording);  // They would count as time that has passed.
    drop_wild_times(part.recording, contents.notes);
    if (part.recording.size() == 0) continue;
    sort_by_time(part.recording);
    std::string& name = part.recording.sensor.name;
    part.recording.station = name;
    if (!part.sender.empty())
      part.recording.sensor.tags.push_back({std::string(host_tag), part.sender});
    std::vector<std::size_t>& namesakes = by_station[name];
    const auto same = std::ranges::find_if(
        namesakes, [&](std::size_t index) { return is_same_source(sources[index], part); });
    if (same != namesakes.end()) {
      join(sources[*same].recording, part.recording);
      continue;
    }
    namesakes.push_back(sources.size());
    if (namesakes.size() > 1) {
      const std::string station = std::exchange(name, numbered_name(name, namesakes.size()));
      contents.notes.push_back(fmt::format(
          "another PMU or configuration{} is also called '{}', and becomes the sensor '{}'",
          part.sender.empty() ? "" : ", from " + part.sender + ",", station, name));
    }
    sources.push_back(std::move(part));
  }
  for (Heard& source : sources) {
    copies += drop_copies(source.recording);
    if (source.port != 0)
      source.recording.sensor.tags.push_back({std::string(port_tag), std::to_string(source.port)});
    contents.recordings.push_back(std::move(source.recording));
  }
  if (copies > 0)
    contents.notes.push_back(fmt::format("records that came twice, stored once: {}", copies));
  return contents;
}

}  // namespace freezeframe::formats::c37
