#include "reader/window_decoder.h"

#include <gtest/gtest.h>

#include "wire/records_encoding.h"

namespace freezeframe::reads::window_decoder_test {
namespace {

constexpr std::size_t rows = 5000;

// Only its first record is wide.
ScanWindow::Part part_of(SensorId sensor) {
  const Layout wide(16'000, field_of(ChannelType::float64));
  const Layout narrow{field_of(ChannelType::float32)};
  const Bytes values(size_of(wide));
  Records records;
  for (std::size_t row = 0; row < rows; ++row) {
    const Layout& layout = row == 0 ? wide : narrow;
    records.push_back({{sensor, 0, row},
                       {Instant(1s * row)},
                       {},
                       0,
                       &layout,
                       ByteSpan(values).first(size_of(layout))});
  }
  auto page = std::make_shared<ScanPage>();
  page->bytes = SharedBytes(encoded(records));
  EXPECT_TRUE(page->records.parse(page->bytes.span()));
  return {page, {}, rows};
}

TEST(WindowDecoder, OneWideRecordMakesNoOtherPageShortOrHeavy) {
  for (const std::uint32_t groups : {1, 2}) {
    ScanWindow window;
    for (std::uint32_t group = 0; group < groups; ++group)
      window.parts.push_back(part_of(SensorId{group}));
    WindowDecoder decoder;
    const std::span<RecordPage> pages = decoder.pages_of(window).value();
    ASSERT_EQ(pages.size(), groups + 1);
    std::size_t given = 0;
    for (const RecordPage& page : pages) {
      EXPECT_EQ(page.records.layouts.size(), given == 0 ? 2 : 1);
      given += page.records.size();
    }
    EXPECT_EQ(given, groups * rows);
  }
}

}  // namespace
}  // namespace freezeframe::reads::window_decoder_test
