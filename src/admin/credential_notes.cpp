#include "admin/credential_notes.h"

#include "base/fail.h"
#include "runtime/security/certificates.h"

namespace freezeframe {

Result<> note_credentials(const ClusterFile& cluster) {
  if (!cluster.uses_tls()) return {};
  NoteCredentials note;
  const std::vector<Issued> issued = TRY(list_issued(cluster));
  for (const auto& [identity, expires] : issued) {
    note.credentials.push_back({identity.serial, identity.name, std::string(name_of(identity.role)),
                                !check_not_revoked(cluster, identity)});
  }
  const std::unique_ptr<Admin> admin = TRY(Admin::connect(cluster, {.role = Role::admin}));
  admin->set_patience(timing::note_credentials_within);
  return admin->change(std::move(note));
}

}  // namespace freezeframe
