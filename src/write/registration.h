// Registers the new sensors among the lines of `write`.
#pragma once

#include <unordered_map>

#include "freezeframe/gateway.h"
#include "write/json_record.h"

namespace freezeframe {

struct InputLine {
  std::uint64_t ticket = 0;
  JsonRecord record;
};

struct Registration {
  std::unordered_map<std::string, SensorId> taken_on;
  std::unordered_map<std::uint64_t, std::string> refused;  // By ticket, with the reason.
};

// Each line's sensor is taken on, or else the line is refused. A sensor that is really new is
// registered from its first good record. It waits for the directory.
Result<Registration> register_sensors(Gateway& gateway, const std::string& dataset,
                                      const std::vector<InputLine>& lines);

}  // namespace freezeframe
