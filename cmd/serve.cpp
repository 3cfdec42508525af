#include <unistd.h>

#include <iostream>
#include <thread>

#include "bench/run/schedule.h"
#include "command.h"
#include "runtime/monitoring/log.h"
#include "runtime/threads.h"
#include "web/routes.h"
#include "web/server.h"

namespace freezeframe::serve_command {
namespace {

constexpr std::uint16_t default_port = 7380;

struct Options {
  std::string cluster;
  GatewayOptions gateway;
  std::string listen = "127.0.0.1";
  std::uint16_t port = default_port;
  bool allow_writes = false;
};

// It must be no other server's. The spool keeps it, since the next run may have another address.
std::string default_slot(const Address& address) {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  return fmt::format("serve {} on {}", address.text(), host.data());
}

[[noreturn]] void exit_with(const Result<>& outcome) {
  if (!outcome) std::cerr << fmt::format("freezeframe: {}\n", outcome.error().message);
  std::_Exit(outcome ? EXIT_SUCCESS : EXIT_FAILURE);
}

// A clean stop leaves no span that may be lost. The server's threads never end, so none is awaited.
[[noreturn]] void tend_spool(web::Site& site, const bench::Interruptions& interruptions) {
  while (interruptions.sleep(1h)) {
  }
  exit_with(site.writers.finish());
}

Result<> run(Options options) {
  const Result<Address> address = parse_address(options.listen, options.port);
  if (!address) return fail(ErrorCode::usage, "--listen: {}", address.error().message);
  const bool has_spool = !options.gateway.spool.empty();
  if (!has_spool && !options.gateway.slot.empty())
    return fail(ErrorCode::usage, "--slot needs --spool");
  std::optional<bench::Interruptions> interruptions;
  if (has_spool) interruptions.emplace();
  std::unique_ptr<Admin> admin = TRY(Admin::connect(options.cluster, Role::reader));
  if (options.allow_writes && admin->cluster().uses_tls())
    return fail(ErrorCode::usage,
                "with TLS, credentials say who may write: leave out --allow-writes");
  if (has_spool && !options.allow_writes && !admin->cluster().uses_tls())
    return fail(ErrorCode::usage, "--spool is for writes, which without TLS need --allow-writes");
  web::Server server = TRY(web::Server::listen(admin->cluster(), *address));
  web::Site site(std::move(admin), options.gateway);
  if (has_spool && options.gateway.slot.empty())
    TRY(site.writers.use_kept_slot(default_slot(*address)));
  site.allows_writes = options.allow_writes;
  // Unlike fmt::print, a stream does not throw if nobody reads it.
  if (const Result<std::string> url = server.url()) {
    std::cerr << fmt::format("The console is at {}\n", *url);
  } else {
    std::cerr << fmt::format("Listening at {}, but {}\n", address->text(), url.error().message);
  }
  if (has_spool) {
    start_logging();
    // Nothing is destroyed from here on, since a thread may be using it.
    const auto resume = [&site] {
      while (!site.writers.resume(site.admin())) std::this_thread::sleep_for(1s);
    };
    Result<> started = start_detached([&] { tend_spool(site, *interruptions); });
    if (started) started = start_detached(resume);
    if (!started) exit_with(started);
  }
  server.run(std::bind_front(web::route, std::ref(site)));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_cluster_option(app, options->cluster);
  add_dataset_option(app, options->gateway.dataset);
  app.add_option("--listen", options->listen, "Where to listen")
      ->type_name("HOST[:PORT]")
      ->capture_default_str();
  app.add_option("--port", options->port, "The port, if --listen names none")
      ->type_name("PORT")
      ->capture_default_str();
  app.add_flag("--allow-writes", options->allow_writes,
               "Without TLS, let any program that reaches this server write");
  app.add_option("--spool", options->gateway.spool,
                 "Keep written records here through an outage and a restart")
      ->type_name("DIR");
  app.add_option("--slot", options->gateway.slot,
                 "With --spool, this writer's lasting name [the one that DIR has kept]")
      ->type_name("NAME");
  app.add_option("--class", options->gateway.sensor_class,
                 "The class of any sensor that a write adds to --dataset [default]")
      ->type_name("CLASS");
  return [options] { return run(*options); };
}

const Command command(Section::read, "serve",
                      "Serve reads and writes over HTTP, and a console for a browser",
                      "freezeframe serve --listen 127.0.0.1:7380", define);

}  // namespace
}  // namespace freezeframe::serve_command
