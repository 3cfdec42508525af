// Marks a test that shows a known fault. Remove the mark with the fault.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <utility>

namespace freezeframe {

// Declared first in a test's body, it lets the test pass only if the rest of the body fails, and
// the message of its first failure has the given text. A set-up that has broken is thus noticed.
class ExpectedToFail {
 public:
  explicit ExpectedToFail(std::string with) : with_(std::move(with)) {
    reporter_.emplace(&results_);
  }
  ExpectedToFail(const ExpectedToFail&) = delete;
  ExpectedToFail& operator=(const ExpectedToFail&) = delete;

  ~ExpectedToFail() {
    reporter_.reset();
    for (int each = 0; each < results_.size(); ++each) {
      const testing::TestPartResult& result = results_.GetTestPartResult(each);
      if (!result.failed()) continue;
      EXPECT_NE(std::string(result.message()).find(with_), std::string::npos)
          << "this test is expected to fail with \"" << with_ << "\", but failed otherwise:\n"
          << result;
      return;
    }
    ADD_FAILURE() << "this test is marked as expected to fail, but it passed";
  }

 private:
  std::string with_;
  testing::TestPartResultArray results_;
  std::optional<testing::ScopedFakeTestPartResultReporter> reporter_;
};

}  // namespace freezeframe
