#include <gtest/gtest.h>

#include "group/replica.h"
#include "query/history.h"
#include "support/manual_workers.h"
#include "support/memory_disk.h"

namespace freezeframe::protocol {
namespace {

// Node 0 has an empty disk, and nodes 3 and 4 are silent.
class AnEmptyDisk : public testing::Test, Network, Store::Listener {
 protected:
  Report report_to(Term term) {
    const Wedge wedge{term, {{NodeId{0}, replica_.state().incarnation}}, true, own_level};
    replica_.on_message(peer_of(term.proposer), wedge, {});
    history_->on_turn({});
    workers_.run_all();
    replica_.advance({});
    return report_.value();
  }

 private:
  void send(Peer /*to*/, const Message& message) override {
    if (const auto* report = std::get_if<Report>(std::get_if<GroupMessage>(&message.body)))
      report_ = *report;
  }
  void on_synced() override {}
  void on_failed(const Error& error) override { ADD_FAILURE() << error.message; }

  std::optional<Report> report_;
  MemoryDisk disk_;
  ManualWorkers workers_;
  std::unique_ptr<History> history_ =
      History::open(disk_, workers_, *this, GroupId{}, "group", *this, {}).value();
  const std::string site_;
  const KnownNodes cluster_{{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}}};
  Replica replica_{NodeId{0}, GroupId{}, *this, *history_, 1, {}, site_, cluster_, {}};
};

TEST_F(AnEmptyDisk, SaysThatItIsNoWitnessWhileOtherNodesAreSilent) {
  EXPECT_TRUE(report_to({9, NodeId{1}}).canvassing);
}

}  // namespace
}  // namespace freezeframe::protocol
