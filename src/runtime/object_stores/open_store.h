// The real object stores.
#pragma once

#include "base/object_store.h"

namespace freezeframe {

// As an OpenStore.
std::shared_ptr<ObjectStore> open_object_store(const std::string& url);

}  // namespace freezeframe
