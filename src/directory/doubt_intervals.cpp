#include "directory/doubt_intervals.h"

#include <fmt/format.h>

#include <algorithm>

#include "directory/names.h"

namespace freezeframe {
namespace {

constexpr std::size_t instant_width = std::string_view("2027-01-04T14:02:07.000350000Z").size();
constexpr std::size_t intervals_max = directory::text_size_max / (2 * (instant_width + 1));

using TextInterval = std::pair<std::string_view, std::string_view>;

std::vector<TextInterval> intervals_in(std::string_view list) {
  std::vector<TextInterval> intervals;
  while (!list.empty()) {
    const std::string_view each = list.substr(0, list.find(','));
    list.remove_prefix(std::min(each.size() + 1, list.size()));
    const std::string_view from = each.substr(0, each.find('/'));
    const std::string_view to = each.substr(std::min(from.size() + 1, each.size()));
    if ((from == open_start || from.size() == instant_width) && to.size() == instant_width)
      intervals.emplace_back(from, to);
  }
  return intervals;
}

}  // namespace

std::string join_intervals(std::string_view list) {
  std::vector<TextInterval> all = intervals_in(list);
  std::ranges::sort(all);
  std::vector<TextInterval> joined;
  for (std::size_t place = 0; place < all.size(); ++place) {
    const bool lacks_room = joined.size() + all.size() - place > intervals_max;
    if (!joined.empty() && (lacks_room || all[place].first <= joined.back().second)) {
      joined.back().second = std::max(joined.back().second, all[place].second);
    } else {
      joined.push_back(all[place]);
    }
  }
  std::string text;
  for (const auto& [from, to] : joined)
    text += fmt::format("{}{}/{}", text.empty() ? "" : ",", from, to);
  return text;
}

void keep_doubts(std::vector<Tag>& declared, const std::vector<Tag>& present) {
  const auto kept = std::ranges::find(present, doubt_tag, &Tag::key);
  if (kept == present.end()) return;
  const auto own = std::ranges::find(declared, doubt_tag, &Tag::key);
  if (own == declared.end()) return declared.push_back(*kept);
  std::string both = join_intervals(own->value + "," + kept->value);
  if (own->value != kept->value && both != join_intervals(own->value)) own->value = std::move(both);
}

}  // namespace freezeframe
