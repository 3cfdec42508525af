#include "gateway/old_names.h"

namespace freezeframe::gateway {

Result<> OldNames::review(const std::map<GroupId, GroupWriter>& writers) {
  constexpr Duration wait_max = 3s;  // Its streams hold the frontier meanwhile.
  bool is_behind = false;
  for (const auto& [group, writer] : writers) {
    if (!writer.stream().opened() || confirmed_.contains(group)) continue;
    if (writer.stream().writer()->config()->settings.labels_version >
        context_.dataset->settings_version) {
      is_behind = true;
    } else {
      confirmed_.insert(group);
    }
  }
  if (is_behind && !context_.judges_nothing) context_.log({Event::Kind::catalog_needed});
  context_.judges_nothing = is_behind;
  waits_since_ = is_behind ? std::min(waits_since_, context_.now.steady) : never;
  if (waits_since_ > context_.now.steady - wait_max) return {};
  return fail(ErrorCode::unavailable,
              "the directory does not answer, and sensors' names or tags have changed since the "
              "catalogue at hand");
}

Result<> OldNames::check(const Sensor& before) const {
  const Sensor* named = context_.dataset->find(before.name);
  const bool stands =
      (named == nullptr || named->id == before.id) && !context_.dataset->find(before.id)->retired;
  if (stands || confirmed_.contains(before.home())) return {};
  return fail(ErrorCode::unavailable,
              "this writer started from an old catalogue, whose '{}' has since been retired or "
              "replaced; start it again",
              before.name);
}

}  // namespace freezeframe::gateway
