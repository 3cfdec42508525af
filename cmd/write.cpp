#include <unistd.h>

#include <csignal>

#include "bench/run/schedule.h"
#include "command.h"
#include "runtime/monitoring/log.h"
#include "text/time_text.h"
#include "write/line_protocol.h"
#include "write/line_writer.h"

namespace freezeframe::write_command {
namespace {

struct Options {
  std::string cluster;
  std::string wait = "10s";
  std::string format = "json";
  std::string precision;
  GatewayOptions gateway;
};

Result<> run(Options options) {
  const Result<Duration> wait = parse_duration(options.wait);
  if (!wait || *wait <= Duration::zero())
    return fail(ErrorCode::usage, "--wait needs a duration above zero, such as 10s");
  options.gateway.patience = *wait;
  Lines lines{.input = STDIN_FILENO, .output = stdout};
  if (options.format == "line") {
    lines.precision = TRY(parse_precision(options.precision.empty() ? "ns" : options.precision));
  } else if (!options.precision.empty()) {
    return fail(ErrorCode::usage, "--precision needs --format line");
  }
  std::optional<bench::Interruptions> interruptions;
  if (!options.gateway.spool.empty()) {
    std::signal(SIGPIPE, SIG_IGN);  // It is a service, and its sender must not end with a reader.
    interruptions.emplace();
    lines.should_stop = [&] { return interruptions->next(0ns) != 0 || interruptions->have_come(); };
    start_logging();
  }
  GatewayOptions gateway = options.gateway;
  gateway.catalog = CatalogUse::selected;
  return as_for_a_writer(write_lines(options.cluster, gateway, lines));
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_cluster_option(app, options->cluster);
  add_dataset_option(app, options->gateway.dataset);
  app.add_option("--class", options->gateway.sensor_class,
                 "The class of any sensor that is new [default]")
      ->type_name("CLASS");
  app.add_option("--format", options->format, "JSON lines, or InfluxDB's line protocol")
      ->check(CLI::IsMember({"json", "line"}))
      ->capture_default_str();
  app.add_option("--precision", options->precision,
                 "The unit of line protocol's timestamps: ns, us, ms or s [ns]")
      ->type_name("UNIT");
  app.add_option("--slot", options->gateway.slot,
                 "This writer's lasting name, by which its next run takes over from it")
      ->type_name("NAME");
  app.add_option("--spool", options->gateway.spool,
                 "Keep records here through an outage and a restart; it needs --slot")
      ->type_name("DIR");
  app.add_option("--wait", options->wait, "Give up once the cluster has not answered for this long")
      ->capture_default_str();
  return [options] { return run(*options); };
}

const Command command(
    Section::write, "write", "Write records from JSON or line protocol, and answer each line",
    R"(echo '{"sensor": "relay-7", "values": {"tripped": 1}}' | freezeframe write)", define);

}  // namespace
}  // namespace freezeframe::write_command
