#include <nlohmann/json.hpp>

#include "bench/run/schedule.h"
#include "devices/publish/publisher.h"
#include "reading.h"
#include "runtime/log.h"
#include "text/json_line.h"

namespace freezeframe {
namespace {

constexpr std::uint16_t customary_port = 4712;

// A frame gives its time to the microsecond, and that time must name it.
constexpr Duration rounding = std::chrono::nanoseconds(500);

struct Publish {
  std::shared_ptr<Reading> reading;
  std::string address;
  devices::Publication publication;
  const CLI::Option* from = nullptr;
  const CLI::Option* to = nullptr;

  Result<> run() {
    const Result<Address> place = parse_address(address, customary_port);
    if (!place) return fail(ErrorCode::usage, "--c37118: {}", place.error().message);
    TRY(devices::data_rate_of(publication.rate));
    const bench::Interruptions interruptions;
    const std::vector<Instant> instants = TRY(reading->open());
    if (!from->empty()) publication.from = instants.front() + rounding;
    if (!to->empty()) publication.to = instants.back() + rounding;
    if (publication.from && publication.to && publication.to <= publication.from)
      return fail(ErrorCode::usage, "--to must be after --from");
    publication.options = reading->options();
    start_logging();
    bool announced = false;
    return publish(reading->reader(), *place, publication, [&] {
      if (!std::exchange(announced, true)) announce(*place);
      return interruptions.sleep(0s).has_value();
    });
  }

  void announce(const Address& place) const {
    if (reading->notation() == Notation::json) {
      fmt::print("{}",
                 json_line(nlohmann::ordered_json{
                     {"state", "ready"}, {"address", place.text()}, {"id", publication.stream}}));
    } else {
      fmt::print("ready: stream {} at tcp://{}; Ctrl-C stops\n", publication.stream, place.text());
    }
    std::fflush(stdout);
  }
};

Action define(CLI::App& app) {
  const auto publish =
      std::make_shared<Publish>(Publish{Reading::define(app, Reading::Scope::final_records)});
  // The frames have a format of their own, and a stall is waited out.
  app.remove_option(app.get_option("--format"));
  app.remove_option(app.get_option("--wait"));
  app.get_option("--json")->description("Print the report as JSON");
  devices::Publication& publication = publish->publication;
  app.add_option("--c37118", publish->address, "Where to serve, over TCP")
      ->type_name("HOST:PORT")
      ->required();
  app.add_option("--rate", publication.rate, "Frames a second")->type_name("R")->required();
  publish->from =
      publish->reading->add_instant(app, "--from", "Replay to each client from after this instant");
  publish->to =
      publish->reading->add_instant(app, "--to", "Close each connection after this instant");
  app.add_flag("--resume", publication.resume,
               "When a host connects again, go on after the last frame that it received");
  app.add_option("--id", publication.stream, "The stream's IDCODE")->capture_default_str();
  return [publish] { return publish->run(); };
}

const Command command(Section::read, "publish", "Serve pictures as a C37.118 concentrator",
                      "freezeframe publish --c37118 0.0.0.0:4712 --rate 60 --sensors 'north/*'",
                      define);

}  // namespace
}  // namespace freezeframe
