#include "wire/table_view.h"

#include <gtest/gtest.h>

#include <random>

#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

Bytes random_table(std::mt19937_64& random) {
  const Layout layout{field_of(ChannelType::uint16), field_of(ChannelType::blob, random() % 3)};
  const auto next = [&, shift = random() % 64] { return random() >> shift; };
  const auto narrow = [&] { return static_cast<std::uint32_t>(next()); };
  Records records;
  for (std::size_t count = 1 + random() % 9; count > 0; --count) {
    const Bytes values(size_of(layout), random());
    records.push_back({{SensorId{narrow()}, narrow(), next()},
                       {Instant{Duration(next())}, narrow()},
                       SensorTime{Duration(next())},
                       narrow(),
                       &layout,
                       values});
  }
  return encoded(records);
}

// A batch that is only viewed is acked, and must decode whenever it is needed later.
TEST(TableView, AgreesWithTheDecoderOnAnyBytesThatItAccepts) {
  std::mt19937_64 random(1);
  Records whole;
  Records viewed;
  for (int round = 0; round < 100'000; ++round) {
    Bytes bytes = random_table(random);
    ASSERT_TRUE(TableView::of(bytes));
    for (auto flips = random() % 3; flips > 0; --flips)
      bytes[random() % bytes.size()] = random() % 9;
    const std::optional<TableView> view = TableView::of(bytes);
    if (!view) continue;
    ASSERT_TRUE(decode_records(bytes, whole));
    const std::size_t first = random() % whole.size();
    view->get_rows(first, view->size() - first, viewed);
    Records expected;
    expected.append(whole, first, whole.size());
    ASSERT_EQ(encoded(viewed), encoded(expected));
  }
}

TEST(TableView, GivesTheRowsOfOneSensor) {
  std::mt19937_64 random(1);
  Records whole;
  Records viewed;
  for (int round = 0; round < 10'000; ++round) {
    const Bytes bytes = random_table(random);
    ASSERT_TRUE(decode_records(bytes, whole));
    const SensorId sensor = whole.sensor[random() % whole.size()];
    TableView::of(bytes)->get_sensors(std::array{sensor}, viewed);
    Records expected;
    for (std::size_t row = 0; row < whole.size(); ++row) {
      if (whole.sensor[row] == sensor) expected.push_back(whole[row]);
    }
    ASSERT_EQ(encoded(viewed), 4 * expected.size() > whole.size() ? bytes : encoded(expected));
  }
}

}  // namespace
}  // namespace freezeframe
