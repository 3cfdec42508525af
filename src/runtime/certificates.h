// A cluster's certificate authority and the credentials that it issues. A credential is one PEM
// file with a certificate and its key. The subject has the role as OU and the name as CN.
#pragma once

#include "freezeframe/time.h"
#include "runtime/cluster_file.h"
#include "runtime/openssl.h"
#include "runtime/role.h"

namespace freezeframe {

struct Identity {
  Role role = Role::reader;
  std::string name;

  // A collector needs no more of the nodes than a reader does.
  static Identity of(NodeId node) {
    return {is_collector(node) ? Role::reader : Role::node, name_of(node, '-')};
  }
  bool operator==(const Identity&) const = default;
};

struct Credential {
  Owned<X509> certificate;
  Owned<EVP_PKEY> key;
};

Result<Identity> identity_in(const X509& certificate);
Result<> check_not_revoked(const ClusterFile& cluster, const std::string& name);
Instant expiry_of(const X509& certificate);

// The authority's certificate, which every process needs.
std::filesystem::path authority_file_of(const ClusterFile& cluster);

// Where the credential of that name is kept, unless its holder says otherwise.
std::filesystem::path credential_file_of(const ClusterFile& cluster, std::string_view name);

// $FREEZEFRAME_CERT if it is set; otherwise the node's own file, or for a client the first of
// reader.pem, writer.pem and admin.pem that is there and allows `needed.role`.
Result<Credential> find_credential(const ClusterFile& cluster, const Identity& needed);

// `hosts` go into the certificate for the sake of HTTPS clients. Our own check only the subject.
Result<> issue_credential(const ClusterFile& cluster, const Identity& identity,
                          const std::vector<std::string>& hosts, std::chrono::days lifetime,
                          const std::filesystem::path& file);

constexpr std::chrono::days default_credential_lifetime{2 * 365};

// Makes whichever are missing of the authority, each node's credential and one for each other role.
// Returns the credentials' files.
Result<std::vector<std::filesystem::path>> issue_missing_credentials(const ClusterFile& cluster);

}  // namespace freezeframe
