// Who changed a name, a tag, a rate, a retention or a hold, or forced a recovery, and when.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe {

// Whatever is empty is unknown, or does not apply.
struct AuditEntry {
  std::optional<Instant> when;
  std::string who;  // Without TLS, only the client's own word says this.
  std::string certificate;
  std::string dataset;
  std::string what;     // Such as "name", "retention" or "hold".
  std::string subject;  // A sensor, by the name that it had; a hold; or a group.
  std::string before;
  std::string after;
  // Of a sensor's labels: reads of later instants show the change. `end_of_time` if only reads by
  // the current names do.
  std::optional<Instant> in_force_after;
};

// Blocks. Oldest first; of every dataset, or of one, even if that has been dropped. Fails with
// `unavailable` if the directory does not answer, and with `not_found` if there never was such a
// one.
Result<std::vector<AuditEntry>> read_audit(const std::string& cluster_file,
                                           const std::optional<std::string>& dataset = {});

}  // namespace freezeframe
