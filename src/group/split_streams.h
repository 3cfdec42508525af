// W4: where a term cuts a stream whose writer has sent the replicas different batches.
#pragma once

#include "group/next_config.h"

namespace freezeframe::protocol {

enum class Splits : std::uint8_t {
  settled,
  in_doubt,  // Either of two versions may have been delivered. The config takes the longer.
};

// `config` is `base` with each open stream cut at the most that a reporter holds. This gives each
// cut its sum, and moves it back if the reporters differ. Batches that must then be dropped are
// named in the config, and are taken out of the reports.
Splits settle_splits(Config& config, const Config& base, Reports& reports);

}  // namespace freezeframe::protocol
