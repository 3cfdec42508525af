#include <charconv>
#include <nlohmann/json.hpp>

#include "base/glob.h"
#include "bench/run/schedule.h"
#include "devices/publish/publisher.h"
#include "reading.h"
#include "runtime/monitoring/log.h"
#include "runtime/network/listening.h"
#include "text/json_line.h"

namespace freezeframe::publish_command {
namespace {

constexpr std::uint16_t customary_port = 4712;

// A frame gives its time to the microsecond, and that time must name it.
constexpr Duration rounding = std::chrono::nanoseconds(500);

// A name may hold "=" too.
Result<std::pair<std::string, std::string>> split_setting(std::string_view flag,
                                                          const std::string& text) {
  const std::size_t equals = text.rfind('=');
  if (equals == std::string::npos || equals == 0 || equals + 1 == text.size())
    return fail(ErrorCode::usage, "{}: '{}' is not NAME=VALUE", flag, text);
  return std::pair(text.substr(0, equals), text.substr(equals + 1));
}

struct Publish {
  std::shared_ptr<Reading> reading;
  std::string address;
  devices::Publication publication;
  const CLI::Option* from = nullptr;
  const CLI::Option* to = nullptr;
  bool insecure = false;
  std::vector<std::string> units;
  std::vector<std::string> idcodes;

  Result<> take_units(const Dataset& dataset) {
    for (const std::string& text : units) {
      const auto& [glob, unit] = publication.units.emplace_back(TRY(split_setting("--unit", text)));
      const auto lacks_one = [&glob = glob](const Channel& channel) {
        return channel.unit.empty() && (glob == channel.name || glob_matches(glob, channel.name));
      };
      if (std::ranges::none_of(dataset.sensors, [&](const Sensor& sensor) {
            return std::ranges::any_of(sensor.schema->channels, lacks_one);
          })) {
        return fail(ErrorCode::usage, "--unit: no channel that lacks a unit matches '{}'", glob);
      }
    }
    return {};
  }

  Result<> take_idcodes(const Dataset& dataset) {
    for (const std::string& text : idcodes) {
      const auto [name, number] = TRY(split_setting("--idcode", text));
      const Sensor* sensor = dataset.find(name);
      if (sensor == nullptr)
        return fail(ErrorCode::usage, "--idcode: no sensor is named '{}'", name);
      unsigned idcode = 0;
      const char* end = number.data() + number.size();
      if (std::from_chars(number.data(), end, idcode).ptr != end || idcode < 1 ||
          idcode > devices::idcode_max) {
        return fail(ErrorCode::usage, "--idcode: '{}' is not a number from 1 to {}", number,
                    devices::idcode_max);
      }
      publication.idcodes[sensor->id] = idcode;
    }
    return {};
  }

  Result<> run() {
    const Result<Address> place = parse_address(address, customary_port);
    if (!place) return fail(ErrorCode::usage, "--c37118: {}", place.error().message);
    TRY(devices::data_rate_of(publication.rate));
    const SocketAddress local =
        TRY(guarded_address(TRY(read_cluster_file(reading->cluster_file())), *place,
                            insecure ? Access::declared : Access::anyone));
    const bench::Interruptions interruptions;
    const std::vector<Instant> instants = TRY(reading->open());
    if (!from->empty()) publication.from = instants.front() + rounding;
    if (!to->empty()) publication.to = instants.back() + rounding;
    if (publication.from && publication.to && publication.to <= publication.from)
      return fail(ErrorCode::usage, "--to must be after --from");
    publication.options = reading->options();
    TRY(take_units(*reading->reader().dataset()));
    TRY(take_idcodes(*reading->reader().dataset()));
    start_logging();
    bool announced = false;
    return publish(reading->reader(), local, publication, [&] {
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
  publish->reading->hold_every_sensor();
  // The frames have a format of their own, and a stall is waited out.
  app.remove_option(app.get_option("--format"));
  app.remove_option(app.get_option("--wait"));
  // A frame is laid out by the catalogue's channels, in their units. These would change the records
  // beneath it.
  app.remove_option(app.get_option("--counts"));
  app.remove_option(app.get_option("--derive"));
  app.remove_option(app.get_option("--alias"));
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
  app.add_option("--idcode", publish->idcodes, "A PMU's IDCODE; may be repeated")
      ->type_name("SENSOR=N")
      ->allow_extra_args(false);
  app.add_option("--nominal-hz", publication.nominal_hertz,
                 "The grid's frequency, for sensors that do not state it")
      ->type_name("HZ")
      ->check(CLI::IsMember({50, 60}));
  app.add_option("--unit", publish->units,
                 "The unit of those matching channels that have none; may be repeated")
      ->type_name("GLOB=UNIT")
      ->allow_extra_args(false);
  app.add_flag("--insecure", publish->insecure,
               "Listen beyond loopback: anyone who can connect may read these sensors");
  return [publish] { return publish->run(); };
}

const Command command(Section::read, "publish", "Serve pictures as a C37.118 concentrator",
                      "freezeframe publish --c37118 127.0.0.1:4712 --rate 60 --sensors 'north/*'",
                      define);

}  // namespace
}  // namespace freezeframe::publish_command
