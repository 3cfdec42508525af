#include "reader/paces_tag.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

namespace freezeframe {

std::vector<Paced> paces_in(const std::vector<Tag>& tags) {
  std::vector<Paced> paces;
  const auto tag = std::ranges::find(tags, paces_tag, &Tag::key);
  if (tag == tags.end()) return paces;
  std::vector<std::string> parts;
  boost::split(parts, tag->value,
               [](char each) { return each == ',' || each == '/' || each == '='; });
  for (std::size_t at = 0; at + 2 < parts.size(); at += 3) {
    std::array<std::int64_t, 3> nanos{};
    bool is_sound = true;
    for (std::size_t i = 0; i < nanos.size(); ++i)
      is_sound = is_sound && boost::conversion::try_lexical_convert(parts[at + i], nanos[i]);
    if (is_sound && nanos[2] > 0)
      paces.push_back(
          {Instant(Duration(nanos[0])), Instant(Duration(nanos[1])), Duration(nanos[2])});
  }
  return paces;
}

void set_paces(std::vector<Tag>& tags, std::vector<Paced> paces) {
  constexpr std::size_t paces_max = 12;
  std::erase_if(tags, [](const Tag& tag) { return tag.key == paces_tag; });
  if (paces.empty()) return;
  std::ranges::stable_sort(paces, std::greater(),
                           [](const Paced& each) { return each.to - each.from; });
  paces.resize(std::min(paces.size(), paces_max));
  std::ranges::sort(paces, {}, &Paced::from);
  std::string value;
  for (const auto& [from, to, step] : paces) {
    value += fmt::format("{}{}/{}={}", value.empty() ? "" : ",", from.time_since_epoch().count(),
                         to.time_since_epoch().count(), step.count());
  }
  tags.push_back({std::string(paces_tag), std::move(value)});
}

}  // namespace freezeframe
