// Registers the new sensors among the lines of `write`.
#pragma once

#include <unordered_map>

#include "base/host.h"
#include "freezeframe/gateway.h"
#include "write/json_record.h"
#include "write/line_protocol.h"

namespace freezeframe {

// One field of a line of line protocol.
struct FieldValue {
  std::shared_ptr<const Series> series;
  Field field;
  Bytes bytes;
};

// One record. If it has a `field`, that stands for the record's values and tags.
struct InputLine {
  std::uint64_t ticket = 0;
  JsonRecord record;
  std::optional<FieldValue> field;
  std::optional<Uptime> held_since;  // For its sensor to be registered.

  // The sensor that it would register.
  Result<SensorSpec> spec() const;

  // Appends its values as a sensor with these channels has them.
  Result<> pack(const std::vector<Channel>& channels, Bytes& out) const;
};

struct Registration {
  std::unordered_map<std::string, SensorId> taken_on;
  std::unordered_map<std::uint64_t, std::string> refused;  // By ticket, with the reason.
};

// Each line's sensor is taken on, or else the line is refused. A sensor that is really new is
// registered from its first good record, in `sensor_class` unless that is empty. It waits for the
// directory.
Result<Registration> register_sensors(Gateway& gateway, const std::string& dataset,
                                      const std::string& sensor_class,
                                      const std::vector<InputLine>& lines);

}  // namespace freezeframe
