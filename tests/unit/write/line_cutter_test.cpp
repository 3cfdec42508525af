#include "write/line_cutter.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace freezeframe {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Cutting : testing::Test {
  std::vector<std::string> lines;
  LineCutter::Each note = [this](std::size_t number, std::optional<std::string_view> text) {
    if (text != "") lines.push_back(fmt::format("{}: {}", number, text.value_or("too long")));
  };
  LineCutter cutter{true, note};
};

TEST_F(Cutting, GivesTheSameLinesHoweverTheReadsAreCut) {
  const std::string_view text =
      "a s=\"one\nb v=2\n\\\"\",t=\"\n\" 3\n# s=\"\nc s=\"open\nd,t=\"x v=1\ne s=\"x\"";
  for (std::size_t size = 1; size <= text.size(); ++size) {
    LineCutter own(true, note);
    for (std::size_t at = 0; at < text.size(); at += size) own.add(text.substr(at, size));
    own.end();
    EXPECT_THAT(std::exchange(lines, {}),
                ElementsAre("1: a s=\"one\nb v=2\n\\\"\",t=\"\n\" 3", "5: # s=\"", "6: c s=\"open",
                            "7: d,t=\"x v=1", "8: e s=\"x\""))
        << size;
  }
}

TEST_F(Cutting, AQuoteThatStaysOpenHoldsTheNextLinesOnlyForAWhile) {
  cutter.add("a s=\"open\nb v=1\n");
  cutter.waited(LineCutter::quote_awaited / 2);
  cutter.add("c v=2\n");
  EXPECT_THAT(lines, IsEmpty());
  cutter.waited(LineCutter::quote_awaited / 2);
  EXPECT_THAT(lines, ElementsAre("1: a s=\"open", "2: b v=1", "3: c v=2"));
  EXPECT_FALSE(cutter.unfinished());
}

TEST_F(Cutting, AnOpenQuoteBeforeALongInputCostsNoOtherLine) {
  cutter.add("a s=\"open\n");
  const std::string line = std::string(1 << 20, 'b') + " v=1\n";
  for (int each = 0; each < 17; ++each) cutter.add(line);
  EXPECT_EQ(lines.size(), 18);
}

TEST_F(Cutting, ALineThatIsTooLongIsOneLine) {
  cutter.add(std::string(LineCutter::line_size_max + 1, 'a'));
  cutter.add("rest\nb v=1\n");
  EXPECT_THAT(lines, ElementsAre("1: too long", "2: b v=1"));
}

}  // namespace
}  // namespace freezeframe
