#include "node/proxy.h"

#include <gtest/gtest.h>

namespace freezeframe {
namespace {

constexpr Peer first = client_peer(1);
constexpr Peer second = client_peer(2);
constexpr ProxyToken low{3};
constexpr ProxyToken high{7};
constexpr ProxyToken none{};
constexpr Uptime now(1h);

Epoch view(std::uint64_t number) { return {{}, {number, {NodeId{0}, NodeId{1}, NodeId{2}}}}; }

TEST(Proxy, GoesToOneAskerInEachEpoch) {
  Proxy proxy;
  EXPECT_EQ(proxy.give(first, view(1)), none);
  proxy.on_wanted(first, high, now);
  EXPECT_EQ(proxy.give(first, view(1)), high);

  proxy.on_wanted(second, low, now);
  EXPECT_EQ(proxy.give(second, view(1)), none);
  EXPECT_EQ(proxy.give(first, view(1)), high);

  proxy.on_wanted(first, high, now);
  EXPECT_EQ(proxy.give(first, view(2)), none);
  EXPECT_EQ(proxy.give(second, view(2)), low);
  EXPECT_EQ(proxy.give(second, view(1)), none) << "a reply that was long in the making";
}

TEST(Proxy, PassesFromAnAskerThatHasStoppedReading) {
  Proxy proxy;
  proxy.on_wanted(first, low, now);
  EXPECT_EQ(proxy.give(first, view(1)), low);
  proxy.on_wanted(second, high, now + timing::proxy_wanted_for);
  EXPECT_EQ(proxy.give(second, view(1)), none);
  EXPECT_EQ(proxy.give(second, view(2)), high);
}

}  // namespace
}  // namespace freezeframe
