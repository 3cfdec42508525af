#include "formats/csv/angles.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <set>

#include "freezeframe/catalog.h"

namespace freezeframe::formats {
namespace {

bool is_unit_of_angles(const std::string& unit) {
  return Channel{.field = field_of(ChannelType::float64), .unit = unit}.angle_unit() !=
         AngleUnit::none;
}

// In lower case. "VaAngleDeg" has three, and "mRad" has one.
std::vector<std::string> words_of_heading(std::string name) {
  for (const char* sign : {"°", "º", "˚"}) boost::replace_all(name, sign, " deg ");
  for (const char* sign : {"∠", "φ", "θ"}) boost::replace_all(name, sign, " phi ");
  for (std::size_t at = name.size(); at-- > 2;) {
    if (boost::is_upper()(name[at]) && boost::is_lower()(name[at - 1]) &&
        boost::is_alpha()(name[at - 2]))
      name.insert(at, " ");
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
  // Words beside it may make it another unit, as in "deg/s", "°C" or "milli rad".
  const auto end = std::ranges::find(std::ranges::find(words, "in"), words.end(), "of");
  static const std::set<std::string> prefixes{"per", "milli", "micro", "centi", "deci"};
  const bool ends_in_unit =
      end - words.begin() >= 2 && is_unit_of_angles(end[-1]) && !prefixes.contains(end[-2]);
  if (std::ranges::none_of(words, is_angle) &&
      !(ends_in_unit && std::ranges::any_of(words, may_be_angle) &&
        !boost::icontains(heading.name, "temp")))
    return std::nullopt;
  return heading.unit.empty() && ends_in_unit ? end[-1] : heading.unit;
}

}  // namespace freezeframe::formats
