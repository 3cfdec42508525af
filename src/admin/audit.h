// The audit, for callers that have a client of their own, and as every interface prints it.
#pragma once

#include "admin/admin.h"
#include "freezeframe/audit.h"

namespace freezeframe {

// Of the entries that `admin` has kept.
Result<std::vector<AuditEntry>> list_changes(Admin& admin,
                                             const std::optional<std::string>& dataset);

std::string audit_as_json(std::span<const AuditEntry> entries);
std::string audit_as_table(std::span<const AuditEntry> entries);

}  // namespace freezeframe
