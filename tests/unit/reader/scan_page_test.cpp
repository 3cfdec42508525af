#include "reader/scan_page.h"

#include <gmock/gmock.h>

namespace freezeframe::reads {
namespace {

// That release takes the request for a notice, and answers with no page.
TEST(ScanPage, OfALateFeedSaysThatANodeOfRelease08IsTooOld) {
  const Question asked{.query = LateQuery{.want = LateQuery::Want::logged_entries}};
  const auto page = check_page(asked, {.from = NodeId{4}}, nullptr, {});
  ASSERT_FALSE(page);
  EXPECT_EQ(page.error().code, ErrorCode::unavailable);
  EXPECT_THAT(page.error().message, testing::HasSubstr("node 4 runs release 0.8.0"));
}

}  // namespace
}  // namespace freezeframe::reads
