// Names as Prometheus and Alertmanager take them. No two are mapped to one.
#pragma once

#include <string>
#include <string_view>

namespace freezeframe {

constexpr std::string_view sensor_label = "sensor";

// A dot before a letter or `_` becomes a colon, as in `VA:mag`. Any other byte that cannot stay
// becomes a colon and three decimal digits.
std::string metric_name_of(std::string_view channel);

// A key that cannot stay gets `_tag_` before it, and `_` with two hexadecimal digits for each byte
// that is no letter or digit.
std::string label_name_of(std::string_view tag_key);

}  // namespace freezeframe
