// Tells gateways when the records that their effects wait for are delivered in this group.
#pragma once

#include <map>
#include <set>

#include "node/service.h"
#include "wire/key_messages.h"

namespace freezeframe {

class CauseWatch {
 public:
  explicit CauseWatch(const ServiceContext& context) : context_(context) {}

  void await(Peer from, const AwaitCauses& request, Now now);
  void on_turn(Now now);

 private:
  // The newest batches are searched as they come. The past is searched once, if need be.
  enum class Past { unknown, put_off, due, searching, searched };

  struct Awaited {
    std::set<Peer> peers;
    Instant not_before;
    Uptime expires_at;
    Past past = Past::unknown;
  };

  std::uint64_t delivered_in_all() const;
  CauseNews::Missing missing(const Key& key, Now now) const;
  void on_tails(const std::vector<SensorTail>& tails, const std::vector<Key>& keys, Instant since);
  void search_past();
  void announce(const FoundKeys& found);

  ServiceContext context_;
  std::map<Key, Awaited> awaited_;
  std::optional<std::uint64_t> looked_at_;  // What had been delivered at the last look.
  Instant looked_through_ = beginning_of_time;
  Uptime sweep_at_ = long_ago;
};

}  // namespace freezeframe
