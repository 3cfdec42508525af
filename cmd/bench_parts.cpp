// The processes that `bench` starts, or that somebody starts for it on other machines.
#include "bench/run/host.h"
#include "bench/run/parts.h"
#include "command.h"
#include "runtime/monitoring/log.h"

namespace freezeframe::bench_parts_command {
namespace {

struct ServerOptions {
  std::string cluster_file;
  std::uint32_t id = 0;
  std::string switches_file;
  bench::ProcessIndex process = 0;
};

std::shared_ptr<ServerOptions> add_server_options(CLI::App& app) {
  auto options = std::make_shared<ServerOptions>();
  add_cluster_option(app, options->cluster_file);
  app.add_option("--id", options->id)->required();
  app.add_option("--switches", options->switches_file)->required();
  return options;
}

Action define_node(CLI::App& app) {
  return [options = add_server_options(app)] {
    return bench::run_bench_node(options->cluster_file, NodeId{options->id},
                                 options->switches_file);
  };
}

Action define_collector(CLI::App& app) {
  const auto options = add_server_options(app);
  app.add_option("--process", options->process)->required();
  return [options] {
    return bench::run_bench_collector(options->cluster_file, options->id, options->switches_file,
                                      options->process);
  };
}

Action define_gateway(CLI::App& app) {
  const auto part = std::make_shared<bench::GatewayPart>();
  const auto join = std::make_shared<std::string>();
  add_cluster_option(app, part->cluster_file);
  app.add_option("--id", part->gateway, "Which of the scenario's gateways, from 0")->required();
  app.add_option("--join", *join, "The HOST:PORT given to `bench --listen`")->required();
  app.add_flag("--standby", part->standby, "Be that gateway's standby");
  app.add_option("--switches", part->switches_file)->group("");
  app.add_option("--process", part->process)->group("");
  return [part, join]() -> Result<> {
    part->coordinator = TRY(parse_address(*join));
    start_logging();
    return bench::run_bench_gateway(*part);
  };
}

Action define_host(CLI::App& app) {
  const auto part = std::make_shared<bench::HostPart>();
  const auto join = std::make_shared<std::string>();
  app.add_option("--join", *join, "The HOST:PORT given to `bench --listen`")->required();
  app.add_option("--dir", part->folder,
                 "Keep the nodes' files under this folder; by default, on tmpfs");
  app.add_flag("--keep", part->keep, "Leave the nodes' logs and data behind");
  return [part, join]() -> Result<> {
    part->coordinator = TRY(parse_address(*join));
    return bench::run_bench_host(*part);
  };
}

const Command host(Section::test, "bench-host",
                   "Run one machine's share of the nodes, gateways and faults of a `bench`",
                   "freezeframe bench-host --join reader-host:7399", define_host);

const Command node(Section::hidden, "bench-node", "A node of a `bench` run, with its fault hooks",
                   "freezeframe bench", define_node);

const Command collector(Section::hidden, "bench-collector",
                        "A collector of a `bench` run, with its fault hooks", "freezeframe bench",
                        define_collector);

const Command gateway(Section::test, "bench-gateway",
                      "Be one gateway of a `bench` that runs on several machines",
                      "freezeframe bench-gateway --id 0 --join reader-host:7399", define_gateway);

}  // namespace
}  // namespace freezeframe::bench_parts_command
