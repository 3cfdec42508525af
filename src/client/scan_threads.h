// Decodes a scan's windows side by side, and hands them on in order.
#pragma once

#include "client/dataset_reads.h"

namespace freezeframe::reads {

// What is done with one window at a time. It holds the memory for that.
class WindowWork {
 public:
  virtual ~WindowWork() = default;

  // On any thread.
  virtual Result<> prepare(const ScanWindow& window) = 0;

  // Then on the caller's, once the windows before it have been delivered.
  virtual Result<> deliver() = 0;
};

// It gives `each` the window's pages.
std::unique_ptr<WindowWork> work_for_pages(const std::function<Result<>(const RecordPage&)>& each);

// Blocks until the scan has ended. It makes more works only while its caller has to wait for them,
// up to one more than it has cores. `at` is the scan's last instant.
Result<> work_through(const DatasetReads& reads, Scan& scan, Instant at,
                      const std::function<std::unique_ptr<WindowWork>()>& make);

}  // namespace freezeframe::reads
