// `probe --interface`: lists the Sampled Values and GOOSE that are heard there.
#pragma once

#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe {

// `scl_file` may be empty.
Result<> probe_bus(const std::string& interface, const std::string& scl_file, Duration span,
                   bool json);

}  // namespace freezeframe
