// What makes a trigger an alarm. The catalogue keeps it as a JSON object in the place of the
// trigger's condition, which no condition can be. See journal/alarms.md.
#pragma once

#include "freezeframe/catalog.h"

namespace freezeframe::triggers {

struct AlarmRule {
  std::string where;
  Duration lasting{};               // How long that must hold.
  std::string clear;                // What must also hold before it clears. It may be empty.
  std::vector<std::string> notify;  // The URLs of one cluster of Alertmanagers.
  bool holds = true;                // Whether a raising is also a firing, with a hold.
  bool operator==(const AlarmRule&) const = default;

  // Fails with `usage`. The expressions are checked only by a read.
  Result<> check() const;

  std::string as_condition() const;
  std::vector<std::string> conditions() const;

  // Empty for a plain trigger's.
  static std::optional<AlarmRule> in(const std::string& condition);
};

}  // namespace freezeframe::triggers
