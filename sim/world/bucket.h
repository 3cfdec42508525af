// An object store in memory, which can be down, full or unreliable.
#pragma once

#include <map>
#include <set>

#include "base/object_store.h"
#include "world/random.h"

namespace freezeframe::sim {

class Bucket {
 public:
  struct Object {
    Bytes bytes;
    bool damaged = false;
    std::set<std::string> seen_by;  // The hosts that have written it, or read all of it.
  };

  struct Weather {
    bool down = false;
    bool full = false;
    bool ignores_conditions = false;
    std::uint64_t failure_odds = 0;  // Half of these failures come after the call has taken effect.
    std::uint64_t garble_odds = 0;   // An upload of a file succeeds, and stores other bytes.
  };

  explicit Bucket(Random& random) : random_(random) {}

  // `is_alive` is asked before and after each call has its effect, and may run other clients.
  std::shared_ptr<ObjectStore> connect(std::string host, std::function<bool()> is_alive = {});

  // Whether the key is of a block, an index or a file of the late log.
  static bool is_file(const std::string& key);
  void damage(Object& object);

  std::map<std::string, Object> objects;
  Weather weather;
  std::set<std::string> failing_keys;  // Every call for one of these fails.

 private:
  class Client;

  Random& random_;
};

}  // namespace freezeframe::sim
