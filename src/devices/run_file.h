// A file that belongs to one run of a gateway, which keeps it locked. Its name begins with the time
// at which it was made.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "freezeframe/time.h"
#include "runtime/descriptor.h"

namespace freezeframe::devices {

struct RunFile {
  // Oldest first.
  static std::vector<std::filesystem::path> all_in(
      const std::vector<std::filesystem::path>& folders, std::string_view extension);
  static Result<RunFile> create(const std::filesystem::path& folder, std::string_view extension);

  // Nothing if its gateway still runs.
  static std::optional<RunFile> take_up(const std::filesystem::path& path);

  Instant made_at() const;
  void remove();

  std::filesystem::path path;
  Descriptor descriptor;
};

}  // namespace freezeframe::devices
