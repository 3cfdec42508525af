#include "probe_bus.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "devices/feed.h"
#include "operator.h"
#include "runtime/files/whole_file.h"
#include "text/json_line.h"
#include "text/table.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

namespace iec61850 = formats::iec61850;
using devices::Bus;
using devices::HeardStream;
using iec61850::Protocol;
using Json = nlohmann::ordered_json;

std::string advised_settings(const Bus& bus, const std::string& scl_file) {
  const auto quoted = [](const std::string& text) {
    return Json(text).dump(-1, ' ', false, Json::error_handler_t::replace);
  };
  std::string text;
  for (const devices::Tap& tap : bus.taps()) {
    if (tap.frames == 0) continue;
    text += fmt::format("[[devices]]\nprotocol = \"{}\"\ninterface = {}\n",
                        name_of(tap.settings.protocol), quoted(tap.settings.interface));
    if (!scl_file.empty())
      text += fmt::format("scl = {}\n", quoted(std::filesystem::absolute(scl_file)));
  }
  return text;
}

Json json_of(const HeardStream& heard) {
  const iec61850::Stream& stream = heard.stream;
  Json channels = Json::array();
  for (const Channel& channel : stream.sensor.channels) {
    channels.push_back({{"name", channel.name},
                        {"type", name_of(channel.field.type)},
                        {"unit", channel.unit},
                        {"scale", channel.scaling.scale},
                        {"offset", channel.scaling.offset}});
  }
  const std::chrono::duration<double, std::milli> delay = heard.last_delay;
  return {{"sensor", stream.name()},
          {"protocol", name_of(stream.identity.protocol)},
          {"sender", iec61850::format_mac(stream.identity.sender)},
          {"appid", stream.identity.app_id},
          {"conf_rev", stream.identity.revision},
          {"simulated", stream.identity.simulated},
          {"rate", stream.sensor.timing.rate},
          {"frames", stream.frames},
          {"missing_frames", heard.count_missing()},
          {"locked", heard.locked},
          {"delay_ms", stream.sensor.timing.rate > 0 ? Json(delay.count()) : Json()},
          {"channels", channels},
          {"trouble", stream.trouble.empty() ? Json() : Json(stream.trouble)}};
}

void print_json(const Bus& bus, const std::string& interface, const std::string& settings) {
  Json streams = Json::array();
  for (const HeardStream* heard : bus.streams()) streams.push_back(json_of(*heard));
  std::uint64_t damaged = 0;
  for (const devices::Tap& tap : bus.taps()) damaged += tap.port.damaged;
  fmt::print("{}", json_line(Json{{"interface", interface},
                                  {"streams", streams},
                                  {"damaged_frames", damaged},
                                  {"settings", settings}}));
}

void print_text(const Bus& bus, const std::string& settings) {
  Table table({"SENSOR", "PROTOCOL", "SENDER", "APPID", "CONFREV", "RATE", "CHANNELS", "HEARD",
               "MISSING", "DELAY", "CLOCK"});
  std::string notes;
  for (const HeardStream* heard : bus.streams()) {
    const iec61850::Stream& stream = heard->stream;
    const iec61850::Identity& identity = stream.identity;
    const double rate = stream.sensor.timing.rate;
    table.add({stream.name(), std::string(name_of(identity.protocol)),
               iec61850::format_mac(identity.sender), fmt::format("0x{:04x}", identity.app_id),
               std::to_string(identity.revision), rate > 0 ? fmt::format("{}/s", rate) : "-",
               std::to_string(stream.sensor.channels.size()), std::to_string(stream.frames),
               std::to_string(heard->count_missing()),
               rate > 0 ? describe_duration(heard->last_delay) : "-",
               heard->locked ? "locked" : "unlocked"});
    if (!stream.trouble.empty()) notes += printable(stream.name() + ": " + stream.trouble) + "\n";
  }
  for (const devices::Tap& tap : bus.taps()) {
    if (tap.port.damaged > 0)
      notes += fmt::format("{} frames were damaged, such as {}\n", tap.port.damaged,
                           tap.port.last_damage);
  }
  fmt::print("{}{}\nSettings for `freezeframe gateway`:\n\n{}", table.take(), notes, settings);
}

}  // namespace

Result<> probe_bus(const std::string& interface, const std::string& scl_file, Duration span,
                   bool json) {
  iec61850::PortOptions options;
  if (!scl_file.empty())
    options.scl =
        TRY(iec61850::parse_scl(TRY(read_whole_file(scl_file, iec61850::scl_size_max)), scl_file));
  TRY(devices::find_interface(interface));
  TRY(devices::open_packet_socket());
  const auto feed = TRY(devices::Feed::open({}, {}));  // It keeps no record.
  feed->listen_to({}, {{Protocol::sv, interface, options}, {Protocol::goose, interface, options}});
  for (const Uptime end = steady_now() + span; steady_now() < end; std::this_thread::sleep_for(1ms))
    feed->listen();

  const Bus& bus = *feed->visit([](auto& state) { return &state.bus; });
  const std::string settings = advised_settings(bus, scl_file);
  if (settings.empty())
    return fail(ErrorCode::unavailable, "no Sampled Values or GOOSE came on {} in {}", interface,
                describe_duration(span));
  json ? print_json(bus, interface, settings) : print_text(bus, settings);
  return {};
}

}  // namespace freezeframe
