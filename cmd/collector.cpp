#include "command.h"
#include "runtime/run_server.h"

namespace freezeframe::collector_command {
namespace {

struct CollectorOptions {
  std::string cluster;
  std::uint32_t number = 0;
  std::string folder;
};

Action define(CLI::App& app) {
  auto options = std::make_shared<CollectorOptions>();
  add_cluster_option(app, options->cluster);
  app.add_option("--id", options->number, "This collector's id in the cluster file")
      ->type_name("N")
      ->required();
  app.add_option("--dir", options->folder, "A directory to lock while it runs. It stores nothing")
      ->type_name("DIR");
  return [options]() -> Result<> {
    return run_collector(TRY(read_cluster_file(options->cluster)), options->number,
                         options->folder);
  };
}

const Command command(Section::start, "collector",
                      "Run one collector, which gathers live pictures for readers",
                      "freezeframe collector --cluster cluster.toml --id 3", define);

}  // namespace
}  // namespace freezeframe::collector_command
