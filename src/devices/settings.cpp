#include "devices/settings.h"

#include <unistd.h>

#include <charconv>
#include <functional>
#include <map>
#include <set>

#include "devices/timing.h"
#include "formats/characters.h"
#include "formats/iec61850/sample_rate.h"
#include "runtime/cluster/toml_fields.h"
#include "runtime/files/whole_file.h"
#include "text/time_text.h"

namespace freezeframe::devices {
namespace {

using toml_fields::check_keys;
using toml_fields::fail_at;
using toml_fields::field;

constexpr std::uint16_t customary_tcp_port = 4712;
constexpr std::uint16_t customary_udp_port = 4713;
constexpr std::string_view sender_mark = " from ";
constexpr std::int64_t spool_bytes_min = 1 << 20;

// The key's text as `parse` reads it, or nothing if there is no such key.
template <class T>
Result<std::optional<T>> parsed(const toml::table& table, std::string_view key, auto parse) {
  if (!table.contains(key)) return std::nullopt;
  const Result<T> value = parse(TRY(field<std::string>(table, key)));
  if (!value) return fail_at(table.get(key)->source(), value.error().message);
  return *value;
}

Result<Duration> parse_span(std::string_view text) {
  const Duration span = TRY(parse_duration(text));
  if (span.count() < 0) return fail(ErrorCode::invalid, "'{}' is below zero", text);
  return span;
}

Result<Duration> parse_lateness(std::string_view text) {
  const Duration span = TRY(parse_duration(text));
  if (span >= 1ms && span <= 24h) return span;
  return fail(ErrorCode::invalid, R"("lateness" is from "1ms" to "24h")");
}

Result<Duration> parse_give_up_after(std::string_view text) {
  Result<Duration> span = text == "never" ? Duration::max() : parse_duration(text);
  if (span && *span >= timing::give_up_after_min) return span;
  return fail(ErrorCode::invalid, R"("give_up_after" is "never", or "{}" or more)",
              format_duration(timing::give_up_after_min));
}

Result<Waits> parse_waits(const toml::table& table) {
  return Waits{TRY(parsed<Duration>(table, "lateness", parse_lateness)),
               TRY(parsed<Duration>(table, "give_up_after", parse_give_up_after))};
}

Result<Address> parse_host(const std::string& text) {
  if (resolve_numeric({text})) return Address{text};
  if (text.find(':') != std::string::npos || !parse_address(text, customary_udp_port))
    return fail(ErrorCode::invalid, "{} is not a host's name or address", formats::quote(text));
  return Address{text};
}

Result<std::optional<std::uint64_t>> parse_spool_bytes(const toml::table& top) {
  static const std::map<std::string_view, double> units{
      {"", 1},  {"kB", 1e3},     {"MB", 1e6},     {"GB", 1e9},     {"TB", 1e12},
      {"B", 1}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}};
  const toml::node* node = top.get("spool_bytes");
  if (node == nullptr) return std::nullopt;
  double bytes = node->value_or(0.0);
  if (const auto text = node->value_exact<std::string_view>()) {
    const char* end = std::from_chars(text->begin(), text->end(), bytes).ptr;
    const auto unit = units.find(formats::trim({end, text->end()}));
    bytes *= unit != units.end() ? unit->second : 0;
  }
  if (bytes >= spool_bytes_min && bytes < 0x1p63) return static_cast<std::uint64_t>(bytes);
  return fail_at(node->source(), R"("spool_bytes" is a size of 1 MiB or more, such as "20GB")");
}

// A service's state folder; or beside the file; or, if that cannot be written, the user's.
std::filesystem::path default_spool(const std::filesystem::path& file) {
  const auto variable = [](const char* name) {
    const char* value = std::getenv(name);
    return std::string(value != nullptr ? value : "");
  };
  if (const std::string state = variable("STATE_DIRECTORY"); !state.empty())
    return std::filesystem::path(state.substr(0, state.find(':'))) / "spool";
  std::error_code error;
  const std::filesystem::path real = std::filesystem::canonical(file, error);
  if (is_regular_file(real, error) && ::access(real.parent_path().c_str(), W_OK) == 0)
    return real.parent_path() / "freezeframe-spool";
  const std::string state = variable("XDG_STATE_HOME");
  return (state.empty() ? variable("HOME") + "/.local/state" : state) + "/freezeframe/spool";
}

std::string host_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

Result<ClockKind> parse_clock(std::string_view text) {
  if (text == "trusted" || text == "tracked")
    return text == "trusted" ? ClockKind::trusted : ClockKind::tracked;
  return fail(ErrorCode::invalid, R"(a clock is "trusted" or "tracked")");
}

Result<std::string> parse_encoding(const std::string& name) {
  TRY(formats::to_utf8("", name));
  return name;
}

Result<std::vector<Tag>> parse_tags(const toml::table& device) {
  std::vector<Tag> tags;
  if (!device.contains("tags")) return tags;
  const toml::table* table = device["tags"].as_table();
  if (table == nullptr)
    return fail_at(device.get("tags")->source(), R"(tags are written { region = "north" })");
  for (const auto& [key, value] : *table) {
    std::string text = TRY(field<std::string>(*table, key.str()));
    tags.push_back({std::string(key.str()), std::move(text)});
  }
  return tags;
}

Result<DeviceSettings> parse_entry(const toml::node& entry, const std::string& interface) {
  if (const auto text = entry.value_exact<std::string>()) {
    Result<DeviceSettings> device = parse_device(*text);
    return device ? device : fail_at(entry.source(), device.error().message);
  }
  if (!entry.is_table())
    return fail_at(entry.source(), "a device is an address in quotes, or a table");
  const toml::table& table = *entry.as_table();
  TRY(check_keys(table, {"address", "listen", "from", "interface", "id", "cfg", "name", "encoding",
                         "tags", "clock", "path_delay", "formerly", "class", "protocol",
                         "cfg_every", "lateness", "give_up_after"}));
  DeviceSettings device =
      TRY(parsed<DeviceSettings>(table, "address", parse_device)).value_or(DeviceSettings());
  device.listen = TRY(parsed<Address>(
      table, "listen", [](auto text) { return parse_address(text, customary_udp_port); }));
  if (!device.address && !device.listen)
    return fail_at(table.source(), R"(a device needs "address" or "listen")");
  device.from = TRY(parsed<Address>(table, "from", parse_host));
  device.interface = TRY(field<std::string>(table, "interface", interface));
  if (!device.listen && (device.from || table.contains("interface")))
    return fail_at(table.source(), R"("from" and "interface" need "listen")");
  if (table.contains("id")) {
    const auto id = TRY(field<std::int64_t>(table, "id"));
    if (!std::in_range<std::uint16_t>(id))
      return fail_at(table.get("id")->source(), "an IDCODE is from 0 to 65535");
    if (device.id.value_or(id) != id)
      return fail_at(table.get("id")->source(), "the address gives another IDCODE");
    device.id = id;
  }
  const auto frame = TRY(field<std::int64_t>(table, "cfg", 2));
  if (frame != 2 && frame != 3) return fail_at(table.get("cfg")->source(), R"("cfg" is 2 or 3)");
  if (table.contains("cfg")) device.asks_for = frame == 3 ? Asking::config3 : Asking::config2;
  if (const auto every = TRY(parsed<Duration>(table, "cfg_every", parse_span))) {
    const toml::source_region& place = table.get("cfg_every")->source();
    if (!device.address) return fail_at(place, R"(only a device with an "address" can be asked)");
    if (*every != 0s && (*every < 1s || *every > 24h))
      return fail_at(place, R"("cfg_every" is from "1s" to "24h", or "0s" for never)");
    device.asks_every = *every;
  }
  device.name = TRY(field<std::string>(table, "name", ""));
  device.encoding = TRY(parsed<std::string>(table, "encoding", parse_encoding)).value_or("");
  device.tags = TRY(parse_tags(table));
  device.sensor_class = TRY(field<std::string>(table, "class", ""));
  device.clock = TRY(parsed<ClockKind>(table, "clock", parse_clock)).value_or(ClockKind::trusted);
  device.path_delay = TRY(parsed<Duration>(table, "path_delay", parse_span));
  device.waits = TRY(parse_waits(table));
  device.formerly = TRY(field<std::string>(table, "formerly", ""));
  if (const Result<DeviceSettings> former = parse_device(device.formerly))
    device.formerly = former->label();
  return device;
}

bool is_tap(const toml::node& entry) {
  const auto protocol = toml::node_view(entry)["protocol"];
  return protocol && protocol != "c37118";
}

// Reads each file once, however many entries name it.
class SclFiles {
 public:
  explicit SclFiles(std::filesystem::path folder) : folder_(std::move(folder)) {}

  Result<iec61850::SclPtr> operator()(const std::string& name) {
    const std::string path = folder_ / name;
    iec61850::SclPtr& scl = read_[path];
    if (!scl)
      scl = TRY(iec61850::parse_scl(TRY(read_whole_file(path, iec61850::scl_size_max)), path));
    return scl;
  }

 private:
  std::filesystem::path folder_;
  std::map<std::string, iec61850::SclPtr> read_;
};

Result<iec61850::PortOptions> parse_port_options(const toml::table& table, SclFiles& files) {
  iec61850::PortOptions options;
  options.scl = TRY(parsed<iec61850::SclPtr>(table, "scl", std::ref(files))).value_or(nullptr);
  if (const toml::node* streams = table.get("streams")) {
    if (!streams->is_array() || !streams->is_homogeneous(toml::node_type::string))
      return fail_at(streams->source(), R"("streams" is a list such as ["MU01", "Bay2*"])");
    for (const toml::node& glob : *streams->as_array())
      options.streams.emplace_back(glob.value_or(""));
  }
  const auto number = [&](std::string_view key, double greatest) -> Result<double> {
    const double value = table[key].value_or(0.0);
    if (!table.contains(key) || (value >= 1 && value <= greatest)) return value;
    return fail_at(table.get(key)->source(),
                   fmt::format(R"("{}" is a number from 1 to {})", key, greatest));
  };
  options.rate = static_cast<std::uint32_t>(TRY(number("rate", iec61850::sample_rate_max)));
  options.nominal_hertz = TRY(number("nominal_hz", 1000));
  return options;
}

Result<TapSettings> parse_tap(const toml::table& table, const std::string& interface,
                              SclFiles& files) {
  using enum iec61850::Protocol;
  const auto protocol = TRY(field<std::string>(table, "protocol"));
  if (protocol != name_of(sv) && protocol != name_of(goose))
    return fail_at(table.get("protocol")->source(), R"(a protocol is "c37118", "sv" or "goose")");
  TRY(check_keys(table, {"protocol", "interface", "scl", "streams", "rate", "nominal_hz", "name",
                         "tags", "path_delay", "class", "lateness", "give_up_after"}));
  TapSettings tap{protocol == name_of(sv) ? sv : goose};
  tap.interface = TRY(field<std::string>(table, "interface", interface));
  if (tap.interface.empty())
    return fail_at(table.source(), R"(it needs an "interface", such as "eth1")");
  tap.options = TRY(parse_port_options(table, files));
  tap.name = TRY(field<std::string>(table, "name", ""));
  tap.tags = TRY(parse_tags(table));
  tap.sensor_class = TRY(field<std::string>(table, "class", ""));
  tap.path_delay = TRY(parsed<Duration>(table, "path_delay", parse_span));
  tap.waits = TRY(parse_waits(table));
  if (tap.protocol == goose && tap.waits.give_up_after) {
    return fail_at(table.get("give_up_after")->source(),
                   R"(a relay may report at any moment, so it is never away: set its "lateness")");
  }
  return tap;
}

bool hear_each_other(const DeviceSettings& one, const DeviceSettings& other) {
  const auto sender = [](const DeviceSettings& device) {
    return device.from.value_or(device.address.value_or(Address())).host;
  };
  return one.listen && one.listen == other.listen && one.interface == other.interface &&
         sender(one) == sender(other) && (!one.id || !other.id || one.id == other.id);
}

Result<> add_entry(GatewaySettings& settings, const toml::node& entry, const std::string& interface,
                   std::set<std::string>& labels, SclFiles& files) {
  const auto add = [&](auto& list, auto device) -> Result<> {
    if (!labels.insert(device.label()).second)
      return fail_at(entry.source(), device.label() + " is listed twice");
    list.push_back(std::move(device));
    return {};
  };
  if (is_tap(entry)) return add(settings.taps, TRY(parse_tap(*entry.as_table(), interface, files)));
  const DeviceSettings device = TRY(parse_entry(entry, interface));
  if (labels.contains(device.label()) ||
      std::ranges::none_of(settings.devices, std::bind_front(hear_each_other, device)))
    return add(settings.devices, device);
  return fail_at(entry.source(),
                 "another device of this host sends to the same `listen`, and their frames "
                 "cannot be told apart: give each a port of its own");
}

}  // namespace

std::string TapSettings::label() const {
  return fmt::format("{}://{}", name_of(protocol), interface);
}

std::string DeviceSettings::label() const {
  const std::string place = address ? address->text() : listen.value_or(Address()).text();
  return fmt::format("{}://{}{}{}{}", udp || !address ? "udp" : "tcp", place,
                     id ? fmt::format("/{}", *id) : "",
                     !address && !interface.empty() ? " on " + interface : "",
                     !address && from ? std::string(sender_mark) + from->host : "");
}

std::string DeviceSettings::label_from(std::string_view sender) const {
  return sender.empty() ? label() : fmt::format("{}{}{}", label(), sender_mark, sender);
}

std::pair<std::string_view, std::string_view> split_label(std::string_view label) {
  const std::size_t mark = label.find(sender_mark);
  if (mark == std::string_view::npos) return {label, {}};
  return {label.substr(0, mark), label.substr(mark + sender_mark.size())};
}

Result<DeviceSettings> parse_device(std::string_view text) {
  DeviceSettings device{.udp = text.starts_with("udp://")};
  std::string_view rest = text.substr(device.udp || text.starts_with("tcp://") ? 6 : 0);
  if (const std::size_t slash = rest.find('/'); slash != std::string_view::npos) {
    std::uint16_t id = 0;
    const auto [end, error] = std::from_chars(rest.begin() + slash + 1, rest.end(), id);
    if (error != std::errc() || end != rest.end()) {
      return fail(ErrorCode::invalid, "{} is not [tcp://|udp://]HOST[:PORT][/IDCODE]",
                  formats::quote(text));
    }
    device.id = id;
    rest = rest.substr(0, slash);
  }
  device.address = TRY(parse_address(rest, device.udp ? customary_udp_port : customary_tcp_port));
  return device;
}

Result<GatewaySettings> parse_settings(std::string_view text, const std::string& path,
                                       bool standby) {
  const toml::table top = TRY(toml_fields::parse_table(text, path));
  TRY(check_keys(top, {"devices", "dataset", "slot", "standby", "metrics", "correction_max",
                       "interface", "spool", "spool_bytes", "fixed_rates", "give_up_after"}));
  GatewaySettings settings;
  settings.dataset = TRY(field<std::string>(top, "dataset", ""));
  settings.standby = TRY(field<bool>(top, "standby", false)) || standby;
  settings.fixed_rates = TRY(field<bool>(top, "fixed_rates", false));
  settings.metrics = TRY(field<std::string>(top, "metrics", ""));
  settings.correction_max = TRY(parsed<Duration>(top, "correction_max", parse_span));
  settings.spool_bytes = TRY(parse_spool_bytes(top));
  const auto spool = TRY(field<std::string>(top, "spool", ""));
  settings.file = path;
  settings.state_folder = default_spool(path);
  settings.spool =
      spool.empty() ? settings.state_folder : std::filesystem::path(path).parent_path() / spool;
  const auto interface = TRY(field<std::string>(top, "interface", ""));

  const toml::array* list = top["devices"].as_array();
  if (list == nullptr || list->empty()) {
    return fail_at(top.source(), R"(there must be a list such as devices = ["10.0.0.5:4712"])");
  }
  std::set<std::string> labels;
  SclFiles files(settings.file.parent_path());
  for (std::size_t place = 0; place < list->size(); ++place) {
    if (const Result<> added = add_entry(settings, (*list)[place], interface, labels, files);
        !added)
      settings.bad_devices.push_back({fmt::format("entry {}", place + 1), added.error().message});
  }
  if (const std::optional<Duration> usual = TRY(parse_waits(top)).give_up_after) {
    const auto fill = [&](Waits& waits) {
      waits.give_up_after = waits.give_up_after.value_or(*usual);
    };
    for (DeviceSettings& device : settings.devices) fill(device.waits);
    for (TapSettings& tap : settings.taps) fill(tap.waits);
  }
  if (labels.empty()) return fail(ErrorCode::invalid, "{}", settings.bad_devices.front().why);
  // A restart must find its former self, and two gateways must not meet by chance. A file's name
  // would let them, so the default follows from the devices. Two substations may well have the
  // same private addresses, so it has the machine's name too. A pair's two share no such name.
  if (!settings.devices.empty()) std::erase_if(labels, is_of_bus);
  const std::string first = labels.begin()->substr(0, labels.begin()->find(' '));
  const std::string stem = "devices-at-" + first.substr(first.find("//") + 2) +
                           (is_of_bus(first) ? "-" + first.substr(0, first.find(':')) : "");
  if (settings.standby && !top.contains("slot")) {
    return fail(ErrorCode::invalid,
                "{}: a pair needs a `slot`, since another substation may have the same addresses: "
                "give both gateways one name that no other has, such as their substation's. A pair "
                "that has run without one goes on as it was with slot = \"{}\"",
                path, stem);
  }
  settings.slot = TRY(field<std::string>(top, "slot", stem + "@" + host_name()));
  if (settings.slot.empty()) return fail_at(top.get("slot")->source(), "a slot needs a name");
  settings.names_slot = top.contains("slot");
  settings.gateway = settings.slot;
  return settings;
}

}  // namespace freezeframe::devices
