#include "admin/credential_warnings.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "runtime/clock.h"
#include "runtime/security/certificates.h"
#include "runtime/security/serial_numbers.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

std::string date_of(Instant at) { return format_instant(at).substr(0, 10); }

// By name: that of the newest credential, since a renewal leaves the older ones in the list. For
// this process it is that of the one in use.
std::map<std::string, std::string> last_days(const ClusterFile& cluster,
                                             const std::vector<Issued>& issued) {
  std::map<std::string, std::string> days;
  for (const auto& [identity, expires] : issued) {
    if (identity.role != Role::node && check_not_revoked(cluster, identity))
      days[identity.name] = expires;
  }
  const Identity reader{Role::reader};
  if (const auto own = load_credential(choose_credential_file(cluster, reader), reader))
    days[identity_in(*own->certificate)->name] = date_of(expiry_of(*own->certificate));
  return days;
}

bool revokes_any(const std::string& entry, const std::vector<Issued>& issued,
                 const Catalog& catalog) {
  const auto is_revoked = [&](const Issued& each) { return revokes(entry, each.identity); };
  const auto is_noted = [&](const std::string& serial) {
    return catalog.credentials.contains(serial);
  };
  const auto serials = serials_spelled_by(entry);
  // The catalogue has no names, so it cannot speak against one that was issued elsewhere.
  return std::ranges::any_of(issued, is_revoked) || std::ranges::any_of(serials, is_noted) ||
         (serials.empty() && catalog.credentials.size() > issued.size());
}

}  // namespace

std::vector<std::string> warnings_of_credentials(const ClusterFile& cluster,
                                                 const Catalog& catalog) {
  std::vector<std::string> warnings;
  if (!cluster.uses_tls()) return warnings;
  const std::vector<Issued> issued = list_issued(cluster).value_or(std::vector<Issued>());
  const Instant now = wall_now();
  for (const auto& [name, day] : last_days(cluster, issued)) {
    if (day < date_of(now) || day > date_of(now + expiry_shown_from)) continue;
    warnings.push_back(fmt::format(
        "the credential of '{}' expires on {}; renew it with `freezeframe cert`, or revoke it",
        name, day));
  }
  for (const std::string& entry : cluster.revoked) {
    if (!revokes_any(entry, issued, catalog))
      warnings.push_back(fmt::format("\"{}\" in `revoked` matches no known credential", entry));
  }
  return warnings;
}

std::optional<std::string> note_on_unseen_credentials(const ClusterFile& cluster,
                                                      const Catalog& catalog) {
  if (!cluster.uses_tls()) return std::nullopt;
  std::set<std::string> listed;
  for (const Issued& each : list_issued(cluster).value_or(std::vector<Issued>()))
    listed.insert(each.identity.serial);
  const auto is_unseen = [&](const auto& each) {
    const auto& [serial, revoked] = each;
    return !revoked && !listed.contains(serial);
  };
  // The cluster may never have been told of any, and only the authority's folder lists them all.
  if (!catalog.credentials.empty() && std::ranges::none_of(catalog.credentials, is_unseen))
    return std::nullopt;
  return "this machine cannot see when the credential of a reader, or of a gateway that is not "
         "connected, expires; run `freezeframe status` where they were issued";
}

}  // namespace freezeframe
