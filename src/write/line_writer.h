// Writes records that come as JSON lines, and answers each with a line.
#pragma once

#include <cstdio>

#include "freezeframe/gateway.h"

namespace freezeframe {

// Reads `input` to its end. Fails with `rejected` if any record was, after answering them all.
Result<> write_lines(const std::string& cluster_file, GatewayOptions options, int input,
                     std::FILE* output);

}  // namespace freezeframe
