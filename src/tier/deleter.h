// Deletes the files of a group that no branch keeps any longer, a page at a time.
#pragma once

#include "tier/chain.h"
#include "tier/manifest.h"

namespace freezeframe::tier {

class Deleter {
 public:
  // Blocks. Returns whether there is more to do.
  Result<bool> step(const std::shared_ptr<ObjectStore>& store, const Home& home,
                    Chain<Manifest>& manifests);

 private:
  struct Pass {
    Need kept;  // When it began.
    FileKind kind = FileKind::history;
    std::string after;
    std::optional<Error> failure;  // For one key. The pass goes on, and is then repeated.
  };

  std::optional<Pass> pass_;
  Need done_ = Need::everything();
};

}  // namespace freezeframe::tier
