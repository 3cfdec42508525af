#include "directory/report_board.h"

#include <gtest/gtest.h>

namespace freezeframe::directory {
namespace {

TEST(ReportBoard, CountsNamesAgainstItsSize) {
  ReportBoard board;
  Now now{{}, Uptime(1h)};
  for (char letter = 'a'; letter <= 'z'; ++letter, now.steady += 1ms) {
    board.put({.dataset = "live", .gateway = std::string(4 << 20, letter)}, now);
  }
  EXPECT_EQ(board.list(now).items.size(), 3);
}

}  // namespace
}  // namespace freezeframe::directory
