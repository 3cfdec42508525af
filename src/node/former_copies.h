// E8. A folder that was set aside may have the only copy of history that its group still lists. So
// it answers the group's searches, and serves its files, until the operator deletes it.
#pragma once

#include <map>

#include "group/state.h"
#include "log/jobs.h"
#include "query/history.h"
#include "wire/life_marker.h"

namespace freezeframe {

// Offers what that copy, with that vote, is sure to share with the asker's branch.
void answer_search(History& history, const protocol::Vote& vote, CopyNumber copy, Peer asker,
                   const RecordSearch& search);

// Each is opened only while it is asked, and gets no turns, so its base and its log never change.
class FormerCopies {
 public:
  FormerCopies(Disk& disk, Workers& workers, Network& network, const HistoryShape& shape)
      : disk_(disk), workers_(workers), network_(network), shape_(shape), jobs_(workers) {}

  // For a search, or for a chunk from one of these copies.
  void on_ask(Peer from, GroupId group, Life life, const AskChunk& ask, Now now);
  Uptime on_turn(Now now) { return copies_.empty() ? never : close_unused(now); }

 private:
  struct Copy final : Store::Listener {
    explicit Copy(Network& network) : marker(network) {}
    void on_synced() override {}
    void on_failed(const Error& /*error*/) override {}

    LifeMarker marker;
    std::unique_ptr<History> history;  // Null if it cannot be opened.
    protocol::Vote vote;
    Uptime asked_at;
  };

  Copy& open(GroupId group, CopyNumber number, Now now);
  Uptime close_unused(Now now);

  Disk& disk_;
  Workers& workers_;
  Network& network_;
  const HistoryShape& shape_;
  std::map<std::pair<GroupId, CopyNumber>, Copy> copies_;
  storage::Jobs jobs_;
  std::size_t listings_ = 0;  // Under way.
};

}  // namespace freezeframe
