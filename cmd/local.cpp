#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "admin/admin.h"
#include "command.h"
#include "directory/scope.h"
#include "runtime/cluster/local_cluster.h"
#include "runtime/descriptor.h"
#include "runtime/files/turns.h"
#include "text/json_line.h"

namespace freezeframe::local_command {
namespace {

constexpr std::uint32_t replicas_per_group = 3;
constexpr std::uint32_t default_groups = 2;
constexpr Duration bootstrap_patience = 60s;

struct LocalOptions {
  std::string folder;
  std::optional<std::uint32_t> groups;
  std::optional<std::uint32_t> spares;
  std::uint32_t collectors = 0;
  std::optional<std::string> host;
  std::optional<std::uint16_t> port;
  bool tls = false;
  bool json = false;

  std::filesystem::path cluster_file() const {
    return std::filesystem::path(folder) / "cluster.toml";
  }
};

std::string quoted_for_shell(const std::string& text) {
  const auto is_plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || std::string_view("/._-").find(char(c)) != std::string_view::npos;
  };
  if (std::ranges::all_of(text, is_plain)) return text;
  return "'" + absl::StrReplaceAll(text, {{"'", R"('\'')"}}) + "'";
}

Result<> up(const LocalOptions& options) {
  const Descriptor turn = TRY(wait_for_turn_to_replace(options.cluster_file()));
  // On a cluster that exists, whatever is left out stays as it is.
  const Result<ClusterFile> existing = read_cluster_file(options.cluster_file());
  const auto had = static_cast<std::uint32_t>(existing ? existing->nodes.size() : 0);
  const std::uint32_t groups = options.groups.value_or(
      existing ? std::min(had / replicas_per_group, default_groups) : default_groups);
  LocalPlan plan{.nodes = groups * replicas_per_group + options.spares.value_or(0),
                 .tls = options.tls,
                 .collectors = options.collectors};
  const Address first = existing ? existing->nodes.front().address : Address{plan.host, plan.port};
  plan.host = options.host.value_or(first.host);
  plan.port = options.port.value_or(first.port);
  if (existing && plan.tls && !existing->uses_tls()) {
    return fail(ErrorCode::usage, "{} was made without --tls", existing->path.native());
  }

  const ClusterFile cluster = TRY(plan_local_cluster(options.folder, plan));
  std::vector<NodeId> started = TRY(start_local_nodes(cluster, Lifetime::detached));
  std::erase_if(started, is_collector);
  const std::unique_ptr<Admin> admin = TRY(Admin::connect(cluster, {.role = Role::admin}));
  admin->set_patience(bootstrap_patience);
  admin->hold_only(std::make_shared<directory::Wishes>(CatalogUse::minimal));
  TRY(admin->bootstrap(groups));
  const CatalogPtr catalog = admin->cached();
  if (const Dataset* live = catalog->find("live");
      options.groups && live != nullptr && live->groups.size() < groups) {
    fmt::print(stderr, "`live` still has {} groups; `rebalance --add-groups {}` makes the rest.\n",
               live->groups.size(), groups - live->groups.size());
  }

  if (options.json) {
    const nlohmann::ordered_json report{{"cluster", cluster.path},
                                        {"nodes", cluster.nodes.size()},
                                        {"started", started},
                                        {"collectors", cluster.collectors.size()}};
    fmt::print("{}", json_line(report));
    return {};
  }
  fmt::print(stderr, "{} nodes are running, {} of them started now. To use them:\n",
             cluster.nodes.size(), started.size());
  fmt::print("export FREEZEFRAME_CLUSTER={}\n", quoted_for_shell(cluster.path));
  return {};
}

Result<> down(const LocalOptions& options) {
  const std::size_t stopped = stop_local_nodes(TRY(read_cluster_file(options.cluster_file())));
  if (options.json) {
    fmt::print("{}", json_line(nlohmann::json{{"stopped", stopped}}));
  } else {
    fmt::print(stderr, "Stopped {} processes. The data stays in {}.\n", stopped, options.folder);
  }
  return {};
}

void define_up(CLI::App& app, LocalOptions& options) {
  app.add_option("--groups", options.groups, "Groups of three nodes [2]")
      ->type_name("N")
      ->check(CLI::Range(1, 1000).description(""));
  app.add_option("--spares", options.spares, "Further nodes; raise it later to add some [0]")
      ->type_name("N")
      ->check(CLI::Range(0, 1000).description(""));
  app.add_option("--collectors", options.collectors,
                 "Processes that gather pictures for readers [0]")
      ->type_name("N")
      ->check(CLI::Range(0U, collectors_max).description(""));
  app.add_option("--port", options.port, "Node N listens at this port plus N [7400]")
      ->type_name("PORT")
      ->check(CLI::Range(1, 65535).description(""));
  app.add_option("--host", options.host, "The address that they listen at [127.0.0.1]")
      ->type_name("ADDRESS");
  app.add_flag("--tls", options.tls, "Use mutual TLS, with credentials in D/certs");
  app.footer("Example:\n  freezeframe local up --dir /tmp/grid --groups 4 --spares 1");
}

Action define(CLI::App& app) {
  auto options = std::make_shared<LocalOptions>();
  app.require_subcommand(1);
  CLI::App* start = app.add_subcommand("up", "Start whichever nodes are not running");
  CLI::App* stop = app.add_subcommand("down", "Stop the nodes, and keep their data");
  for (CLI::App* verb : {start, stop}) {
    verb->add_option("--dir", options->folder, "Where the cluster file, data and logs are")
        ->type_name("D")
        ->required();
    verb->add_flag("--json", options->json, "Report as JSON");
  }
  define_up(*start, *options);
  stop->footer("Example:\n  freezeframe local down --dir /tmp/grid");
  return [options, start]() -> Result<> {
    if (options->folder.empty()) return fail(ErrorCode::usage, "--dir is empty");
    return start->parsed() ? up(*options) : down(*options);
  };
}

const Command command(Section::start, "local", "Start or stop a cluster on this machine",
                      "freezeframe local up --dir /tmp/grid", define);

}  // namespace
}  // namespace freezeframe::local_command
