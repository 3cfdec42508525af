// A call to a mount that hangs never returns, and nothing can interrupt it. So each call is made on
// a thread of its own, which is left behind if it takes too long.
#pragma once

#include "base/object_store.h"

namespace freezeframe::runtime {

// Stores of one `name` fail at once while any of them has just been given up on.
std::shared_ptr<ObjectStore> impatient(std::shared_ptr<ObjectStore> store, const std::string& name);

}  // namespace freezeframe::runtime
