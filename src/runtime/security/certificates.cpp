#include "runtime/security/certificates.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "runtime/clock.h"
#include "runtime/files/turns.h"
#include "runtime/files/whole_file.h"
#include "runtime/security/serial_numbers.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days authority_lifetime{30 * 365};
constexpr std::array client_roles{Role::reader, Role::writer, Role::admin};

// The OU of a reader of some sensors. Each of its globs is a `description` in the subject.
constexpr std::string_view limited_unit = "reader of some sensors";

using Extensions = std::vector<std::pair<int, std::string>>;

fs::path authority_key_of(const ClusterFile& cluster) {
  return cluster.folder() / cluster.certificates / "ca.key";
}

bool is_present(const fs::path& file) {
  std::error_code ignored;
  return fs::exists(file, ignored);
}

std::string subject_entry(const X509& certificate, int nid) {
  std::array<char, ub_common_name + 1> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), nid, text.data(), text.size());
  return text.data();
}

std::vector<std::string> globs_in(const X509& certificate) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  std::vector<std::string> globs;
  for (int at = 0; at < X509_NAME_entry_count(subject); ++at) {
    const X509_NAME_ENTRY* entry = X509_NAME_get_entry(subject, at);
    const ASN1_STRING* text = X509_NAME_ENTRY_get_data(entry);
    if (OBJ_obj2nid(X509_NAME_ENTRY_get_object(entry)) == NID_description)
      globs.emplace_back(text->data, text->data + text->length);
  }
  return globs;
}

std::string serial_of(const X509& certificate) {
  const ASN1_INTEGER* serial = X509_get0_serialNumber(&certificate);
  const std::span bytes(ASN1_STRING_get0_data(serial),
                        static_cast<std::size_t>(ASN1_STRING_length(serial)));
  return fmt::format("{:02X}", fmt::join(bytes, ""));
}

// Once a credential has been renewed or handed out, only this has its serial number.
fs::path register_of(const ClusterFile& cluster) {
  return cluster.folder() / cluster.certificates / "issued.txt";
}

Issued issued_as(const X509& certificate, Identity identity) {
  const std::string instant = format_instant(expiry_of(certificate));
  return {std::move(identity), instant.substr(0, instant.find('T'))};
}

Result<> save_register(const ClusterFile& cluster, const std::vector<Issued>& all) {
  std::string text;
  for (const auto& [identity, expires] : all) {
    // Every line has four words, so the globs follow the role, in hexadecimal.
    std::string role(name_of(identity.role));
    for (const std::string& glob : identity.sensors) role += ':' + absl::BytesToHexString(glob);
    text += fmt::format("{} {} {} {}\n", identity.serial, role, identity.name, expires);
  }
  return replace_whole_file(register_of(cluster), text, Secrecy::owner_only);
}

Result<std::vector<Issued>> read_register(const ClusterFile& cluster) {
  std::vector<Issued> all;
  if (!is_present(register_of(cluster))) return all;
  std::istringstream lines(TRY(read_whole_file(register_of(cluster))));
  Issued each;
  for (std::string role;
       lines >> each.identity.serial >> role >> each.identity.name >> each.expires;) {
    const std::vector<std::string> parts = absl::StrSplit(role, ':');
    each.identity.role = parse_role(parts[0]).value_or(Role::reader);
    each.identity.sensors.clear();
    for (const std::string& glob : std::span(parts).subspan(1))
      each.identity.sensors.push_back(absl::HexStringToBytes(glob));
    all.push_back(each);
  }
  return all;
}

void add_if_new(std::vector<Issued>& all, const X509& certificate) {
  const Result<Identity> identity = holder_of(certificate);
  const auto same = [&](const Issued& each) { return each.identity.serial == identity->serial; };
  if (identity && std::ranges::none_of(all, same)) all.push_back(issued_as(certificate, *identity));
}

Owned<X509> certificate_in(const fs::path& file) {
  const Owned<BIO> pem(BIO_new_file(file.c_str(), "r"));
  Owned<X509> certificate(pem ? PEM_read_bio_X509(pem.get(), nullptr, nullptr, nullptr) : nullptr);
  ERR_clear_error();
  return certificate;
}

bool add_subject_entry(X509& certificate, int nid, std::string_view text) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), nid, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(text.data()),
                                    static_cast<int>(text.size()), -1, 0) == 1;
}

bool add_extensions(X509& certificate, X509& issuer, const Extensions& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  return std::ranges::all_of(extensions, [&](const auto& wanted) {
    X509_EXTENSION* made =
        X509V3_EXT_conf_nid(nullptr, &context, wanted.first, wanted.second.c_str());
    const bool added = made != nullptr && X509_add_ext(&certificate, made, -1) == 1;
    X509_EXTENSION_free(made);
    return added;
  });
}

// With no issuer, it signs itself.
Result<Credential> make_credential(std::string_view unit, std::string_view name,
                                   std::chrono::days lifetime, Extensions extensions,
                                   const Credential* issuer,
                                   std::span<const std::string> globs = {}) {
  Credential made{Owned<X509>(X509_new()),
                  Owned<EVP_PKEY>(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"))};
  if (issuer == nullptr) issuer = &made;
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid");
  X509* certificate = made.certificate.get();
  const int days = static_cast<int>(lifetime.count());
  const bool done =
      certificate != nullptr && made.key && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), random_seed()) == 1 &&
      // Valid since yesterday, since the holder's clock may be behind ours.
      X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr) != nullptr &&
      X509_set_pubkey(certificate, made.key.get()) == 1 &&
      add_subject_entry(*certificate, NID_organizationalUnitName, unit) &&
      add_subject_entry(*certificate, NID_commonName, name) &&
      std::ranges::all_of(globs,
                          [&](const auto& glob) {
                            return add_subject_entry(*certificate, NID_description, glob);
                          }) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get())) == 1 &&
      add_extensions(*certificate, *issuer->certificate, extensions) &&
      X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0;
  if (!done) return fail_openssl(ErrorCode::failed, fmt::format("cannot certify \"{}\"", name));
  return made;
}

Result<> save(const fs::path& file, const X509& certificate, const EVP_PKEY* key) {
  const Owned<BIO> pem(BIO_new(BIO_s_mem()));
  if (!pem || PEM_write_bio_X509(pem.get(), &certificate) != 1 ||
      (key != nullptr &&
       PEM_write_bio_PrivateKey(pem.get(), key, nullptr, nullptr, 0, nullptr, nullptr) != 1)) {
    return fail_openssl(ErrorCode::failed, file.native());
  }
  char* text = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(pem.get(), &text));
  return replace_whole_file(file, {text, size},
                            key != nullptr ? Secrecy::owner_only : Secrecy::shared);
}

Result<Credential> read_credential(const fs::path& file) {
  const Result<std::string> text = read_whole_file(file);
  if (!text) return fail(ErrorCode::denied, "{}", text.error().message);
  const auto pem = [&] {
    return Owned<BIO>(BIO_new_mem_buf(text->data(), static_cast<int>(text->size())));
  };
  const auto no_passphrase = [](char*, int, int, void*) { return -1; };
  Credential loaded{
      Owned<X509>(PEM_read_bio_X509(pem().get(), nullptr, no_passphrase, nullptr)),
      Owned<EVP_PKEY>(PEM_read_bio_PrivateKey(pem().get(), nullptr, no_passphrase, nullptr))};
  if (loaded.certificate && loaded.key) return loaded;
  return fail_openssl(ErrorCode::denied,
                      file.native() + " must hold a certificate and its unencrypted key, as PEM");
}

Result<> create_authority(const ClusterFile& cluster) {
  const Credential authority = TRY(
      make_credential("authority", "freezeframe " + cluster.id.substr(0, 32), authority_lifetime,
                      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                       {NID_key_usage, "critical,keyCertSign,cRLSign"}},
                      nullptr));
  TRY(make_folders(authority_key_of(cluster).parent_path()));
  TRY(save(authority_key_of(cluster), *authority.certificate, authority.key.get()));
  return save(authority_file_of(cluster), *authority.certificate, nullptr);
}

}  // namespace

Result<Identity> identity_in(const X509& certificate) {
  const std::string unit = subject_entry(certificate, NID_organizationalUnitName);
  const std::optional<Role> role = parse_role(unit);
  if (unit == limited_unit)
    return fail(ErrorCode::denied,
                "a credential for some sensors works only with `serve`, over HTTPS");
  if (!role) return fail(ErrorCode::denied, "the certificate's OU, \"{}\", is not a role", unit);
  return Identity{*role,
                  subject_entry(certificate, NID_commonName),
                  serial_of(certificate),
                  {},
                  expiry_of(certificate)};
}

Result<Identity> holder_of(const X509& certificate) {
  std::vector<std::string> globs = globs_in(certificate);
  if (globs.empty() || subject_entry(certificate, NID_organizationalUnitName) != limited_unit)
    return identity_in(certificate);
  return Identity{Role::reader, subject_entry(certificate, NID_commonName), serial_of(certificate),
                  std::move(globs)};
}

Result<Identity> identity_in_file(const fs::path& file) {
  if (const Owned<X509> certificate = certificate_in(file)) return holder_of(*certificate);
  return fail(ErrorCode::invalid, "{} holds no certificate as PEM", file.native());
}

bool serves_for(const Identity& held, const Identity& needed) {
  return needed.name.empty() ? held.role >= needed.role
                             : held.role == needed.role && held.name == needed.name;
}

bool revokes(const std::string& entry, const Identity& identity) {
  return entry == identity.name ||
         std::ranges::count(serials_spelled_by(entry), identity.serial) > 0;
}

Result<> check_not_revoked(const ClusterFile& cluster, const Identity& identity) {
  for (const std::string& entry : cluster.revoked) {
    if (!revokes(entry, identity)) continue;
    return fail(ErrorCode::denied, "the credential {} of \"{}\" is revoked", identity.serial,
                identity.name);
  }
  return {};
}

Result<std::vector<Issued>> list_issued(const ClusterFile& cluster) {
  std::vector<Issued> all = TRY(read_register(cluster));
  std::error_code ignored;
  for (const auto& file : fs::directory_iterator(register_of(cluster).parent_path(), ignored)) {
    if (file.path().extension() != ".pem") continue;
    if (const Owned<X509> certificate = certificate_in(file)) add_if_new(all, *certificate);
  }
  return all;
}

Instant expiry_of(const X509& certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time);
  const auto latest = std::chrono::floor<std::chrono::seconds>(end_of_time);
  return std::min(std::chrono::sys_seconds(std::chrono::seconds(timegm(&time))), latest);
}

fs::path authority_file_of(const ClusterFile& cluster) { return credential_file_of(cluster, "ca"); }

fs::path credential_file_of(const ClusterFile& cluster, std::string_view name) {
  return cluster.folder() / cluster.certificates / fmt::format("{}.pem", name);
}

fs::path choose_credential_file(const ClusterFile& cluster, const Identity& needed) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing here changes the environment.
  const char* chosen = std::getenv("FREEZEFRAME_CERT");
  if (chosen != nullptr && *chosen != '\0') return chosen;
  if (!needed.name.empty()) return credential_file_of(cluster, needed.name);
  for (const Role role : client_roles) {
    fs::path file = credential_file_of(cluster, name_of(role));
    if (role >= needed.role && ::access(file.c_str(), R_OK) == 0) return file;
  }
  return credential_file_of(cluster, name_of(needed.role));
}

Result<Credential> load_credential(const fs::path& file, const Identity& needed) {
  if (!is_present(file)) {
    return fail(ErrorCode::denied,
                "this needs the role {}, but there is no {}; `freezeframe cert` issues a "
                "credential, and FREEZEFRAME_CERT may name its file",
                name_of(needed.role), file.native());
  }
  Credential credential = TRY(read_credential(file));
  const Identity held = TRY(identity_in(*credential.certificate));
  if (!serves_for(held, needed)) {
    return fail(ErrorCode::denied, "{} is for \"{}\" in the role {}, and this needs {}",
                file.native(), held.name, name_of(held.role),
                needed.name.empty() ? name_of(needed.role) : needed.name);
  }
  if (expiry_of(*credential.certificate) < wall_now()) {
    return fail(ErrorCode::denied, "{} has expired; `freezeframe cert` renews it", file.native());
  }
  return credential;
}

Result<> issue_credential(const ClusterFile& cluster, const Identity& identity,
                          const std::vector<std::string>& hosts, std::chrono::days lifetime,
                          const fs::path& file) {
  const Credential authority = TRY(read_credential(authority_key_of(cluster)));
  // An outsider must not be able to pass for one of the cluster's servers.
  const bool may_serve = identity.sensors.empty();
  Extensions extensions{{NID_basic_constraints, "critical,CA:FALSE"},
                        {NID_key_usage, "critical,digitalSignature"},
                        {NID_ext_key_usage, may_serve ? "clientAuth,serverAuth" : "clientAuth"}};
  std::string names;
  const std::vector<std::string> loopback{"localhost", "127.0.0.1", "::1"};
  for (const std::string& host : hosts.empty() ? loopback : hosts) {
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",",
                         resolve_numeric({host}) ? "IP" : "DNS", host);
  }
  if (may_serve) extensions.emplace_back(NID_subject_alt_name, names);
  const std::string_view unit = identity.sensors.empty() ? name_of(identity.role) : limited_unit;
  const Credential made =
      TRY(make_credential(unit, identity.name, lifetime, extensions, &authority, identity.sensors));
  // Several cluster files may share the authority, and so its register.
  const Descriptor turn = TRY(wait_for_turn_at(authority_key_of(cluster)));
  std::vector<Issued> all = TRY(read_register(cluster));
  if (const Owned<X509> replaced = certificate_in(file)) add_if_new(all, *replaced);
  add_if_new(all, *made.certificate);
  TRY(save_register(cluster, all));
  return save(file, *made.certificate, made.key.get());
}

Result<std::vector<fs::path>> issue_missing_credentials(const ClusterFile& cluster) {
  if (!is_present(authority_file_of(cluster))) {
    // A new authority would orphan every credential of the old one.
    if (is_present(authority_key_of(cluster))) {
      TRY(save(authority_file_of(cluster),
               *TRY(read_credential(authority_key_of(cluster))).certificate, nullptr));
    } else {
      TRY(create_authority(cluster));
    }
  }
  std::vector<std::pair<Identity, std::vector<std::string>>> wanted;
  for (const NodeEntry& node : cluster.servers()) {
    wanted.emplace_back(Identity::of(node.id), std::vector{node.address.host});
  }
  for (const Role role : client_roles) {
    wanted.emplace_back(Identity{role, std::string(name_of(role))}, std::vector<std::string>());
  }
  std::vector<fs::path> written;
  for (const auto& [identity, hosts] : wanted) {
    const fs::path file = credential_file_of(cluster, identity.name);
    if (is_present(file)) continue;
    TRY(issue_credential(cluster, identity, hosts, default_credential_lifetime, file));
    written.push_back(file);
  }
  return written;
}

}  // namespace freezeframe
