#include "frontend/angle_notice.h"

#include <functional>

#include "wire/angle_setting.h"

namespace freezeframe {

std::vector<std::string> find_later_angles(const Reader& reader, Instant to,
                                           const ReadOptions& options) {
  std::vector<std::string> names;
  const auto latest = reader.dataset();
  if (options.current_names || latest->has_labels_of(to)) return names;
  const Dataset then = latest->as_of(to);
  const auto settings_in = [](const Dataset& dataset, SensorId id) {
    std::vector<Tag> tags = dataset.find(id)->tags;
    std::erase_if(tags, std::not_fn(is_angle_tag));
    return tags;
  };
  for (const SensorId id : options.sensors ? *options.sensors : then.select(options.filter)) {
    if (then.find(id) != nullptr && settings_in(*latest, id) != settings_in(then, id))
      names.push_back(then.find(id)->name);
  }
  return names;
}

}  // namespace freezeframe
