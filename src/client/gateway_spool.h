// The folder of a gateway's spool.
#pragma once

#include <filesystem>

#include "base/host.h"
#include "client/folder_lock.h"
#include "freezeframe/gateway.h"
#include "gateway/spool/marker.h"

namespace freezeframe::gateway {

// How the paths of this cluster, dataset and slot begin.
std::string spool_stem(const GatewayOptions& options, std::string_view cluster);

// The folder of a run that has ended, which no other gateway can take while this exists.
struct EndedSpool {
  std::filesystem::path folder;
  FolderLock lock;
  std::vector<std::string> files;  // Of records, oldest first.
  std::optional<Marker> killed;
  Instant lost_from = end_of_time;

  // Its markers keep that span until this is called.
  void remove_markers() const;
};

// One of a slot's folders. There are several if its runs have overlapped, or it is a pair's.
class SpoolFolder : public Disk {
 public:
  struct Others {
    std::vector<EndedSpool> ended;              // That have left anything.
    std::vector<std::filesystem::path> in_use;  // The files of records of the rest, oldest first.
  };

  virtual Others look_at_others() = 0;

  // Moves a file of records here, and gives its new name.
  virtual Result<std::string> bring(const std::filesystem::path& file, std::uint64_t serial) = 0;

  // The same for one that another run is using, which keeps it too.
  virtual Result<std::string> borrow(const std::filesystem::path& file, std::uint64_t serial) = 0;

  // Leaves the folder to the slot's other runs. Every use fails from then on.
  virtual void let_go() = 0;
};

// A folder within `options.spool` that is of this cluster, dataset and slot, and that no other
// gateway is using. If there can be none, every use of the disk fails with the reason, so that the
// gateway goes on and reports a failing spool. It has all that the slot's ended runs have left.
std::unique_ptr<SpoolFolder> open_spool(const GatewayOptions& options, std::string_view cluster);

// Moves what ended runs under `former`'s spool and slot have left into the folder that `open_spool`
// will choose. The dataset is that of `options`. A crash meanwhile loses nothing.
Result<> take_over_spool(const GatewayOptions& former, const GatewayOptions& options,
                         std::string_view cluster);

void log_spool_failure(const Error& error);

// The folders within `spool` that hold records, and that no gateway is using.
std::vector<std::filesystem::path> unused_spools(const std::filesystem::path& spool);
std::string describe_unused_spool(const std::filesystem::path& folder);

// A sentence for each of those, but for the folders that a writer with these options takes on.
std::vector<std::string> describe_other_spools(const GatewayOptions& options,
                                               std::string_view cluster);

Result<std::vector<std::filesystem::path>> paths_in(const std::filesystem::path& folder);

}  // namespace freezeframe::gateway
