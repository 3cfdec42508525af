// K2. Tells an effect's gateway of its cause as soon as this replica has synced it. Two such
// reports are enough, so a link of a chain takes two messages: the cause's batch, and these.
#pragma once

#include <map>

#include "node/service.h"
#include "wire/key_messages.h"

namespace freezeframe {

class CauseReports {
 public:
  explicit CauseReports(const ServiceContext& context) : context_(context) {}

  // Whether any two of the group's replicas are a majority.
  bool are_possible() const;

  // The key is sought in the stream's batches from now on, and in its last few if it may be there.
  void watch(Peer asker, StreamId stream, const Key& key, bool may_be_recent, Now now);

  void on_turn(Now now);

 private:
  struct Lapse {
    Uptime at;
    Instant at_seal;
  };
  struct Watched {
    std::uint64_t searched = 0;  // So many of its batches.
    std::map<std::pair<Key, Peer>, Lapse> keys;
    bool reading = false;
  };

  void read(StreamId stream, Watched& watched, const Term& term);
  void report(const Batch& batch, Watched& watched, const Term& term);

  ServiceContext context_;
  std::map<StreamId, Watched> streams_;
  Uptime sweep_at_ = long_ago;
};

}  // namespace freezeframe
