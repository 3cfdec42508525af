// How fast a gateway repeats its questions about causes.
#include "gateway/live/cause_post.h"

#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class CausePostTest : public testing::Test, private Network {
 protected:
  // How many letters go in a second in which a repeat is due every 4 ms.
  int letters_if_answers_take(Duration round_trip) {
    Uptime answer_at = never;
    for (int tick = 0; tick < 1000; ++tick, context_.now.steady += 1ms) {
      if (context_.now.steady >= answer_at) {
        post_.on_answer({}, {});
        answer_at = never;
      }
      if (tick % 4 == 0) post_.add({}, {}, {}, {.of_writer = {.repeated = true}}, true);
      const int before = letters_;
      post_.send([](GroupId, const Key&) { return true; });
      if (letters_ > before) answer_at = std::min(answer_at, context_.now.steady + round_trip);
    }
    return std::exchange(letters_, 0);
  }

  void send(Peer to, const Message& /*message*/) override {
    ++letters_;
    addressees_.insert(to);
  }

  Rig rig_{{}};
  Context context_{*this, {.options = {.dataset = "live"}}, rig_.catalog()};
  CausePost post_{context_, 4ms, 64ms};
  int letters_ = 0;
  std::set<Peer> addressees_;
};

TEST_F(CausePostTest, AQuickReplicaGetsEveryRepeat) {
  EXPECT_EQ(letters_if_answers_take(1ms), 250);
}

TEST_F(CausePostTest, AQueueOnTheWaySlowsTheRepeats) {
  EXPECT_LE(letters_if_answers_take(3ms), 84);
}

TEST_F(CausePostTest, ManyQuickReplicasShareOneBudget) {
  for (int tick = 0; tick < 1000; ++tick, context_.now.steady += 1ms) {
    for (std::uint32_t node = 0; node < 300; ++node) {
      post_.on_answer({}, NodeId{node});
      post_.add({}, NodeId{node}, {}, {}, true);
    }
    post_.send([](GroupId, const Key&) { return true; });
  }
  EXPECT_LT(letters_, 500);
  EXPECT_EQ(addressees_.size(), 300);
}

TEST_F(CausePostTest, ASilentReplicaIsStillAskedAndANewQuestionDoesNotWait) {
  EXPECT_NEAR(letters_if_answers_take(1h), 1s / 64ms, 5);
  post_.add({}, {}, {}, {}, false);
  post_.send([](GroupId, const Key&) { return true; });
  EXPECT_EQ(letters_, 1);
}

}  // namespace
}  // namespace freezeframe::gateway
