// The folder of a gateway's spool.
#pragma once

#include <filesystem>

#include "base/host.h"
#include "freezeframe/gateway.h"
#include "gateway/spool/marker.h"
#include "runtime/descriptor.h"

namespace freezeframe::gateway {

// How the paths of this cluster, dataset and slot begin.
std::string spool_stem(const GatewayOptions& options, std::string_view cluster);

// The folder of a run that has ended, which no other gateway can take while this exists.
struct EndedSpool {
  std::filesystem::path folder;
  Descriptor lock;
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
    std::vector<EndedSpool> ended;  // That have left anything.
    bool any_has_records = false;   // Of those that are in use.
  };

  virtual Others look_at_others() = 0;

  // Moves a file of records here, and gives its new name.
  virtual Result<std::string> bring(const std::filesystem::path& file, std::uint64_t serial) = 0;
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

}  // namespace freezeframe::gateway
