#include "gateway/records/run_table.h"

#include <gtest/gtest.h>

#include <random>

#include "base/host.h"
#include "wire/batch.h"

namespace freezeframe::gateway {
namespace {

auto fields_of(const Record& record) {
  return std::tuple(record.key, record.stamp, record.time, record.flags,
                    Bytes(record.values.begin(), record.values.end()));
}

// Sensors in step, but for some whose id, number, stamp, time or ticket is off by a little or by a
// lot.
TEST(RunTable, GivesBackEachRecordAsItCame) {
  Layouts layouts;
  for (const std::size_t channels : {1, 2, 3})
    layouts.intern(Layout(channels, field_of(ChannelType::boolean)));
  RunTable table(layouts);
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    const auto off = [&]() -> std::int64_t {
      constexpr auto sizes = std::to_array<std::int64_t>({1, -7, 0x7FFF'FFFF, -0x8000'0001LL});
      return random() % (round + 1) == 0 ? sizes.at(random() % sizes.size()) : 0;
    };
    table.clear();
    Records given;
    std::vector<std::uint64_t> tickets;
    for (std::uint32_t row = 0; row < 300; ++row) {
      const std::uint32_t layout = row % 3;
      const Bytes values(layout + 1, static_cast<std::uint8_t>(row % 2));
      const Key key{static_cast<SensorId>(row % 120 + off()), 1, std::uint64_t{5} + off()};
      const Offer offer{key, SensorTime{1h + Duration{off()}}, 0, values,
                        {},  std::uint64_t{9} + off()};
      tickets.push_back(offer.ticket);
      const Stamp stamp{Instant{2h + Duration{off()}}};
      table.add(offer, 0, stamp, layout);
      given.push_back({key, stamp, offer.time, 0, &layouts.all()[layout], values});
    }
    std::size_t visited = 0;
    table.for_each([&](const Offer& offer, Instant stamp, std::uint32_t /*layout*/) {
      const std::size_t row = visited++;
      EXPECT_EQ(fields_of({offer.key, {stamp}, offer.time, 0, nullptr, offer.values}),
                fields_of(given[row]));
      EXPECT_EQ(fields_of(table.record(row)), fields_of(given[row]));
      EXPECT_EQ(offer.ticket, tickets[row]);
    });
    ASSERT_EQ(visited, given.size());
    std::vector<std::uint64_t> listed;
    table.list_tickets(listed);
    ASSERT_EQ(listed, tickets);
    Records lent;
    table.lend(lent);
    for (std::size_t row = 0; row < given.size(); ++row) {
      ASSERT_EQ(fields_of(lent[row]), fields_of(given[row]));
    }
    table.take_back(lent);

    SheetWriter sheets;
    std::vector<std::uint32_t> order;
    std::vector<std::uint32_t> expected_order;
    table.write(sheets, order);
    EXPECT_TRUE(std::ranges::equal(encode_body(sheets, {}).bytes.span(),
                                   encode_body({.saved = given}, &expected_order).bytes.span()));
    EXPECT_EQ(order, expected_order);
  }
}

}  // namespace
}  // namespace freezeframe::gateway
