#include "devices/settings.h"

#include <charconv>
#include <set>

#include "formats/characters.h"
#include "runtime/toml_fields.h"
#include "text/time_text.h"

namespace freezeframe::devices {
namespace {

using toml_fields::check_keys;
using toml_fields::fail_at;
using toml_fields::field;

constexpr std::uint16_t customary_tcp_port = 4712;
constexpr std::uint16_t customary_udp_port = 4713;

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

Result<DeviceSettings> parse_entry(const toml::node& entry) {
  if (const auto text = entry.value_exact<std::string>()) {
    Result<DeviceSettings> device = parse_device(*text);
    return device ? device : fail_at(entry.source(), device.error().message);
  }
  if (!entry.is_table())
    return fail_at(entry.source(), "a device is an address in quotes, or a table");
  const toml::table& table = *entry.as_table();
  TRY(check_keys(table, {"address", "listen", "id", "cfg", "name", "encoding", "tags", "clock",
                         "path_delay"}));
  DeviceSettings device =
      TRY(parsed<DeviceSettings>(table, "address", parse_device)).value_or(DeviceSettings());
  device.listen = TRY(parsed<Address>(
      table, "listen", [](auto text) { return parse_address(text, customary_udp_port); }));
  if (!device.address && !device.listen)
    return fail_at(table.source(), R"(a device needs "address" or "listen")");
  if (table.contains("id")) {
    const auto id = TRY(field<std::int64_t>(table, "id"));
    if (!std::in_range<std::uint16_t>(id))
      return fail_at(table.get("id")->source(), "an IDCODE is from 0 to 65535");
    device.id = id;
  }
  const auto frame = TRY(field<std::int64_t>(table, "cfg", 2));
  if (frame != 2 && frame != 3) return fail_at(table.get("cfg")->source(), R"("cfg" is 2 or 3)");
  device.config3 = frame == 3;
  device.name = TRY(field<std::string>(table, "name", ""));
  device.encoding = TRY(parsed<std::string>(table, "encoding", parse_encoding)).value_or("");
  device.tags = TRY(parse_tags(table));
  device.clock = TRY(parsed<ClockKind>(table, "clock", parse_clock)).value_or(ClockKind::trusted);
  device.path_delay = TRY(parsed<Duration>(table, "path_delay", parse_span));
  return device;
}

}  // namespace

std::string DeviceSettings::label() const {
  const std::string place = address ? address->text() : listen.value_or(Address()).text();
  return fmt::format("{}://{}{}", udp || !address ? "udp" : "tcp", place,
                     id ? fmt::format("/{}", *id) : "");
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

Result<GatewaySettings> parse_settings(std::string_view text, const std::string& path) {
  const toml::table top = TRY(toml_fields::parse_table(text, path));
  TRY(check_keys(top, {"devices", "dataset", "slot", "standby", "metrics", "correction_max"}));
  GatewaySettings settings;
  settings.dataset = TRY(field<std::string>(top, "dataset", ""));
  settings.standby = TRY(field<bool>(top, "standby", false));
  settings.metrics = TRY(field<std::string>(top, "metrics", ""));
  settings.correction_max = TRY(parsed<Duration>(top, "correction_max", parse_span));

  const toml::array* list = top["devices"].as_array();
  if (list == nullptr || list->empty()) {
    return fail_at(top.source(), R"(there must be a list such as devices = ["10.0.0.5:4712"])");
  }
  std::set<std::string> labels;
  for (const toml::node& entry : *list) {
    const std::string label = settings.devices.emplace_back(TRY(parse_entry(entry))).label();
    if (!labels.insert(label).second) return fail_at(entry.source(), label + " is listed twice");
  }
  // A restart must find its former self, and two gateways must not meet by chance. A file's name
  // would let them, so the default follows from the devices.
  const std::string& first = *labels.begin();
  settings.slot =
      TRY(field<std::string>(top, "slot", "devices-at-" + first.substr(first.find("//") + 2)));
  if (settings.slot.empty()) return fail_at(top.get("slot")->source(), "a slot needs a name");
  return settings;
}

}  // namespace freezeframe::devices
