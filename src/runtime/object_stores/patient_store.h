// For a command that may read a store for days, such as `backup --check`.
#pragma once

#include "base/object_store.h"
#include "runtime/object_stores/timing.h"

namespace freezeframe::runtime {

// Once the store has answered, a read or a listing that fails as `unavailable` is tried again for
// so long. A write is not, since it may have taken effect.
std::shared_ptr<ObjectStore> patient(std::shared_ptr<ObjectStore> store,
                                     Duration patience = store_timing::outage_waited_max);

}  // namespace freezeframe::runtime
