// An index's totals leave out each record with bad data, though some of its values may be good.
#include "unit/history/flawed_history.h"
#include "unit/history/plain_history.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

// A frequency and its quality word. Another word is bad in every record, and its own in one of ten.
Batch partly_bad_batch(std::int64_t number) {
  static const Layout layout{field_of(ChannelType::float32), field_of(ChannelType::uint16)};
  const Instant seal = flawed::start + 1ms * number;
  const bool is_invalid = number % 10 == 0;
  Bytes values(size_of(layout));
  store(values.data(), is_invalid ? 0.0F : number > 70 && number < 76 ? 59.0F : 60.0F);
  store<std::uint16_t>(values.data() + 4, is_invalid ? 1 : 0);
  const Key key{SensorId{0}, 1, static_cast<std::uint64_t>(number)};
  BatchContent content;
  content.saved.push_back(
      {key, {seal}, {}, flag::bad_data | 1U << flag::device_shift, &layout, values});
  return encode_batch(flawed::stream, number, seal, content);
}

TEST(PartlyBadRecords, CountInSummariesAndEventsBeneathAnIndex) {
  Rig rig;
  plain::feed(rig, 600, partly_bad_batch);
  ASSERT_GT(rig->base(), flawed::start + 80ms);
  const Quality quality = OwnQuality{OwnQuality::Word{1, 4}};
  const std::vector sensors{SensorId{0}};
  const SummaryQuery summary{.from = flawed::start,
                             .to = flawed::start + 600ms,
                             .sensors = sensors,
                             .channels = {{.picks = {{.quality = quality}}}}};
  const SensorSummary given = std::get<SummaryAnswer>(rig.ask(summary).value().body).sensors.at(0);
  EXPECT_EQ(given.cells.at(0).count, 540);
  EXPECT_EQ(given.cells.at(0).min, 59);
  EXPECT_EQ(given.bad.at(0) - given.spared.at(0), 60);

  const Threshold low{.type = ChannelType::float32,
                      .comparison = Threshold::Comparison::below,
                      .limit = 59.5,
                      .quality = quality};
  const RangeQuery range{.from = flawed::start,
                         .to = rig->base(),
                         .sensors = sensors,
                         .channels = {{.thresholds = {low}}}};
  Records changes;
  ASSERT_TRUE(
      decode_records(std::get<RangeAnswer>(rig.ask(range).value().body).records.span(), changes));
  ASSERT_EQ(changes.size(), 3);
  EXPECT_EQ(changes.stamp[1], flawed::start + 71ms);
}

}  // namespace
}  // namespace freezeframe::storage
