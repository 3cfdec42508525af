#include "command.h"
#include "frontend/triggers/watchers.h"
#include "runtime/run_server.h"
#include "runtime/security/certificates.h"

namespace freezeframe::node_command {
namespace {

struct NodeOptions {
  std::string cluster;
  std::uint32_t id = 0;
  std::string folder;
};

Action define(CLI::App& app) {
  auto options = std::make_shared<NodeOptions>();
  add_cluster_option(app, options->cluster);
  app.add_option("--id", options->id, "This node's id in the cluster file")
      ->type_name("N")
      ->required();
  app.add_option("--dir", options->folder, "Its data directory, which is made if need be")
      ->type_name("DIR")
      ->required();
  return [options]() -> Result<> {
    if (options->folder.empty()) return fail(ErrorCode::usage, "--dir is empty");
    const ClusterFile cluster = TRY(read_cluster_file(options->cluster));
    const NodeId id{options->id};
    // The clients that watch triggers have the node's own credential.
    if (cluster.uses_tls())
      ::setenv("FREEZEFRAME_CERT", choose_credential_file(cluster, Identity::of(id)).c_str(), 1);
    triggers::Watchers watchers(options->cluster, options->folder);
    return run_node(cluster, id, options->folder, watchers.hooks());
  };
}

const Command command(Section::start, "node", "Run one storage node in the foreground",
                      "freezeframe node --cluster cluster.toml --id 7 --dir /var/lib/freezeframe/7",
                      define);

}  // namespace
}  // namespace freezeframe::node_command
