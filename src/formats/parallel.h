// Reads or writes the parts of files side by side.
#pragma once

#include <functional>

namespace freezeframe::formats {

// Calls `job` with each number below `count`, on up to 8 threads. Blocks until all are done.
void for_each_in_parallel(std::size_t count, const std::function<void(std::size_t)>& job);

}  // namespace freezeframe::formats
