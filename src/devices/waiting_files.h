// Keeps on disk the records that wait on a route, as they do while the cluster cannot register
// their sensor. The next run takes them up. docs/stored-formats.md has the format.
#pragma once

#include <filesystem>
#include <map>

#include "devices/feed.h"
#include "runtime/descriptor.h"

namespace freezeframe::devices {

class WaitingFiles {
 public:
  // Puts on `feed` what runs that have ended left in `folders`. It writes in the last of them.
  WaitingFiles(const std::vector<std::filesystem::path>& folders, Feed& feed);

  // The folders within `spool` that have such a file which no gateway has taken up.
  static std::vector<std::filesystem::path> unused_folders(const std::filesystem::path& spool);

  // Writes and syncs the records of each route whose first has waited this long.
  Result<> store(Duration waited);

  // Whether every record in the files has left its route.
  bool spent();

  void remove();

 private:
  struct File {
    std::filesystem::path path;
    Descriptor descriptor;  // Locked.
  };

  void take_up(const std::filesystem::path& path);
  Result<> write();

  std::filesystem::path folder_;
  Feed& feed_;
  std::vector<File> inherited_;
  File own_;
  std::map<RoutePtr, std::uint32_t> numbers_;  // Of the routes that `own_` describes.
  Bytes unwritten_;
};

}  // namespace freezeframe::devices
