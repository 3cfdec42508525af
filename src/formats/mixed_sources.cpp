#include "formats/mixed_sources.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>

#include "formats/characters.h"

namespace freezeframe::formats {
namespace {

// Fewer could fall into either pattern by chance.
constexpr std::size_t rows_of_a_source_min = 3;

using Values = boost::unordered_flat_set<std::string_view, std::hash<std::string_view>>;

class Column {
 public:
  Column(const Recording& recording, std::size_t offset, std::size_t size)
      : recording_(recording), offset_(offset), size_(size) {}

  bool marks_blocks() const {
    Values seen;
    std::pair before{end_of_time, beginning_of_time};
    bool overlaps = false;
    for (std::size_t first = 0, last = 0; first < recording_.size(); first = last) {
      std::pair span{end_of_time, beginning_of_time};
      for (; last < recording_.size() && at(last) == at(first); ++last) {
        const Instant stamp = recording_.stamp_of(last);
        span = {std::min(span.first, stamp), std::max(span.second, stamp)};
      }
      if (last - first < rows_of_a_source_min || !seen.insert(at(first)).second) return false;
      overlaps = overlaps || (span.first < before.second && before.first < span.second);
      before = span;
    }
    return overlaps;
  }

  // Each time has a few of the same few values, and none twice.
  bool takes_turns(std::span<const std::uint32_t> by_time, std::size_t times) const {
    Values all;
    Values now;
    for (std::size_t i = 0; i < by_time.size(); ++i) {
      if (i > 0 && recording_.times[by_time[i]] != recording_.times[by_time[i - 1]]) now = {};
      all.insert(at(by_time[i]));
      if (!now.insert(at(by_time[i])).second || 3 * by_time.size() < 2 * all.size() * times)
        return false;
    }
    return true;
  }

 private:
  std::string_view at(std::size_t row) const {
    return as_text(recording_.values_of(row).subspan(offset_, size_));
  }

  const Recording& recording_;
  std::size_t offset_;
  std::size_t size_;
};

}  // namespace

const Channel* find_source_channel(const Recording& recording) {
  const std::vector<SensorTime>& times = recording.times;
  if (std::ranges::adjacent_find(times, std::greater_equal()) == times.end()) return nullptr;
  std::vector<std::uint32_t> by_time(recording.size());
  std::iota(by_time.begin(), by_time.end(), 0);
  std::ranges::stable_sort(by_time, {}, [&](std::uint32_t row) { return times[row]; });
  std::size_t distinct = 1;
  for (std::size_t i = 1; i < by_time.size(); ++i)
    distinct += times[by_time[i]] != times[by_time[i - 1]] ? 1 : 0;
  const bool shared = distinct >= rows_of_a_source_min && 2 * times.size() >= 3 * distinct;

  std::size_t offset = 0;
  for (const Channel& channel : recording.sensor.channels) {
    const Column column(recording, offset, channel.field.size);
    offset += channel.field.size;
    if (channel.field.type == ChannelType::boolean) continue;
    if (column.marks_blocks() || (shared && column.takes_turns(by_time, distinct))) return &channel;
  }
  return nullptr;
}

}  // namespace freezeframe::formats
