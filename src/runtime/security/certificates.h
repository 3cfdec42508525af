// A cluster's certificate authority and the credentials that it issues. A credential is one PEM
// file with a certificate and its key. The subject has the role as OU and the name as CN.
#pragma once

#include "freezeframe/time.h"
#include "runtime/cluster/cluster_file.h"
#include "runtime/security/openssl.h"
#include "runtime/security/role.h"

namespace freezeframe {

struct Identity {
  Role role = Role::reader;
  std::string name;
  std::string
      serial;  // Of the certificate, if it came from one: in hexadecimal, as OpenSSL prints it.
  std::vector<std::string> sensors;  // If there are any, it reads only what these globs match.
  Instant expiry = end_of_time;      // Of the certificate.

  // A collector needs no more of the nodes than a reader does.
  static Identity of(NodeId node) {
    return {is_collector(node) ? Role::reader : Role::node, name_of(node, '-')};
  }
  bool is(NodeId node) const { return role == of(node).role && name == of(node).name; }
};

struct Credential {
  Owned<X509> certificate;
  Owned<EVP_PKEY> key;
};

// Refuses a credential that is for some sensors only. Its OU is no role, so every release does.
Result<Identity> identity_in(const X509& certificate);
// Takes those too, for a caller that honours `sensors`.
Result<Identity> holder_of(const X509& certificate);
bool serves_for(const Identity& held, const Identity& needed);
bool revokes(const std::string& entry, const Identity& identity);  // An entry of `revoked`.
Result<> check_not_revoked(const ClusterFile& cluster, const Identity& identity);
Instant expiry_of(const X509& certificate);

// The authority's certificate, which every process needs.
std::filesystem::path authority_file_of(const ClusterFile& cluster);

// Where the credential of that name is kept, unless its holder says otherwise.
std::filesystem::path credential_file_of(const ClusterFile& cluster, std::string_view name);

// $FREEZEFRAME_CERT if it is set; otherwise the node's own file, or for a client the first of
// reader.pem, writer.pem and admin.pem that is there and allows `needed.role`.
std::filesystem::path choose_credential_file(const ClusterFile& cluster, const Identity& needed);

// Fails unless the file is there, is in date and serves for `needed`.
Result<Credential> load_credential(const std::filesystem::path& file, const Identity& needed);

// The certificate in a credential, or in a file that has no key.
Result<Identity> identity_in_file(const std::filesystem::path& file);

// What the authority has issued from this folder, oldest first.
struct Issued {
  Identity identity;
  std::string expires;  // As a date.
};
Result<std::vector<Issued>> list_issued(const ClusterFile& cluster);

// `hosts` go into the certificate for the sake of HTTPS clients, or else this machine's loopback
// names do. Our own check only the subject.
Result<> issue_credential(const ClusterFile& cluster, const Identity& identity,
                          const std::vector<std::string>& hosts, std::chrono::days lifetime,
                          const std::filesystem::path& file);

constexpr std::chrono::days default_credential_lifetime{2 * 365};
constexpr std::chrono::days expiry_shown_from{30};  // By `status`.

// Makes whichever are missing of the authority, each node's credential and one for each other role.
// Returns the credentials' files.
Result<std::vector<std::filesystem::path>> issue_missing_credentials(const ClusterFile& cluster);

}  // namespace freezeframe
