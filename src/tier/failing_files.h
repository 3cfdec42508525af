// Files whose objects a tier keeps failing for, though it is otherwise well. Each is tried ever
// less often, so that it keeps no other file from being uploaded, read back or evicted.
#pragma once

#include <map>
#include <string>

#include "base/object_store.h"
#include "tier/keys.h"
#include "tier/timing.h"

namespace freezeframe::tier {

// Blocks. Whether that error may be of one key alone, since the store still gives another object.
bool is_of_one_key(ObjectStore& store, const Error& error);

class FailingFiles {
 public:
  // Whether the file is to be left alone for now.
  bool rests(FileName file, Uptime now) const;
  void note(FileName file, std::string why, Uptime now, const Timing& timing);
  // Why one of those that have lately failed did so. Empty if there are none.
  std::string trouble(Uptime now, const Timing& timing);

 private:
  struct Failure {
    std::string why;
    Duration pause{};
    Uptime retry_at;
  };

  std::map<FileName, Failure> failures_;
};

}  // namespace freezeframe::tier
