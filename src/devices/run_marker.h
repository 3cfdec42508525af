// States up to when all that the gateway has heard is safe, as the spool's marker does for what has
// been offered. It is there before the first frame is read, and also covers the frames that wait
// for a configuration, a sensor or the cluster. docs/stored-formats.md has the format.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "devices/run_file.h"
#include "gateway/spool/marker.h"

namespace freezeframe::devices {

class RunMarker {
 public:
  // Reads what killed runs left in `folders`. Its own goes in the last of them.
  RunMarker(const std::vector<std::filesystem::path>& folders, Instant began);

  // Those runs may have lost what they heard from this on.
  std::optional<Instant> lost_from() const { return lost_from_; }

  // Their span is now in the spool's marker, or has been told.
  void remove_inherited();

  Result<> state(gateway::Statement statement);

  // For a clean end.
  void remove();

 private:
  void take_up(const std::filesystem::path& path);

  std::filesystem::path folder_;
  Instant began_;
  std::optional<Instant> lost_from_;
  std::vector<RunFile> inherited_;
  RunFile own_;
  bool synced_ = false;
};

}  // namespace freezeframe::devices
