#include "frontend/sources.h"

#include <algorithm>
#include <set>

#include "client/read_options.h"

namespace freezeframe {

ReadOptions sources_of(Reader& reader, Instant at, const ReadOptions& read,
                       std::span<const std::string> conditions) {
  reads::Wanted wanted;
  reads::add_expressions(read.derive, wanted);
  reads::add_expressions(conditions, wanted);
  if (wanted.referred.empty()) return read;
  const Result<CatalogView> view = reader.catalog_at(at, read);
  if (!view) return read;  // The notice meets the same error.
  std::set<SensorId> sensors(view->sensors.begin(), view->sensors.end());
  for (const std::string& name : wanted.referred) {
    const Sensor* other = view->dataset->find(name);
    if (other != nullptr && (!read.referable || std::ranges::count(*read.referable, other->id) > 0))
      sensors.insert(other->id);
  }
  ReadOptions all = read;
  all.sensors.emplace(sensors.begin(), sensors.end());
  all.filter = {};
  all.channels.clear();
  all.derive.clear();
  all.aliases.clear();
  return all;
}

}  // namespace freezeframe
