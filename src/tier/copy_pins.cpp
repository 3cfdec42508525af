#include "tier/copy_pins.h"

#include "tier/restore_points.h"

namespace freezeframe::tier {

Result<> pin_for_a_copy(Round& round, const std::string& place) {
  GroupObjects& objects = round.objects;
  if (!objects.manifests.exists()) return {};
  const std::uint64_t id = checksum(serialize(place));
  const std::string key = objects.home.copy_mark(id);
  const bool has_pin = std::ranges::count(objects.manifest().pins, id, &Manifest::Pin::id) > 0;
  if (round.out.status.has_all_files) return has_pin ? objects.store->remove(key) : Result<>();
  if (!has_pin || !objects.store->get(key, {})) TRY(objects.store->create(key, {}));
  return objects.manifests.change([&](Manifest& next) -> Result<> {
    auto pin = std::ranges::find(next.pins, id, &Manifest::Pin::id);
    if (pin == next.pins.end()) pin = next.pins.insert(pin, Manifest::Pin::of(id, *round.in.base));
    pin->narrow_to(Need::of(*round.in.base));
    pin->copy_at = place;
    return {};
  });
}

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
