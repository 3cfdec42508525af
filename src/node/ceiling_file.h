// Keeps a live group's ceiling for the node's next process (C2). The monotonic clock outlives a
// process, so in the same boot it shows how much time has really passed.
#pragma once

#include <memory>
#include <optional>

#include "log/folder.h"

namespace freezeframe {

constexpr std::string_view ceiling_name = "ceiling";

class CeilingFile {
 public:
  // Reads the file, which blocks. One that is missing, damaged or of another boot says nothing.
  CeilingFile(storage::Folder folder, Workers& workers);

  // These are offsets from the monotonic clock.
  std::optional<Duration> recalled() const { return recalled_; }
  void keep(Duration ceiling, Uptime now);

 private:
  struct Saving {
    std::optional<Duration> saved;
    bool busy = false;
    bool failed = false;
  };

  storage::Folder folder_;
  Workers& workers_;
  BootId boot_;  // As the process found it: a ceiling does not count the time of a suspension.
  std::optional<Duration> recalled_;
  std::shared_ptr<Saving> saving_ = std::make_shared<Saving>();  // A job may outlive this.
  Uptime tried_at_ = long_ago;
};

}  // namespace freezeframe
