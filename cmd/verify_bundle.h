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
  // A bundle travels, and $FREEZEFRAME_CLUSTER may name any cluster, or one that is down. Only
  // --cluster insists on the store's word.
  bool insists = false;
  Duration wait{};
  bool json = false;
};

Result<> verify_bundle(const BundleCheck& check);

}  // namespace freezeframe
