#include "reader/joined_devices.h"

#include <algorithm>
#include <utility>

namespace freezeframe::reads {
namespace {

// Of each of some channels, among all. Nothing, unless each is there and means the same.
std::optional<std::vector<std::size_t>> places_among(const std::vector<Channel>& some,
                                                     const std::vector<Channel>& all) {
  std::vector<std::size_t> places;
  for (const Channel& channel : some) {
    const auto found = std::ranges::find(all, channel.name, &Channel::name);
    if (found == all.end() || found->field != channel.field || found->unit != channel.unit ||
        found->scaling != channel.scaling)
      return std::nullopt;
    places.push_back(found - all.begin());
  }
  return places;
}

void erase_window(SensorSummary& summary, std::size_t own) {
  const auto erase = [own, windows = summary.windows.size()](auto& all) {
    const auto width = static_cast<std::ptrdiff_t>(all.size() / windows);
    const auto first = all.begin() + static_cast<std::ptrdiff_t>(own) * width;
    all.erase(first, first + width);
  };
  erase(summary.windows);
  erase(summary.bad);
  erase(summary.cells);
  erase(summary.spared);
  erase(summary.integers);
}

// `places` are those of the giver's channels among the taker's.
void hand_over(SensorSummary& giver, SensorSummary& taker, std::span<const std::size_t> places) {
  const std::size_t width = taker.layout.size();
  for (std::size_t own = giver.windows.size(); own-- > 0;) {
    const auto found = std::ranges::lower_bound(taker.windows, giver.windows[own]);
    if (found == taker.windows.end() || *found != giver.windows[own]) continue;
    const std::size_t window = found - taker.windows.begin();
    taker.bad[window] += giver.bad[own];
    // The giver's bad records are no bad values of a channel that it lacks.
    taker.spared.resize(taker.cells.size());
    for (std::size_t i = 0; i < width; ++i) taker.spared[window * width + i] += giver.bad[own];
    for (std::size_t i = 0; i < places.size(); ++i) {
      const std::size_t from = own * places.size() + i;
      const std::size_t to = window * width + places[i];
      taker.cells[to].merge(giver.cells[from]);
      taker.spared[to] -= giver.bad[own] - (giver.spared.empty() ? 0 : giver.spared[from]);
      if (!giver.integers.empty() && !taker.integers.empty())
        taker.integers[to].cover(giver.integers[from]);
    }
    erase_window(giver, own);
  }
}

}  // namespace

std::shared_ptr<const Records> latest_of_devices(std::shared_ptr<const Records> picture,
                                                 const Firsts& firsts) {
  std::map<SensorId, std::uint32_t> latest;
  std::vector<std::uint32_t> outdated;
  for (const auto& [sensor, first] : firsts) {
    const auto found = std::ranges::lower_bound(picture->sensor, sensor);
    if (found == picture->sensor.end() || *found != sensor) continue;
    auto row = static_cast<std::uint32_t>(found - picture->sensor.begin());
    const auto [kept, is_first] = latest.try_emplace(first, row);
    if (is_first) continue;
    if (picture->stamp[row] >= picture->stamp[kept->second]) std::swap(row, kept->second);
    outdated.push_back(row);
  }
  if (outdated.empty()) return picture;
  std::ranges::sort(outdated);
  outdated.push_back(picture->size());
  const auto joined = std::make_shared<Records>();
  for (std::size_t first = 0; const std::uint32_t row : outdated)
    joined->append(*picture, std::exchange(first, row + 1), row);
  return joined;
}

void join_windows(std::map<SensorId, SensorSummary>& summaries, const Dataset& dataset,
                  const Firsts& firsts) {
  std::map<SensorId, std::vector<SensorSummary*>> devices;
  for (const auto& [sensor, first] : firsts) {
    const auto found = summaries.find(sensor);
    if (found == summaries.end() || dataset.find(sensor)->schema->layout != found->second.layout)
      continue;
    SensorSummary& later = found->second;
    const std::vector<Channel>& own = dataset.find(sensor)->schema->channels;
    for (SensorSummary* earlier : devices[first]) {
      const std::vector<Channel>& others = dataset.find(earlier->sensor)->schema->channels;
      if (const auto places = places_among(others, own)) {
        hand_over(*earlier, later, *places);
      } else if (const auto back = places_among(own, others)) {
        hand_over(later, *earlier, *back);
      }
    }
    devices[first].push_back(&later);
  }
}

}  // namespace freezeframe::reads
