#include "gateway/records/run_table.h"

#include <gtest/gtest.h>

#include <random>

#include "base/host.h"

namespace freezeframe::gateway {
namespace {

auto fields_of(const Record& record) {
  return std::tuple(record.key, record.stamp, record.time, record.flags,
                    Bytes(record.values.begin(), record.values.end()));
}

// Sensors in step, but for some whose number, stamp or time is off by a little or by a lot.
TEST(RunTable, RaggedRunsGiveBackEachRecordAsItCame) {
  Layouts layouts;
  const std::uint32_t layout = layouts.intern({field_of(ChannelType::boolean)});
  RunTable table(layouts);
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    const auto off = [&]() -> std::int64_t {
      constexpr auto sizes = std::to_array<std::int64_t>({1, -7, 0x7FFF'FFFF, -0x8000'0001LL});
      return random() % (round + 1) == 0 ? sizes.at(random() % sizes.size()) : 0;
    };
    table.clear();
    Records given;
    for (std::uint32_t row = 0; row < 300; ++row) {
      const Bytes values{static_cast<std::uint8_t>(row % 2)};
      const Key key{SensorId{row % 120}, 1, std::uint64_t{5} + off()};
      const Offer offer{key, SensorTime{1h + Duration{off()}}, 0, values};
      const Stamp stamp{Instant{2h + Duration{off()}}};
      table.add(offer, 0, stamp, layout);
      given.push_back({key, stamp, offer.time, 0, &layouts.all()[layout], values});
    }
    for (const RunTable::Run& run : table.runs()) {
      for (std::uint32_t nth = 0; nth < run.count; ++nth) {
        ASSERT_EQ(fields_of(table.record(run, nth)), fields_of(given[run.first_row + nth]));
      }
    }
    Records lent;
    table.lend(lent);
    for (std::size_t row = 0; row < given.size(); ++row) {
      ASSERT_EQ(fields_of(lent[row]), fields_of(given[row]));
    }
    table.take_back(lent);
  }
}

}  // namespace
}  // namespace freezeframe::gateway
