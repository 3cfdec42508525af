// The configuration of the `gateway` command. docs/devices.md describes each key.
#pragma once

#include <filesystem>

#include "directory/origins.h"
#include "formats/iec61850/stream.h"
#include "freezeframe/catalog.h"
#include "runtime/network/address.h"

namespace freezeframe::devices {

namespace iec61850 = formats::iec61850;

// Only a CFG-3 has the scales of analogs and floats, but the standard lets a device lack it.
enum class Asking { both, config2, config3 };

// What the operator has said of how long the seal waits for a device.
struct Waits {
  std::optional<Duration> lateness;
  std::optional<Duration> give_up_after;  // `Duration::max()` is never.
};

struct DeviceSettings {
  std::optional<Address> address;   // Where commands go. Empty if the device sends unasked.
  bool udp = false;                 // Commands go by UDP, not TCP.
  std::optional<Address> listen;    // Where its datagrams come, if not back to the commands' port.
  std::optional<Address> from;      // The host that those come from, if not that of `address`.
  std::string interface;            // Where a multicast group is joined.
  std::optional<std::uint16_t> id;  // The stream's IDCODE.
  Asking asks_for = Asking::both;
  // Between requests for its configuration while it runs, which show a change that it does not
  // announce. Zero is never.
  Duration asks_every = std::chrono::seconds(10);

  std::string name;      // In place of the station's.
  std::string encoding;  // Of names in CFG-2.
  std::vector<Tag> tags;
  ClockKind clock = ClockKind::trusted;
  std::optional<Duration> path_delay;
  std::string formerly;      // Its label before a move to both another address and another gateway.
  std::string sensor_class;  // As in a SensorSpec.
  Waits waits;

  bool hears_any_host() const { return !address && !from; }

  // As `parse_device` reads it. It tells apart the devices of one gateway.
  std::string label() const;

  // With the host that it was heard from, if that could have been any.
  std::string label_from(std::string_view sender) const;
};

// Undoes `label_from`.
std::pair<std::string_view, std::string_view> split_label(std::string_view label);

// An entry that hears all the Sampled Values, or all the GOOSE, of one network interface.
struct TapSettings {
  iec61850::Protocol protocol = iec61850::Protocol::sv;
  std::string interface;
  iec61850::PortOptions options;
  std::string name;  // A prefix for its sensors.
  std::vector<Tag> tags;
  std::optional<Duration> path_delay;
  std::string sensor_class;
  Waits waits;

  std::string label() const;  // Such as "sv://eth1".
};

// An entry that could not be read. The other devices go on without it.
struct BadDevice {
  std::string place;  // In the file.
  std::string why;
};

struct GatewaySettings {
  std::string dataset;  // Empty if the file does not say.
  std::string slot;
  bool names_slot = false;   // Otherwise that is the default.
  bool standby = false;      // `GatewayOptions::standby` says what it gains, and when.
  bool fixed_rates = false;  // So does `GatewayOptions::fixed_rates`.
  std::string metrics;
  std::optional<Duration> correction_max;
  std::filesystem::path spool;
  std::optional<std::uint64_t> spool_bytes;
  std::vector<DeviceSettings> devices;
  std::vector<TapSettings> taps;
  std::vector<BadDevice> bad_devices;

  std::filesystem::path file;
  std::filesystem::path state_folder;  // The default spool, which no setting moves.

  // What its sensors know it by: the slot.
  std::string gateway;
};

// "[tcp://|udp://]HOST[:PORT][/IDCODE]"
Result<DeviceSettings> parse_device(std::string_view text);

// `path` is for messages, and places the spool. `standby` sets that key, whatever the text says.
Result<GatewaySettings> parse_settings(std::string_view text, const std::string& path,
                                       bool standby = false);

}  // namespace freezeframe::devices
