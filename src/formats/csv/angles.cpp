#include "formats/csv/angles.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "freezeframe/catalog.h"

namespace freezeframe::formats {
namespace {

bool is_unit_of_angles(const std::string& unit) {
  return Channel{.field = field_of(ChannelType::float64), .unit = unit}.angle_unit() !=
         AngleUnit::none;
}

// In lower case. "VaAngleDeg" has three.
std::vector<std::string> words_of_heading(std::string name) {
  for (const char* sign : {"°", "º", "˚"}) boost::replace_all(name, sign, " deg ");
  for (const char* sign : {"∠", "φ", "θ"}) boost::replace_all(name, sign, " angle ");
  for (std::size_t at = name.size(); at-- > 1;) {
    if (boost::is_upper()(name[at]) && boost::is_lower()(name[at - 1])) name.insert(at, " ");
  }
  std::vector<std::string> words;
  boost::split(words, boost::to_lower_copy(name), !boost::is_alpha());
  std::erase(words, "");
  return words;
}

}  // namespace

std::optional<std::string> unit_of_angle(const Heading& heading) {
  const std::vector<std::string> words = words_of_heading(heading.name);
  const auto is_angle = [](const std::string& word) {
    return word == "ang" || word.ends_with("angle") || word.ends_with("winkel") ||
           word.ends_with("ngulo");
  };
  // These may name other things, so they need a unit.
  const auto may_be_angle = [](const std::string& word) {
    return word == "phase" || word == "phi" || word == "theta" || word == "arg" || word == "ph" ||
           word.ends_with("ang");
  };
  const auto unit = std::ranges::find_if(words, is_unit_of_angles);
  const bool ends_in_unit = !words.empty() && is_unit_of_angles(words.back());
  if (std::ranges::none_of(words, is_angle) &&
      !(ends_in_unit && std::ranges::any_of(words, may_be_angle) &&
        !boost::icontains(heading.name, "temp")))
    return std::nullopt;
  return heading.unit.empty() && unit != words.end() ? *unit : heading.unit;
}

bool is_an_unknown_angle(const Heading& heading) {
  const std::optional<std::string> unit = unit_of_angle(heading);
  return unit && !is_unit_of_angles(*unit);
}

}  // namespace freezeframe::formats
