#include <nlohmann/json.hpp>
#include <regex>

#include "command.h"
#include "runtime/certificates.h"
#include "text/json_line.h"

namespace freezeframe {
namespace {

struct CertOptions {
  std::string cluster;
  std::string name;
  std::string role;
  std::vector<std::string> hosts;
  int days = static_cast<int>(default_credential_lifetime.count());
  std::string out;
  bool json = false;
};

// The names that `init` issues carry their role, and a node's its host too.
Result<Identity> identity_for(const ClusterFile& cluster, CertOptions& options) {
  if (!std::regex_match(options.name, std::regex("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}")) ||
      options.name == "ca") {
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
  return Identity{implied.value_or(given.value_or(Role::reader)), options.name};
}

Result<> cert(CertOptions& options) {
  const ClusterFile cluster = TRY(read_cluster_file(options.cluster));
  if (!cluster.uses_tls()) {
    return fail(ErrorCode::usage,
                "{} has TLS off. To turn it on, add `certificates = \"certs\"` at the top, run "
                "`freezeframe cert`, and restart every process",
                cluster.path.native());
  }
  std::vector<std::filesystem::path> written;
  if (options.name.empty()) {
    written = TRY(issue_missing_credentials(cluster));
    if (written.empty()) fmt::print(stderr, "Every node and role has its credential already.\n");
  } else {
    const Identity identity = TRY(identity_for(cluster, options));
    for (std::string& host : options.hosts) host = TRY(parse_address(Address{host, 1}.text())).host;
    written = {options.out.empty() ? credential_file_of(cluster, identity.name)
                                   : std::filesystem::path(options.out)};
    TRY(issue_credential(cluster, identity, options.hosts, std::chrono::days(options.days),
                         written.front()));
  }
  if (options.json) {
    const nlohmann::json report{{"written", written}};
    fmt::print("{}", json_line(report));
  } else {
    for (const std::filesystem::path& file : written) fmt::print("{}\n", file.native());
  }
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
  app.add_option("--days", options->days, "How long it is valid [730]")
      ->type_name("N")
      ->check(CLI::Range(1, 10'000).description(""))
      ->needs(name);
  app.add_option("--out", options->out, "Where to write it [NAME.pem among the certificates]")
      ->type_name("FILE")
      ->needs(name);
  app.add_flag("--json", options->json, "Report as JSON");
  return [options] { return cert(*options); };
}

const Command command(Section::operate, "cert", "Issue or renew a TLS credential",
                      "freezeframe cert alice --role reader --out alice.pem\n"
                      "  FREEZEFRAME_CERT=alice.pem freezeframe at now",
                      define);

}  // namespace
}  // namespace freezeframe
