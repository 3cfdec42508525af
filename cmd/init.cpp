#include <nlohmann/json.hpp>

#include "admin/credential_notes.h"
#include "admin/holdup.h"
#include "admin/spread_report.h"
#include "command.h"
#include "runtime/cluster/host_list.h"
#include "runtime/files/turns.h"
#include "runtime/files/whole_file.h"
#include "runtime/security/certificates.h"
#include "text/json_line.h"
#include "text/table.h"

namespace freezeframe::init_command {
namespace {

constexpr std::size_t replicas_per_group = 3;

struct InitOptions {
  std::string hosts;
  std::string cluster = "cluster.toml";
  std::uint16_t port = 7400;
  std::uint32_t spares = 0;
  bool insecure = false;
  bool create = false;
  bool json = false;
};

void report(const ClusterFile& cluster, bool json) {
  Table table({"node", "address", "rack"});
  nlohmann::ordered_json whole{{"cluster", cluster.path},
                               {"nodes", nlohmann::json::array()},
                               {"collectors", nlohmann::json::array()}};
  for (const NodeEntry& node : cluster.servers()) {
    const bool collector = is_collector(node.id);
    table.add({collector ? name_of(node.id) : std::to_string(raw(node.id)), node.address.text(),
               node.rack});
    whole[collector ? "collectors" : "nodes"].push_back(
        {{"id", number_of(node.id)}, {"address", node.address.text()}, {"rack", node.rack}});
  }
  fmt::print("{}", json ? json_line(whole) : table.take());
}

// See docs/sizing.md.
void say_what_it_can_take(const ClusterFile& cluster) {
  constexpr double millions_on_small_nodes = 0.4;
  constexpr double millions_on_large_nodes = 2;
  const auto groups = static_cast<double>(std::size_t{cluster.nodes.size() / replicas_per_group});
  fmt::print(stderr,
             "With no spares, {} nodes suit {:g} million records a second, or {:g} million with "
             "large, quick disks.\nA node needs two cores. To run more on a big machine, list it "
             "several times.\n",
             cluster.nodes.size(), groups * millions_on_small_nodes,
             groups * millions_on_large_nodes);
}

void say_what_comes_next(const ClusterFile& cluster, const InitOptions& options) {
  fmt::print(stderr, "Wrote {}. Next:\n  1. Copy it to every machine", cluster.path.native());
  if (cluster.uses_tls()) {
    fmt::print(stderr, ", with {0}/ca.pem and that node's own {0}/node-N.pem",
               cluster.certificates);
  }
  fmt::print(stderr,
             ".\n  2. Start each node: freezeframe node --cluster FILE --id N --dir DIR\n"
             "  3. Here, run: freezeframe init {} --cluster {} --create\n",
             options.hosts, options.cluster);
  if (!cluster.collectors.empty()) {
    fmt::print(stderr, "  4. Start each collector: freezeframe collector --cluster FILE --id N\n");
  }
  if (const std::size_t advised = collectors_advised(cluster.nodes);
      cluster.collectors.size() < advised) {
    fmt::print(stderr,
               "Live pictures would come sooner with {} collectors. List their machines in {}, "
               "after a line \"[collectors]\".\n",
               advised, options.hosts);
  }
}

bool is_elsewhere(const NodeEntry& node) {
  const std::optional<SocketAddress> address = resolve_numeric(node.address);
  return address ? !address->is_loopback() : node.address.host != "localhost";
}

// Nodes are only ever added, and the id and the authority stay, so running it again is harmless.
Result<ClusterFile> write_files(const InitOptions& options) {
  const std::vector<NodeEntry> listed =
      TRY(parse_host_list(TRY(read_whole_file(options.hosts)), options.hosts, options.port));
  const Descriptor turn = TRY(wait_for_turn_to_replace(options.cluster));
  Result<ClusterFile> existing = read_cluster_file(options.cluster);
  if (!existing && existing.error().code != ErrorCode::not_found) return existing;
  ClusterFile cluster = existing.value_or(
      ClusterFile{.path = std::filesystem::absolute(options.cluster).lexically_normal(),
                  .id = new_cluster_id(),
                  .certificates = options.insecure ? "" : "certs",
                  .insecure = options.insecure});
  if (options.insecure && cluster.uses_tls()) {
    return fail(ErrorCode::unsafe, "{} has TLS on, and `init` will not turn it off",
                options.cluster);
  }
  // $FREEZEFRAME_CLUSTER may still name the cluster of a first try with `local up`.
  if (!cluster.uses_tls() && !cluster.insecure && std::ranges::any_of(listed, is_elsewhere)) {
    return fail(ErrorCode::unsafe,
                "{} is a cluster on one machine, with no TLS; name a new file with --cluster",
                options.cluster);
  }
  add_listed_nodes(cluster, listed);
  if (cluster.nodes.size() < replicas_per_group + options.spares) {
    return fail(ErrorCode::invalid, "a cluster needs at least {} nodes, and {} lists {}",
                replicas_per_group + options.spares, options.hosts, cluster.nodes.size());
  }
  if (cluster.collectors.size() > collectors_max) {
    return fail(ErrorCode::invalid, "a cluster has at most {} collectors", collectors_max);
  }
  for (const NodeEntry& collector : cluster.collectors) {
    if (std::ranges::count(cluster.nodes, collector.address, &NodeEntry::address) > 0) {
      return fail(ErrorCode::invalid, "{} is both a node and a collector",
                  collector.address.text());
    }
  }
  if (cluster.uses_tls()) TRY(issue_missing_credentials(cluster));
  if (!existing || existing->servers() != cluster.servers()) TRY(write_cluster_file(cluster));
  return cluster;
}

Result<> init(const InitOptions& options) {
  const ClusterFile cluster = TRY(write_files(options));
  Survival survival;
  if (options.create) {
    const std::unique_ptr<Admin> admin = TRY(Admin::connect(cluster, {.role = Role::admin}));
    admin->set_patience(30s);
    TRY(admin->bootstrap((cluster.nodes.size() - options.spares) / replicas_per_group));
    const Survey survey = TRY(take_survey(*admin));
    TRY(check_nothing_is_lost(survey));
    survival = survival_in(survey);
    std::ignore = note_credentials(cluster);  // The next `cert` makes up for a failure.
  }
  report(cluster, options.json);
  if (options.create) {
    fmt::print(stderr, "The cluster is ready, with the dataset `live`.\n{}.\n",
               describe_survival(survival));
  } else {
    say_what_it_can_take(cluster);
    say_what_comes_next(cluster, options);
  }
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<InitOptions>();
  app.add_option("HOSTS", options->hosts,
                 "A file with a line \"HOST[:PORT] [[SITE/]RACK]\" for each node")
      ->type_name("")
      ->required();
  app.add_option("--cluster", options->cluster, "The file to write or add to [cluster.toml]")
      ->type_name("FILE")
      ->envname("FREEZEFRAME_CLUSTER");
  app.add_option("--port", options->port, "For hosts that give none [7400]")
      ->type_name("PORT")
      ->check(CLI::Range(1, 65535).description(""));
  app.add_flag("--insecure", options->insecure, "No TLS: anyone who can connect may do anything");
  CLI::Option* create =
      app.add_flag("--create", options->create,
                   "Once the nodes run: create the dataset `live`, and enrol any new nodes");
  app.add_option("--spares", options->spares, "Nodes that `live` leaves free [0]")
      ->type_name("N")
      ->needs(create);
  app.add_flag("--json", options->json, "Report as JSON");
  return [options] { return init(*options); };
}

const Command command(Section::start, "init", "Write a cluster file for real machines",
                      "freezeframe init hosts.txt            # then start the nodes\n"
                      "  freezeframe init hosts.txt --create --spares 3",
                      define);

}  // namespace
}  // namespace freezeframe::init_command
