// No verdict may deny a record that was stored, even when nobody can tell any more that it was.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

TEST(Retry, OfAKeyPastRetentionIsUnknown) {
  Rig rig({.retention = 100ms});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  const Reading first{sensor, 1, rig.now()};
  ASSERT_EQ(gateway.write(first).verdict, Verdict::saved);
  rig.run_rounds(3000, [&](std::uint64_t round) { gateway.send({sensor, 2 + round, rig.now()}); });
  EXPECT_EQ(name_of(gateway.write(first).verdict), "unknown");
}

TEST(Retry, AtAGatewayThatWasReplacedIsUnknown) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& former = rig.add_gateway({sensor});
  const Reading first{sensor, 1, rig.now()};
  ASSERT_EQ(former.write(first).verdict, Verdict::saved);
  rig.add_gateway({sensor});
  ASSERT_TRUE(rig.run_until([&] { return former.core().fatal().has_value(); }));
  EXPECT_EQ(name_of(former.write(first).verdict), "unknown");
  // Its successor may have had a numbered key too, but not one that this gateway made up.
  EXPECT_EQ(name_of(former.write({sensor, 2, rig.now()}).verdict), "unknown");
  EXPECT_EQ(
      name_of(former.write({.sensor = sensor, .seq = automatic_seq_min, .session = 0}).verdict),
      "invalid");
}

}  // namespace
}  // namespace freezeframe::gateway
