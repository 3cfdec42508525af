#include "devices/gap_check.h"

#include "base/fail.h"
#include "devices/timing.h"
#include "directory/origins.h"
#include "runtime/threads.h"

namespace freezeframe::devices {

bool GapCheck::finds_none(Instant from, Instant to) {
  if (reading_.valid()) {
    if (reading_.wait_for(0s) != std::future_status::ready) return false;
    const Result<bool> found = reading_.get();
    const bool may_pass = !found && (found.error().code == ErrorCode::unavailable ||
                                     found.error().code == ErrorCode::unstable);
    if (!may_pass) has_none_ = found.value_or(false);
  }
  if (std::exchange(span_, {from, to}) != std::pair(from, to)) has_none_.reset();
  if (!has_none_) reading_ = in_background(&GapCheck::read, this, from, to);
  return has_none_.value_or(false);
}

Result<bool> GapCheck::read(Instant from, Instant to) const {
  const std::unique_ptr<Reader> reader =
      TRY(Reader::connect(cluster_file_, dataset_, 1, CatalogUse::minimal));
  std::vector<SensorId> sensors;
  for (const std::string& name : gateways_) {
    const SensorFilter own{.tags{{std::string(gateway_tag), name}}};
    const Result<CatalogView> catalog = reader->catalog_at(to, {.filter = own});
    if (!catalog && catalog.error().code != ErrorCode::not_found) return fail(catalog.error());
    if (catalog) std::ranges::copy(catalog->dataset->select(own), std::back_inserter(sensors));
  }
  if (sensors.empty()) return false;
  const Gaps found = TRY(reader->gaps(from, to, {.sensors = std::move(sensors)},
                                      {.budget = timing::directory_patience}));
  return found.gaps.empty() && !found.in_doubt;
}

}  // namespace freezeframe::devices
