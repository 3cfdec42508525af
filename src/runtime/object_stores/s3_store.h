// Objects under a prefix of an S3 bucket.
#pragma once

#include "base/object_store.h"
#include "runtime/object_stores/s3_settings.h"

namespace freezeframe::runtime {

std::shared_ptr<ObjectStore> open_s3_store(const StoreUrl& url, Environment environment);

}  // namespace freezeframe::runtime
