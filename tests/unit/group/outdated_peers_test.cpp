#include <gtest/gtest.h>

#include "group/replica.h"
#include "query/history.h"
#include "support/manual_workers.h"
#include "support/memory_disk.h"

namespace freezeframe::protocol {
namespace {

// Node 1 asks node 0's replica for promises.
class AProposer : public testing::Test, Network, Store::Listener {
 protected:
  void greets(Incarnation incarnation, bool as_0_8) {
    hear(Hello{.incarnation = incarnation, .knows_side_streams = true, .knows_tolerances = as_0_8});
  }

  bool gets_a_promise(Incarnation incarnation, FeatureLevel level = FeatureLevel::release_0_8) {
    const Term term{++counter_, NodeId{1}, incarnation};
    hear(Wedge{term, {{NodeId{0}, replica_.state().incarnation}}, true, level});
    return replica_.state().vote.promised == term;
  }

 private:
  void hear(GroupMessage message) {
    replica_.on_message(peer_of(NodeId{1}), std::move(message), {});
    history_->on_turn({});
    workers_.run_all();
    replica_.advance({});
  }

  void send(Peer /*to*/, const Message& /*message*/) override {}
  void on_synced() override {}
  void on_failed(const Error& error) override { ADD_FAILURE() << error.message; }

  std::uint64_t counter_ = 0;
  MemoryDisk disk_;
  ManualWorkers workers_;
  std::unique_ptr<History> history_ =
      History::open(disk_, workers_, *this, GroupId{}, "group", *this, {}).value();
  const std::string site_;
  const KnownNodes cluster_{{NodeId{0}, NodeId{1}, NodeId{2}}};
  Replica replica_{NodeId{0}, GroupId{}, *this, *history_, 1, {}, site_, cluster_, {}};
};

constexpr Incarnation first{11}, second{13};

TEST_F(AProposer, WithNoLevelGetsAPromiseOnlyOnceItHasGreetedAsRelease8) {
  EXPECT_FALSE(gets_a_promise(first));
  greets(first, true);
  EXPECT_TRUE(gets_a_promise(first));
}

TEST_F(AProposer, ThatHasGoneBackToRelease7GetsNoPromise) {
  greets(first, true);
  greets(second, false);
  EXPECT_FALSE(gets_a_promise(second));
}

TEST_F(AProposer, WithALevelNeedNotHaveGreeted) { EXPECT_TRUE(gets_a_promise(first, own_level)); }

}  // namespace
}  // namespace freezeframe::protocol
