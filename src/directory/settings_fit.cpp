#include "directory/settings_fit.h"

#include <algorithm>

#include "base/fail.h"
#include "directory/triggers.h"

namespace freezeframe::directory {
namespace {

// By how much the retention is less than that, if it is.
Duration shortfall(const DatasetHead& head, Duration needed) {
  return std::max(needed - head.retention.value_or(needed), Duration());
}

auto quickest_and_slowest(const DatasetHead& head) {
  return std::ranges::minmax(head.all_classes(), {}, &LatenessClass::lateness);
}

// Each group counts the retention back from its own frontier.
Result<> check_classes_meet(const DatasetHead& before, const DatasetHead& head) {
  const auto lack = [](const DatasetHead& each) {
    const auto [quick, slow] = quickest_and_slowest(each);
    return shortfall(each, slow.lateness - quick.lateness + Duration(1));
  };
  if (lack(head) <= lack(before)) return {};
  const auto [quick, slow] = quickest_and_slowest(head);
  return fail(ErrorCode::usage,
              "an instant would expire in the class '{}' before it is stable in '{}': the "
              "retention must be longer than that lateness, {} ms",
              quick.name, slow.name, in_milliseconds(slow.lateness));
}

// A full disk goes by the retention alone.
Result<> check_triggers_reach(const DatasetHead& before, const DatasetHead& head) {
  for (const Trigger& trigger : head.triggers) {
    const Duration needed = trigger.before + time_to_hold;
    const bool is_new = trigger.id > before.triggers_made;
    if (shortfall(head, needed) <= (is_new ? Duration() : shortfall(before, needed))) continue;
    return fail(ErrorCode::usage,
                "the trigger '{}' holds {} ms before each firing, so the retention of '{}' must be "
                "at least {} ms",
                trigger.name, in_milliseconds(trigger.before), head.name, in_milliseconds(needed));
  }
  return {};
}

}  // namespace

double in_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

Result<> check_settings_fit(const Catalog& catalog, const Edits& edits) {
  const DatasetHead none;
  for (const Edit& edit : edits) {
    const auto* put = std::get_if<PutDataset>(&edit);
    if (put == nullptr) continue;
    const DatasetHead* before = catalog.find(put->head.name);
    for (const auto check : {check_classes_meet, check_triggers_reach})
      TRY(check(before != nullptr ? *before : none, put->head));
  }
  return {};
}

}  // namespace freezeframe::directory
