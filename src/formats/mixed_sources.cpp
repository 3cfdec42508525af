#include "formats/mixed_sources.h"

#include <absl/strings/ascii.h>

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

  std::size_t count_distinct() const {
    Values all;
    for (std::size_t row = 0; row < recording_.size(); ++row) all.insert(at(row));
    return all.size();
  }

 private:
  std::string_view at(std::size_t row) const {
    return as_text(recording_.values_of(row).subspan(offset_, size_));
  }

  const Recording& recording_;
  std::size_t offset_;
  std::size_t size_;
};

// What a column's heading says of it.
class Meaning {
 public:
  // It goes by whole words, so that `humid` is no id. They may be joined, as in `PointId`.
  explicit Meaning(std::string_view heading) {
    char before = ' ';
    for (const char each : heading.substr(0, heading.find_first_of("[("))) {
      if (absl::ascii_isalnum(each)) {
        if (!absl::ascii_isalnum(before) ||
            (absl::ascii_islower(before) && absl::ascii_isupper(each)))
          words_.emplace_back();
        words_.back() += absl::ascii_tolower(each);
      }
      before = each;
    }
  }

  // A wide table's headings name their quantities, which a long table's cannot.
  bool is_any_value() const {
    return ends_in({"value", "values", "val", "reading", "payload", "wert", "messwert", "valeur",
                    "valor", "valore", "verdi", "waarde"}) ||
           (!words_.empty() && words_.front() == "value");
  }

  bool names_points(bool is_text) const {
    const auto is_such = [&](std::string_view word) {
      for (const std::string_view suffix : {"name", "id", "number"}) {
        if (word.ends_with(suffix)) word.remove_suffix(suffix.size());
      }
      return is_one_of(word, {"signal", "point", "tag", "channel", "ioa"}) ||
             (is_text && is_one_of(word, {"quantity", "metric", "measurand", "variable",
                                          "parameter", "series", "topic"}));
    };
    return !words_.empty() && (is_such(words_.back()) || (words_.size() > 1 && is_a_name() &&
                                                          is_such(words_[words_.size() - 2])));
  }

  bool is_a_name() const {
    return ends_in({"name", "id", "no", "number", "index", "key", "address", "register"});
  }

  // It says something of the value beside it.
  bool is_a_remark() const {
    return std::ranges::any_of(
               words_,
               [](std::string_view word) {
                 if (word.ends_with('s') && word != "status") word.remove_suffix(1);
                 return is_one_of(
                     word, {"status",   "state",  "stat", "quality", "q",     "flag",  "valid",
                            "validity", "unit",   "uom",  "engunit", "event", "alarm", "message",
                            "comment",  "remark", "note", "mode",    "cause", "reason"});
               }) &&
           !is_a_name() && !names_points(true);
  }

 private:
  using Words = std::initializer_list<std::string_view>;

  static bool is_one_of(std::string_view word, Words words) {
    return std::ranges::count(words, word) > 0;
  }
  bool ends_in(Words words) const { return !words_.empty() && is_one_of(words_.back(), words); }

  std::vector<std::string> words_;
};

}  // namespace

const Channel* find_point_channel(const Recording& recording, bool has_one_source) {
  const std::vector<Channel>& channels = recording.sensor.channels;
  if (channels.size() < 2) return nullptr;
  std::vector<Meaning> meanings;
  meanings.reserve(channels.size());
  for (const Channel& channel : channels) meanings.emplace_back(channel.name);
  const bool has_any_value = std::ranges::any_of(meanings, &Meaning::is_any_value);
  // Beside the column of names, that leaves one of values.
  const bool is_narrow =
      channels.size() - std::ranges::count_if(meanings, &Meaning::is_a_remark) <= 2;
  for (std::size_t place = 0, end = 0; const Channel& channel : channels) {
    const Column column(recording, std::exchange(end, end + channel.field.size),
                        channel.field.size);
    const Meaning& meaning = meanings[place++];
    const bool is_text = channel.field.type == ChannelType::text;
    if (meaning.is_any_value() || meaning.is_a_remark() || !(is_text || has_any_value || is_narrow))
      continue;
    const bool may_be_it = meaning.is_a_name() || (is_text && has_any_value);
    if (!meaning.names_points(is_text) && (has_one_source || !may_be_it)) continue;
    // Numbers that never recur count the rows.
    const std::size_t distinct = column.count_distinct();
    if (distinct > 1 && (is_text || distinct < recording.size())) return &channel;
  }
  return nullptr;
}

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
