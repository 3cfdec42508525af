// The configuration of the `gateway` command. docs/devices.md describes each key.
#pragma once

#include "freezeframe/catalog.h"
#include "runtime/address.h"

namespace freezeframe::devices {

struct DeviceSettings {
  std::optional<Address> address;   // Where commands go. Empty if the device sends unasked.
  bool udp = false;                 // Commands go by UDP, not TCP.
  std::optional<Address> listen;    // Where its datagrams come, if not back to the commands' port.
  std::optional<std::uint16_t> id;  // The stream's IDCODE.
  bool config3 = false;

  std::string name;      // In place of the station's.
  std::string encoding;  // Of names in CFG-2.
  std::vector<Tag> tags;
  ClockKind clock = ClockKind::trusted;
  std::optional<Duration> path_delay;

  // As `parse_device` reads it.
  std::string label() const;
};

struct GatewaySettings {
  std::string dataset;  // Empty if the file does not say.
  std::string slot;
  bool standby = false;
  std::string metrics;
  std::optional<Duration> correction_max;
  std::vector<DeviceSettings> devices;
};

// "[tcp://|udp://]HOST[:PORT][/IDCODE]"
Result<DeviceSettings> parse_device(std::string_view text);

// `path` is for messages.
Result<GatewaySettings> parse_settings(std::string_view text, const std::string& path);

}  // namespace freezeframe::devices
