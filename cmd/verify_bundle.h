// `verify --bundle`.
#pragma once

#include <string>

#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe {

struct BundleCheck {
  std::string folder;
  std::string key;           // The file of the key that must have signed it, if any.
  std::string cluster_file;  // Empty if there is none.
  Duration wait{};
  bool json = false;
};

Result<> verify_bundle(const BundleCheck& check);

}  // namespace freezeframe
