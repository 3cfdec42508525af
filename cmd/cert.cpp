#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "admin/credential_notes.h"
#include "base/glob.h"
#include "command.h"
#include "directory/names.h"
#include "runtime/files/turns.h"
#include "runtime/security/certificates.h"
#include "runtime/security/serial_numbers.h"
#include "text/json_line.h"
#include "text/table.h"

namespace freezeframe::cert_command {
namespace {

struct CertOptions {
  std::string cluster;
  std::string name;
  std::string role;
  std::vector<std::string> hosts;
  std::vector<std::string> sensors;
  int days = static_cast<int>(default_credential_lifetime.count());
  std::string out;
  std::optional<std::string> revoke;
  bool list = false;
  bool json = false;
};

// A certificate must fit in a handshake.
constexpr std::size_t globs_bytes_max = 16 << 10;

Result<> check_globs(const std::vector<std::string>& globs) {
  std::size_t bytes = 0;
  for (const std::string& glob : globs) {
    if (glob.empty()) return fail(ErrorCode::usage, "--sensors is empty");
    TRY(directory::check_text("a glob", glob));
    bytes += glob.size() + 16;
  }
  if (bytes > globs_bytes_max)
    return fail(ErrorCode::usage, "those are too many --sensors; use patterns");
  return check_patterns(globs);
}

// The names that `init` issues carry their role, and a node's its host too.
Result<Identity> identity_for(const ClusterFile& cluster, CertOptions& options) {
  if (!is_credential_name(options.name) || options.name == "ca") {
    return fail(ErrorCode::usage,
                "a name has up to 64 letters, digits and ._@-, and is not \"ca\"");
  }
  std::optional<Role> implied = parse_role(options.name);
  if (options.name.starts_with("node-") || options.name.starts_with("collector-") ||
      implied == Role::node) {
    const std::vector<NodeEntry> servers = cluster.servers();
    const auto node = std::ranges::find(
        servers, options.name, [](const auto& each) { return Identity::of(each.id).name; });
    if (node == servers.end()) {
      return fail(ErrorCode::usage, "{} has no {}", cluster.path.native(), options.name);
    }
    implied = Identity::of(node->id).role;
    options.hosts.push_back(node->address.host);
  }
  const std::optional<Role> given = parse_role(options.role);
  if (implied && given && implied != given) {
    return fail(ErrorCode::usage, "\"{}\" always has the role {}", options.name, name_of(*implied));
  }
  if (!implied && !given) return fail(ErrorCode::usage, "give --role reader, writer or admin");
  if (!options.sensors.empty() && (implied || given != Role::reader))
    return fail(ErrorCode::usage, "--sensors needs --role reader, and a name of the holder's own");
  TRY(check_globs(options.sensors));
  return Identity{
      implied.value_or(given.value_or(Role::reader)), options.name, {}, options.sensors};
}

// A renewal that leaves out the globs would let a guest read everything.
Result<> check_stays_a_guest(const ClusterFile& cluster, const Identity& fresh) {
  const std::vector<Issued> issued = TRY(list_issued(cluster));
  const auto last = std::find_if(issued.rbegin(), issued.rend(), [&](const Issued& each) {
    return each.identity.name == fresh.name && check_not_revoked(cluster, each.identity);
  });
  if (!fresh.sensors.empty() || last == issued.rend() || last->identity.sensors.empty()) return {};
  return fail(ErrorCode::unsafe,
              "\"{0}\" is a guest. To renew it, give --sensors '{1}'. To let it read every sensor, "
              "run `freezeframe cert --revoke {0}` first",
              fresh.name, fmt::join(last->identity.sensors, "' --sensors '"));
}

// The authority's key cannot be made again, and a node needs its own credential.
Result<> check_may_replace(const ClusterFile& cluster, const std::filesystem::path& file,
                           const Identity& fresh) {
  std::error_code ignored;
  const auto is_filed_as = [&](const std::string& name) {
    return std::filesystem::equivalent(file, credential_file_of(cluster, name), ignored);
  };
  if (!std::filesystem::is_regular_file(file, ignored) ||
      std::filesystem::is_empty(file, ignored) || is_filed_as(fresh.name)) {
    return {};
  }
  const Result<Identity> holder = identity_in_file(file);
  if (holder && !is_filed_as(holder->name)) return {};
  return fail(ErrorCode::unsafe, "{} is {}, and would be lost; give another --out", file.native(),
              holder ? fmt::format("the credential of \"{}\"", holder->name) : "not a credential");
}

void print(const ClusterFile& cluster, const std::vector<Issued>& credentials, bool json) {
  Table table({"SERIAL", "NAME", "ROLE", "EXPIRES", "REVOKED", "SENSORS"});
  nlohmann::ordered_json listed = nlohmann::ordered_json::array();
  for (const auto& [identity, expires] : credentials) {
    const bool revoked = !check_not_revoked(cluster, identity);
    const std::string role(name_of(identity.role));
    table.add({identity.serial, identity.name, role, expires, revoked ? "yes" : "no",
               fmt::format("{}", fmt::join(identity.sensors, " "))});
    listed.push_back({{"serial", identity.serial},
                      {"name", identity.name},
                      {"role", role},
                      {"expires", expires},
                      {"revoked", revoked}});
    if (!identity.sensors.empty()) listed.back()["sensors"] = identity.sensors;
  }
  const nlohmann::ordered_json report{{"credentials", listed}};
  fmt::print("{}", json ? json_line(report) : table.take());
}

// One with a wrong digit is as sound as one that was issued elsewhere.
void tell_of_unknown_revocations(const ClusterFile& cluster, const std::vector<Issued>& issued) {
  for (const std::string& entry : cluster.revoked) {
    if (std::ranges::any_of(issued,
                            [&](const Issued& each) { return revokes(entry, each.identity); }))
      continue;
    fmt::print(stderr, "\"{}\" in `revoked` matches no credential that was issued here.\n", entry);
  }
}

void tell_the_audit(const ClusterFile& cluster) {
  if (note_credentials(cluster)) return;
  fmt::print(
      stderr,
      "`audit` will list this once `freezeframe cert` has reached the cluster as an admin.\n");
}

// A name stands for all that have been issued under it so far.
Result<> revoke(ClusterFile cluster, const std::string& which, bool json) {
  std::vector<Issued> chosen = TRY(list_issued(cluster));
  std::error_code ignored;
  const std::optional<Identity> in_file = std::filesystem::is_regular_file(which, ignored)
                                              ? std::optional(TRY(identity_in_file(which)))
                                              : std::nullopt;
  const std::string wanted = in_file ? in_file->serial : which;
  std::erase_if(chosen, [&](const Issued& each) { return !revokes(wanted, each.identity); });
  if (chosen.empty() && in_file) chosen.push_back({*in_file, "unknown"});
  if (chosen.empty()) {
    const std::string advice =
        serials_spelled_by(wanted).empty()
            ? ""
            : ". If it was issued elsewhere, add it to `revoked` in " + cluster.path.native();
    return fail(
        ErrorCode::not_found,
        "\"{}\" is no file, and `cert --list` has no such name or serial number, so nothing "
        "is revoked{}",
        wanted, advice);
  }
  for (const auto& [identity, expires] : chosen) {
    if (std::ranges::count(cluster.revoked, identity.serial) == 0)
      cluster.revoked.push_back(identity.serial);
  }
  TRY(write_cluster_file(cluster));
  print(cluster, chosen, json);
  tell_the_audit(cluster);
  fmt::print(stderr, "Now copy {} to every machine.\n", cluster.path.native());
  return {};
}

Result<> cert(CertOptions& options) {
  const Descriptor turn =
      TRY(wait_for_turn_to_replace(TRY(read_cluster_file(options.cluster)).path));
  const ClusterFile cluster = TRY(read_cluster_file(options.cluster));
  if (!cluster.uses_tls()) {
    return fail(ErrorCode::usage,
                "{} has TLS off. To turn it on, add `certificates = \"certs\"` at the top, run "
                "`freezeframe cert`, and restart every process",
                cluster.path.native());
  }
  tell_of_unknown_revocations(cluster, TRY(list_issued(cluster)));
  if (options.revoke) return revoke(cluster, *options.revoke, options.json);
  if (options.list) {
    print(cluster, TRY(list_issued(cluster)), options.json);
    return {};
  }
  std::vector<std::filesystem::path> written;
  if (options.name.empty()) {
    written = TRY(issue_missing_credentials(cluster));
    if (written.empty()) fmt::print(stderr, "Every node and role has its credential already.\n");
  } else {
    const Identity identity = TRY(identity_for(cluster, options));
    if (!check_not_revoked(cluster, identity)) {
      return fail(ErrorCode::unsafe,
                  "{0} revokes the name \"{1}\", so a new credential would be refused too. Run "
                  "`freezeframe cert --revoke {1}`, then take the name out of `revoked`",
                  cluster.path.native(), identity.name);
    }
    TRY(check_stays_a_guest(cluster, identity));
    for (std::string& host : options.hosts) host = TRY(parse_address(Address{host, 1}.text())).host;
    written = {options.out.empty() ? credential_file_of(cluster, identity.name)
                                   : std::filesystem::path(options.out)};
    TRY(check_may_replace(cluster, written.front(), identity));
    TRY(issue_credential(cluster, identity, options.hosts, std::chrono::days(options.days),
                         written.front()));
  }
  if (options.json) {
    const nlohmann::json report{{"written", written}};
    fmt::print("{}", json_line(report));
  } else {
    for (const std::filesystem::path& file : written) fmt::print("{}\n", file.native());
  }
  tell_the_audit(cluster);
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<CertOptions>();
  add_cluster_option(app, options->cluster);
  CLI::Option* name =
      app.add_option(
             "NAME", options->name,
             "Who it is for, such as alice or node-7. With none, issues whatever is missing")
          ->type_name("");
  app.add_option("--role", options->role, "What its holder may do")
      ->check(CLI::IsMember({"reader", "writer", "admin"}))
      ->needs(name);
  app.add_option("--host", options->hosts, "A name at which its holder serves HTTPS")
      ->type_name("HOST")
      ->allow_extra_args(false)
      ->needs(name);
  app.add_option(
         "--sensors", options->sensors,
         "Let it read only sensors whose name matches, and only through `serve`; may be repeated")
      ->type_name("GLOB")
      ->allow_extra_args(false)
      ->needs(name)
      ->excludes("--host");
  app.add_option("--days", options->days, "How long it is valid [730]")
      ->type_name("N")
      ->check(CLI::Range(1, 10'000).description(""))
      ->needs(name);
  app.add_option("--out", options->out, "Where to write it [NAME.pem among the certificates]")
      ->type_name("FILE")
      ->needs(name);
  CLI::Option* revoke =
      app.add_option_function<std::string>(
             "--revoke", [options](const std::string& which) { options->revoke = which; },
             "Revoke a credential, given its file or serial number; or all so far of one name")
          ->type_name("WHICH")
          ->excludes(name);
  app.add_flag("--list", options->list, "List those that were issued here")
      ->excludes(name)
      ->excludes(revoke);
  app.add_flag("--json", options->json, "Report as JSON");
  return [options] { return cert(*options); };
}

const Command command(Section::operate, "cert", "Issue, renew or revoke a TLS credential",
                      "freezeframe cert alice --role reader --out alice.pem\n"
                      "  FREEZEFRAME_CERT=alice.pem freezeframe at now",
                      define);

}  // namespace
}  // namespace freezeframe::cert_command
