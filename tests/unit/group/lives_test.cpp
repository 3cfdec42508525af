#include <gtest/gtest.h>

#include "group/replica.h"
#include "query/history.h"
#include "support/manual_workers.h"
#include "support/memory_disk.h"

namespace freezeframe::protocol {
namespace {

// Node 0's replica, which the directory has just created, and which has heard node 1.
class LifeOfAReplica : public testing::Test, Network, Store::Listener {
 protected:
  static constexpr Life own{11}, other{13};

  LifeOfAReplica() {
    const Create create{first_config({NodeId{0}, NodeId{1}, NodeId{2}}, {})};
    EXPECT_TRUE(admits(9, create, own));
    replica_.on_message(peer_of(NodeId{9}), create, {});
    EXPECT_TRUE(admits(1, Hello{}, own));
  }

  bool admits(std::uint32_t node, GroupMessage message, Life life) {
    return replica_.admits(peer_of(NodeId{node}), {GroupId{}, std::move(message), life}, {});
  }

  void send(Peer /*to*/, const Message& /*message*/) override {}
  void on_synced() override {}
  void on_failed(const Error& error) override { ADD_FAILURE() << error.message; }

  MemoryDisk disk_;
  ManualWorkers workers_;
  std::unique_ptr<History> history_ =
      History::open(disk_, workers_, *this, GroupId{}, "group", *this, {}).value();
  const std::string site_;
  const KnownNodes cluster_;
  Replica replica_{NodeId{0}, GroupId{}, *this, *history_, 1, {}, site_, cluster_, {}};
};

TEST_F(LifeOfAReplica, KeepsOutAnyOther) {
  EXPECT_FALSE(admits(2, Hello{}, other));
  EXPECT_FALSE(admits(2, Drop{}, other));
  EXPECT_TRUE(admits(2, Hello{}, no_config_yet));
}

TEST_F(LifeOfAReplica, IsDemandedOnlyOfAPeerThatHasShownIt) {
  EXPECT_FALSE(admits(1, Hello{}, from_before_lives));
  EXPECT_TRUE(admits(2, Hello{}, from_before_lives));
}

TEST_F(LifeOfAReplica, IsGivenUpOnlyOnTheWordOfTwoPeers) {
  const Disown disown{replica_.state().incarnation};
  admits(1, disown, other);
  admits(1, disown, other);
  EXPECT_FALSE(replica_.outlived());
  admits(2, disown, other);
  EXPECT_TRUE(replica_.outlived());
}

}  // namespace
}  // namespace freezeframe::protocol
