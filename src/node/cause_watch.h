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
  enum class Past { unknown, put_off, searching, searched };

  struct Awaited {
    std::set<Peer> peers;
    Instant not_before;
    Uptime expires_at;
    Past past = Past::unknown;
    Instant missing_at = end_of_time;  // If it comes, it is stamped after this frontier.
    std::uint32_t looks = 0;
    bool sought = false;  // The newest batches are being searched for it.
  };

  std::uint64_t delivered_in_all() const;
  CauseNews::Missing missing(const Key& key, Now now) const;
  void look(Instant frontier);
  void judge_past(const Key& key, const std::vector<SensorTail>& tails, Instant since);
  void search_recent(const std::vector<SensorTail>& tails, Instant since);
  void search_past();
  void announce(const FoundKeys& found);

  ServiceContext context_;
  std::map<Key, Awaited> awaited_;
  std::vector<Key> fresh_;       // Not looked for yet.
  std::vector<Key> due_;         // To be sought in the past.
  std::uint64_t looked_at_ = 0;  // What had been delivered at the last look.
  Uptime sweep_at_ = long_ago;
};

}  // namespace freezeframe
