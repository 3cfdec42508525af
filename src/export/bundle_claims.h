// What a bundle says of gaps and of sensors with no record. The store may know more by now, so
// these are checked against it one by one, and all else byte for byte.
#pragma once

#include <filesystem>

#include "export/bundle_format.h"

namespace freezeframe::bundle {

// Whether the store may have forgotten that the sensor's gateway fell silent at that instant.
using MayHaveForgotten = std::function<Result<bool>(const Sensor& sensor, Instant from)>;

// Makes the store's excerpt what it was when the bundle was written. Fails with `mismatch` if it
// cannot have been that. Gives the number of gaps that the store can neither confirm nor deny.
Result<std::uint64_t> rewind(Excerpt& excerpt, const Head& head,
                             const std::filesystem::path& folder,
                             const MayHaveForgotten& may_have_forgotten);

}  // namespace freezeframe::bundle
