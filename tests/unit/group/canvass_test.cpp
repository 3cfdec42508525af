#include <gtest/gtest.h>

#include <set>

#include "group/replica.h"
#include "log/recovery.h"
#include "query/history.h"
#include "support/manual_workers.h"
#include "support/memory_disk.h"

namespace freezeframe::protocol {
namespace {

// Node 0 has an empty disk, and nodes 3 and 4 are silent.
class AnEmptyDisk : public testing::Test, Network, Store::Listener {
 protected:
  explicit AnEmptyDisk(bool damaged = false) : history_(open(damaged)) {}

  // Its peers have been told to create the group, but no term has begun. Returns whom it canvasses.
  std::set<Peer> meet_a_new_group() {
    const Peer peer = peer_of(NodeId{1});
    replica_.on_message(peer, Create{first_config({NodeId{0}, NodeId{1}, NodeId{2}}, {})}, {});
    EXPECT_TRUE(replica_.admits(peer, {GroupId{}, Hello{.intact = true}}, {}));
    replica_.on_turn({});
    return canvassed_;
  }

  Report report_to(Term term) {
    const Wedge wedge{term, {{NodeId{0}, replica_.state().incarnation}}, true, own_level};
    replica_.on_message(peer_of(term.proposer), wedge, {});
    history_->on_turn({});
    workers_.run_all();
    replica_.advance({});
    return report_.value();
  }

 private:
  std::unique_ptr<History> open(bool damaged) {
    const storage::Folder folder{&disk_, "group"};
    EXPECT_TRUE(!damaged || folder.replace(storage::vote_name, Bytes(64, 1)));
    return History::open(disk_, workers_, *this, GroupId{}, folder.path, *this, {}).value();
  }

  void send(Peer to, const Message& message) override {
    const auto* body = std::get_if<GroupMessage>(&message.body);
    if (const auto* report = std::get_if<Report>(body)) report_ = *report;
    if (const auto* ask = std::get_if<AskStatus>(body); ask != nullptr && ask->canvass != Nonce{})
      canvassed_.insert(to);
  }
  void on_synced() override {}
  void on_failed(const Error& error) override { ADD_FAILURE() << error.message; }

  std::optional<Report> report_;
  std::set<Peer> canvassed_;
  MemoryDisk disk_;
  ManualWorkers workers_;
  std::unique_ptr<History> history_;
  const std::string site_;
  const KnownNodes cluster_{{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}}};
  Replica replica_{NodeId{0}, GroupId{}, *this, *history_, 1, {}, site_, cluster_, {}};
};

TEST_F(AnEmptyDisk, SaysThatItIsNoWitnessWhileOtherNodesAreSilent) {
  EXPECT_TRUE(report_to({9, NodeId{1}}).canvassing);
}

class ADamagedDisk : public AnEmptyDisk {
 protected:
  ADamagedDisk() : AnEmptyDisk(true) {}
};

// Its peers wait for the end of its canvass, so it must begin one.
TEST_F(ADamagedDisk, CanvassesEvenBeforeItsGroupsFirstTerm) {
  EXPECT_TRUE(meet_a_new_group().contains(peer_of(NodeId{3})));
  EXPECT_TRUE(report_to({1, NodeId{1}}).canvassing);
}

}  // namespace
}  // namespace freezeframe::protocol
