// `sensors --angle` changes no final answer, so an earlier summary may have the wrong kind of mean.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

// The selected sensors whose angles have been corrected since that instant.
std::vector<std::string> find_later_angles(const Reader& reader, Instant to,
                                           const ReadOptions& options);

}  // namespace freezeframe
