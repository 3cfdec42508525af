#include <unistd.h>

#include "command.h"
#include "text/time_text.h"
#include "write/line_writer.h"

namespace freezeframe::write_command {
namespace {

Action define(CLI::App& app) {
  struct Options {
    std::string cluster;
    std::string wait = "10s";
    GatewayOptions gateway;
  };
  const auto options = std::make_shared<Options>();
  add_cluster_option(app, options->cluster);
  add_dataset_option(app, options->gateway.dataset);
  app.add_option("--class", options->gateway.sensor_class,
                 "The class of any sensor that is new [default]")
      ->type_name("CLASS");
  app.add_option("--wait", options->wait, "Give up once the cluster has not answered for this long")
      ->capture_default_str();
  return [options]() -> Result<> {
    const Result<Duration> wait = parse_duration(options->wait);
    if (!wait || *wait <= Duration::zero()) {
      return fail(ErrorCode::usage, "--wait needs a duration above zero, such as 10s");
    }
    options->gateway.patience = *wait;
    Result<> written = write_lines(options->cluster, options->gateway, STDIN_FILENO, stdout);
    // Full disks are one more reason for no progress: the lines may yet be saved.
    if (written || written.error().code != ErrorCode::no_space) return written;
    return fail(ErrorCode::unavailable, "{}", written.error().message);
  };
}

const Command command(
    Section::write, "write", "Write records from JSON lines, and answer each with a line",
    R"(echo '{"sensor": "relay-7", "values": {"tripped": 1}}' | freezeframe write)", define);

}  // namespace
}  // namespace freezeframe::write_command
