// A bit that flips in a batch while it waits in memory must not reach a block.
#include "unit/history/traffic.h"

namespace freezeframe::storage::spoilt_memory_test {
namespace {

TEST(SpoiltMemory, GivesWayToTheLogWhenABatchIsRewritten) {
  Rig sound{NodeId{0}};
  Rig spoilt{NodeId{1}};
  const Layout layout(1, field_of(ChannelType::float64));
  const Bytes value = serialize(1234.5678);
  Instant stamp = Traffic::start;
  Config config{.settings{.version = 1}};
  config.level = own_level;  // Only then are batches kept for rewriting.
  for (Rig* each : {&sound, &spoilt}) each->configure(config);
  for (std::uint64_t number = 1; number <= 100; ++number) {
    BatchContent content;
    stamp += 1ms;
    content.saved.push_back({{SensorId{1}, 0, number}, {stamp}, {}, 0, &layout, value});
    for (Rig* each : {&sound, &spoilt}) {
      const Batch batch = encode_batch(StreamId{1}, number, stamp, content);
      ASSERT_TRUE((*each)->append(batch));
      each->run();
      (*each)->deliver(StreamId{1}, number);
      (*each)->settle(stamp);
      // The replica shares these bytes.
      const auto found = std::ranges::search(batch.body.span(), value);
      ASSERT_FALSE(found.empty());
      if (each == &spoilt && number == 3) const_cast<std::uint8_t&>(found.front()) ^= 1;
      each->run(40ms);
    }
  }
  spoilt.restart();
  const Instant beneath_base = Traffic::start + 3ms;
  ASSERT_GT(spoilt->base(), beneath_base);
  const auto digest_of = [&](Rig& rig) {
    return std::get<DigestSum>(rig.ask(DigestQuery{beneath_base}).value().body);
  };
  EXPECT_TRUE(digest_of(spoilt) == digest_of(sound));
}

}  // namespace
}  // namespace freezeframe::storage::spoilt_memory_test
