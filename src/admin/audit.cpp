#include "admin/audit.h"

#include "base/fail.h"
#include "directory/audit.h"
#include "text/json_line.h"
#include "text/table.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

std::string who_made(const Author& author) {
  if (author.certificate.empty()) return author.user;
  return author.user.empty() ? author.certificate : author.certificate + " (" + author.user + ")";
}

}  // namespace

Result<std::vector<AuditEntry>> list_changes(Admin& admin,
                                             const std::optional<std::string>& dataset) {
  std::vector<AuditEntry> entries;
  for (const directory::AuditEvent& event :
       TRY(directory::audit_of(admin.entries(), {format_instant, format_duration}))) {
    if (dataset && event.dataset != *dataset) continue;
    entries.push_back({event.time, who_made(event.author), event.author.certificate, event.dataset,
                       event.what, event.subject, event.before, event.after, event.in_force_after});
  }
  if (dataset && entries.empty()) TRY(admin.cached()->dataset(*dataset));
  return entries;
}

Result<std::vector<AuditEntry>> read_audit(const std::string& cluster_file,
                                           const std::optional<std::string>& dataset) {
  const std::unique_ptr<Admin> admin = TRY(Admin::connect(cluster_file, Role::reader));
  admin->keep_entries();
  TRY(admin->catalog(Admin::default_patience));
  if (!admin->stale()) return list_changes(*admin, dataset);
  return fail(ErrorCode::unavailable,
              "the directory does not answer, so the latest changes may be missing");
}

std::string audit_as_json(std::span<const AuditEntry> entries) {
  using Json = nlohmann::ordered_json;
  const auto text = [](const std::string& each) { return each.empty() ? Json() : Json(each); };
  const auto instant = [](const std::optional<Instant>& each) {
    return each && *each < end_of_time ? Json(format_instant(*each)) : Json();
  };
  Json list = Json::array();
  for (const AuditEntry& entry : entries) {
    list.push_back({{"when", instant(entry.when)},
                    {"who", text(entry.who)},
                    {"certificate", text(entry.certificate)},
                    {"dataset", text(entry.dataset)},
                    {"what", entry.what},
                    {"subject", text(entry.subject)},
                    {"before", text(entry.before)},
                    {"after", text(entry.after)},
                    {"in_force_after", instant(entry.in_force_after)}});
  }
  return json_line(Json{{"changes", std::move(list)}});
}

std::string audit_as_table(std::span<const AuditEntry> entries) {
  Table table({"WHEN", "WHO", "DATASET", "WHAT", "OF", "BEFORE", "AFTER", "IN FORCE AFTER"});
  for (const AuditEntry& entry : entries) {
    std::string in_force;
    if (const std::optional<Instant>& after = entry.in_force_after)
      in_force = *after < end_of_time ? format_instant(*after) : "only with --current-names";
    table.add({entry.when ? format_instant(*entry.when) : "unknown",
               entry.when ? entry.who : "unknown", entry.dataset, entry.what, entry.subject,
               entry.before, entry.after, in_force});
  }
  return table.take();
}

}  // namespace freezeframe
