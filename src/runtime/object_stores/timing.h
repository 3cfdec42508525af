// How long an object store is waited for.
#pragma once

#include "base/host.h"

namespace freezeframe::runtime::store_timing {

// A server that sends and takes nothing for this long is down.
constexpr Duration silence_max = 5s;
// So is one that moves less than 100 kB a second, which is a fiftieth of a busy group's history.
constexpr Duration per_byte_max = 10us;

// A mount shows no progress within a call, so it gets longer; and a second for each megabyte
// written.
constexpr Duration mount_silence_max = 20s;
constexpr Duration mount_per_byte_max = 1us;

// S3 asks that an error of its own be tried again. The pause doubles each time.
constexpr int attempts_max = 4;
constexpr Duration first_pause = 50ms;

// A command that has read from a store waits out its outages for so long, as it cannot resume.
constexpr Duration outage_waited_max = 15s;
constexpr Duration outage_pause = 500ms;

// A store that has fallen silent is tried this often, until nobody has called it for so long.
constexpr Duration probe_pause = 200ms;
constexpr Duration probed_unasked_max = 60s;

// The credentials file is read again this often, so that a key can be changed with no restart.
constexpr Duration settings_life = 5s;

}  // namespace freezeframe::runtime::store_timing
