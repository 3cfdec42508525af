// A read whose answer takes long to cross the link.
#include <gtest/gtest.h>

#include "reader/group_read.h"
#include "wire/message.h"

namespace freezeframe::reads::narrow_link_test {
namespace {

constexpr Instant start{1'800'000'000s};
constexpr NodeId source{0};

class PageOnItsWay : public testing::Test, Network {
 protected:
  PageOnItsWay() { link_.hint(roster_); }

  // Returns whether the read is still going. The source's bytes come at this rate meanwhile.
  bool run(Duration time, double bytes_per_second) {
    for (const Uptime end = now.steady + time; now.steady < end; now.steady += 1ms) {
      if (bytes_per_second > 0)
        from_source = {Uptime(1h) - 1s, now.steady, bytes_per_second,
                       6 << 20,         now.steady, others_rate};
      if (read.advance(now)) return false;
    }
    return true;
  }

  // The requests that would each bring a whole page.
  std::ptrdiff_t pages_asked_for() const {
    return std::ranges::count(requests, 0U, &Read::reminder);
  }

  void send(Peer /*to*/, const Message& message) override {
    requests.push_back(std::get<Read>(std::get<ReadMessage>(message.body)));
  }
  Inflow inflow(Peer from) const override {
    return from == peer_of(source) ? from_source : Inflow();
  }

 private:
  Nodes roster_{source, NodeId{1}, NodeId{2}};
  GroupLink link_{GroupId{}, 0};

 protected:
  Now now{start, Uptime(1h)};
  Inflow from_source;
  double others_rate = 400e3;
  std::vector<Read> requests;
  GroupRead read{ReadId{1},
                 {GroupId{}, roster_, RangeQuery{start - 1h, start - 1min}},
                 {.deadline = now.steady + 1s, .first_choice = source},
                 link_,
                 *this,
                 {},
                 1ms,
                 now};
};

TEST_F(PageOnItsWay, IsNotSilenceAndIsAskedForOnce) {
  EXPECT_TRUE(run(15s, 400e3));
  EXPECT_EQ(pages_asked_for(), 1);
}

TEST_F(PageOnItsWay, ThatStopsIsAskedOfOthersAndThenGivenUp) {
  ASSERT_TRUE(run(5s, 400e3));
  EXPECT_FALSE(run(3s, 0));
  EXPECT_EQ(pages_asked_for(), 3);
}

TEST_F(PageOnItsWay, FromAReplicaWhoseOwnLinkIsNarrowIsAskedOfAnother) {
  others_rate = 100e6;
  ASSERT_TRUE(run(150ms, 400e3));
  EXPECT_EQ(pages_asked_for(), 2);
}

TEST_F(PageOnItsWay, ThatWasLostIsAskedForAgainOnce) {
  ASSERT_TRUE(run(1s, 400e3));
  ASSERT_GE(requests.size(), 3);
  for (const std::uint32_t reminder : {requests[1].reminder, requests[2].reminder}) {
    read.on_reply(source, {.outcome = ReadReply::Outcome::working, .answered_before = reminder},
                  now);
    EXPECT_EQ(pages_asked_for(), 2);
  }
}

}  // namespace
}  // namespace freezeframe::reads::narrow_link_test
