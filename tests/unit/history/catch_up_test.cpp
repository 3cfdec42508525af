// A replica that one copy of a base has not brought up to date must not copy as slowly for ever.
#include "unit/history/traffic.h"

namespace freezeframe::storage {
namespace {

TEST(CatchUp, IsLessPoliteIfItSoonFollowsAnother) {
  HistoryShape shape = HistoryShape::tiny();
  shape.chunk_bytes = 256;
  Traffic traffic(1, DatasetKind::live);
  Rig source(NodeId{0}, shape);
  Rig copy(NodeId{1}, shape);
  source.configure(traffic.config);
  copy.configure(traffic.config);

  // Gives the messages in the first 8 ms, which are all about the base itself.
  const auto pace_of_a_copy = [&] {
    traffic.grow(100);
    traffic.feed(source);
    source.run(2s);
    int messages = 0;
    copy.loses_message = [&] { return ++messages == 0; };
    copy->copy_base(source.node);
    copy.run_with({&source}, 8ms);
    const int pace = messages;
    while (copy->copying()) copy.run_with({&source}, 100ms);
    EXPECT_EQ(copy->base(), source->base());
    return pace;
  };
  const int polite = pace_of_a_copy();
  EXPECT_GT(pace_of_a_copy(), polite);
  copy.run(11s);
  EXPECT_EQ(pace_of_a_copy(), polite);
}

TEST(CatchUp, EndsOverALinkOnWhichEachChunkTakesLong) {
  Traffic traffic(1, DatasetKind::live);
  Rig source(NodeId{0});
  Rig copy(NodeId{1});
  source.configure(traffic.config);
  copy.configure(traffic.config);
  traffic.grow(200);
  traffic.feed(source);
  source.run(2s);

  // The link carries one answer at a time, and drops none.
  for (copy->copy_base(source.node); copy->copying();) {
    copy.run(300ms);
    for (auto& [to, ask] : std::exchange(copy.sent, {})) {
      source->on_message(peer_of(copy.node), std::move(ask), source.now);
      source.run();
    }
    if (source.sent.empty()) continue;
    copy->on_message(peer_of(source.node), std::move(source.sent.front().second), copy.now);
    source.sent.erase(source.sent.begin());
  }
  EXPECT_EQ(copy->base(), source->base());
}

}  // namespace
}  // namespace freezeframe::storage
