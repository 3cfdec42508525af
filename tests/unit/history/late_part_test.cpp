#include "history/late/late_part.h"

#include <gtest/gtest.h>

namespace freezeframe::storage {
namespace {

TEST(LatePart, HoldsMoreRecordsThanFitInOneTable) {
  const Layout layout{field_of(ChannelType::float32, 0)};
  Records records;
  std::vector<Verdict> reasons;
  for (std::uint8_t seq = 0; seq < 10; ++seq) {
    const Bytes values(sizeof(float), seq);
    records.push_back({{SensorId{1}, 1, seq},
                       {Instant{Duration{seq}}},
                       SensorTime{Duration{seq}},
                       0,
                       &layout,
                       values});
    reasons.push_back(seq % 3 == 0 ? Verdict::future : Verdict::late);
  }
  for (const std::size_t table_max : {1, 3, 5, 9, 10}) {
    Bytes bytes;
    put_late_part(bytes, records, reasons, table_max);
    Records read;
    std::vector<Verdict> read_reasons;
    ASSERT_TRUE(get_late_part(bytes, read, read_reasons));
    EXPECT_EQ(encoded(read), encoded(records)) << table_max;
    EXPECT_EQ(read_reasons, reasons);
  }
}

}  // namespace
}  // namespace freezeframe::storage
