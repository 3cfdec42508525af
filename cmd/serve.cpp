#include <iostream>

#include "command.h"
#include "web/routes.h"
#include "web/server.h"

namespace freezeframe::serve_command {
namespace {

constexpr std::uint16_t default_port = 7380;

struct Options {
  std::string cluster;
  std::string dataset;
  std::string listen = "127.0.0.1";
  std::uint16_t port = default_port;
  bool allow_writes = false;
};

Result<> run(const Options& options) {
  const Result<Address> address = parse_address(options.listen, options.port);
  if (!address) return fail(ErrorCode::usage, "--listen: {}", address.error().message);
  std::unique_ptr<Admin> admin = TRY(Admin::connect(options.cluster, Role::reader));
  if (options.allow_writes && admin->cluster().uses_tls())
    return fail(ErrorCode::usage,
                "with TLS, credentials say who may write: leave out --allow-writes");
  web::Server server = TRY(web::Server::listen(admin->cluster(), *address));
  web::Site site(std::move(admin), options.dataset);
  site.allows_writes = options.allow_writes;
  // Unlike fmt::print, a stream does not throw if nobody reads it.
  if (const Result<std::string> url = server.url()) {
    std::cerr << fmt::format("The console is at {}\n", *url);
  } else {
    std::cerr << fmt::format("Listening at {}, but {}\n", address->text(), url.error().message);
  }
  server.run(std::bind_front(web::route, std::ref(site)));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_cluster_option(app, options->cluster);
  add_dataset_option(app, options->dataset);
  app.add_option("--listen", options->listen, "Where to listen")
      ->type_name("HOST[:PORT]")
      ->capture_default_str();
  app.add_option("--port", options->port, "The port, if --listen names none")
      ->type_name("PORT")
      ->capture_default_str();
  app.add_flag("--allow-writes", options->allow_writes,
               "Without TLS, let any program that reaches this server write");
  return [options] { return run(*options); };
}

const Command command(Section::read, "serve",
                      "Serve reads and writes over HTTP, and a console for a browser",
                      "freezeframe serve --listen 127.0.0.1:7380", define);

}  // namespace
}  // namespace freezeframe::serve_command
