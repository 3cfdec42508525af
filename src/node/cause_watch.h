// Tells gateways when the records that their effects wait for are delivered in this group. It
// passes a question about a fresh one to that record's writer, and looks for any other in the log.
#pragma once

#include <map>
#include <set>

#include "node/cause_reports.h"

namespace freezeframe {

class CauseWatch {
 public:
  explicit CauseWatch(const ServiceContext& context) : context_(context), reports_(context) {}

  void pass_on(Peer from, const AskWriter& ask, Now now);
  void pass_back(WriterNews news);

  void await(Peer from, const AwaitCauses& request, Now now);
  void on_turn(Now now);

 private:
  // Batches are scanned as they are delivered. Those from before the request are searched once: the
  // last few first, and then all.
  struct Awaited {
    std::set<Peer> peers;
    Instant not_before;
    Instant asked_at;  // First, by the group's clock; or once it has one.
    Uptime calm_from;  // Then, or at the end of an outage since.
    Uptime expires_at;
    bool searched = false;
    std::optional<Stamp> as_latest;  // If it is its sensor's latest record, and is stable.
  };

  bool may_get_a_writer(const Key& key, Awaited& awaited, Now now) const;
  CauseNews::Missing missing(const Key& key, Now now) const;
  void scan(StreamId stream, std::uint64_t first, std::uint64_t last);
  void hurry(Now now);
  void read_tails();
  void look_back(const std::vector<Key>& keys, const std::vector<SensorTail>& tails);
  void search(std::vector<Key> keys, Instant since);
  void on_out_of_reach(const std::vector<Key>& keys);
  void give_up_a_hung_search(Now now);
  void announce(const std::vector<CauseNews::Delivered>& found);

  ServiceContext context_;
  CauseReports reports_;
  std::map<Key, Awaited> awaited_;
  std::vector<Key> fresh_;  // Nothing has been searched for them.
  std::vector<Key> due_;    // Their whole past is to be searched.
  std::map<StreamId, std::uint64_t> scanned_;
  std::size_t scans_under_way_ = 0;
  // One of each at a time, for all the keys that have gathered. Each may read the whole backlog,
  // and a queue of them would starve the very work that clears it.
  bool reading_tails_ = false;
  std::vector<Key> sought_in_the_past_;
  bool a_peer_has_history_ = true;  // As of the last turn.
  Uptime doubt_search_at_ = never;
  Uptime sweep_at_ = long_ago;
  Instant frontier_wanted_;
  Instant seal_wanted_;
  Uptime aim_again_at_ = long_ago;
};

}  // namespace freezeframe
