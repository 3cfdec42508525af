// Who changed what, and when: the directory's log, read for what bears on answers and their
// keeping.
#pragma once

#include "directory/edit.h"

namespace freezeframe::directory {

struct AuditEvent {
  // Empty for what a directory of release 0.1 logged.
  std::optional<Instant> time;
  Author author;

  std::string dataset;
  std::string what;     // Such as "name", "retention" or "hold".
  std::string subject;  // A sensor, by the name that it had; a hold; or a group.
  std::string before;   // Empty if it was not there,
  std::string after;    // and if it is gone.
  // Of a sensor's labels: reads of later instants show the change.
  std::optional<Instant> in_force_after;
};

// Oldest first. `show` words instants and durations.
struct AuditWords {
  std::string (*instant)(Instant);
  std::string (*duration)(Duration);
};
Result<std::vector<AuditEvent>> audit_of(std::span<const SharedBytes> entries, AuditWords show);

}  // namespace freezeframe::directory
