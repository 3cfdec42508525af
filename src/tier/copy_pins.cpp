#include "tier/copy_pins.h"

#include "tier/restore_points.h"

namespace freezeframe::tier {

Result<> review_pins_of_copies(Round& round, const std::string& place) {
  GroupObjects& objects = round.objects;
  for (const Manifest::Pin& pin : objects.manifest().pins) {
    if (pin.copy_at.empty()) continue;
    const std::string key = objects.home.copy_mark(pin.id);
    if (pin.copy_at == place) TRY(objects.store->remove(key));  // Its claim has taken over.
    const Result<Bytes> mark = objects.store->get(key, {});
    if (!mark && mark.error().code == ErrorCode::not_found) {
      TRY(unpin(objects.store, objects.home, pin.id));
      continue;
    }
    round.out.remark = fmt::format(
        "a copy of this cluster's disks, at {}, keeps objects there. Once that copy is gone for "
        "good, delete {} in the tier",
        pin.copy_at, copies_of(objects.home.life));
  }
  return {};
}

}  // namespace freezeframe::tier
