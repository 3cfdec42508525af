#include "gateway/records/run_table.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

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
    table.copy_to(lent);
    for (std::size_t row = 0; row < given.size(); ++row) {
      ASSERT_EQ(fields_of(lent[row]), fields_of(given[row]));
    }

    SheetWriter sheets;
    std::vector<std::uint32_t> expected_order;
    BatchContent decoded;
    ASSERT_TRUE(decode_body(table.encode(sheets, {}).bytes, decoded));
    EXPECT_TRUE(std::ranges::equal(encode_body(decoded).bytes.span(),
                                   encode_body({.saved = given}, &expected_order).bytes.span()));
    EXPECT_EQ(table.order(), expected_order);
  }
}

// Evenly spaced sensors of several layouts, in no order, with every kind of break now and then.
TEST(RunTable, KeepsEachRecordOfARunThroughItsBatchAndItsVerdicts) {
  constexpr std::uint32_t sensors = 12;
  Layouts layouts;
  for (const std::size_t channels : {0, 3, 24, 80})
    layouts.intern(Layout(channels, field_of(ChannelType::boolean)));
  RunTable table(layouts);
  SheetWriter sheets;
  std::vector<RunEnd> ends(sensors);
  std::mt19937_64 random(2);
  for (int round = 0; round < 300; ++round) {
    const auto off = [&]() -> std::int64_t {
      constexpr auto sizes = std::to_array<std::int64_t>({1, -1, 127, -128, 128, -129, 1LL << 32});
      return random() % (1 + round * round) == 0 ? sizes.at(random() % sizes.size()) : 0;
    };
    table.clear(round + 1);
    Records given;
    std::vector<std::int64_t> counts(sensors);
    for (std::uint64_t row = 0; row < 900; ++row) {
      const std::uint32_t sensor = random() % 2 == 0 ? 1 : random() % sensors;
      const std::uint32_t layout = sensor % 4;
      const std::int64_t nth = counts[sensor]++;
      const Duration elapsed{nth * (sensor == 5 ? 100 : 1'000'000'000) / (sensor < 6 ? 1 : 4800)};
      const Bytes values(layouts.values_size(layout), static_cast<std::uint8_t>(random()));
      const Key key{SensorId{sensor * 1000}, off() == 0 ? 1U : 2U,
                    (std::uint64_t{1} << 60) - 20 + nth * (sensor < 9 ? 1 : 1024) + off()};
      const std::uint32_t flags = off() == 0 ? 0 : flag::trigger;
      const Offer offer{key, SensorTime{1h + elapsed + Duration{off()}}, 0, values, {}, row};
      const Stamp stamp{Instant{2h + elapsed + Duration{off()}}, off() == 0 ? 0U : 1U};
      table.add_to(ends[sensor], offer, flags | came_before_due, stamp, layout, {});
      given.push_back({key, stamp, offer.time, flags, &layouts.all()[layout], values});
    }
    const Batch batch = make_batch(StreamId{1}, 1, Instant{}, table.encode(sheets, {}), false);
    BatchContent decoded;
    ASSERT_TRUE(decode_batch(batch, decoded));
    if (round > 100) {
      EXPECT_LT(batch.body.size(), given.values.size() + 8 * given.size());
    }
    const std::vector<std::uint32_t> order = table.order();
    ASSERT_EQ(std::set(order.begin(), order.end()).size(), given.size());
    ASSERT_TRUE(std::ranges::equal(table.tickets(), order));
    ASSERT_EQ(decoded.saved.size(), given.size());
    for (std::size_t row = 0; row < given.size(); ++row)
      ASSERT_EQ(fields_of(decoded.saved[row]), fields_of(given[order[row]])) << round;
    for (std::size_t row = 0; row < given.size(); ++row) {
      Record kept = table.record(row);
      kept.flags ^= came_before_due;
      ASSERT_EQ(fields_of(kept), fields_of(given[row]));
    }
  }
}

}  // namespace
}  // namespace freezeframe::gateway
