// Marks a test that shows a known fault. Remove the mark with the fault.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <optional>

namespace freezeframe {

// Declared first in a test's body, it lets the test pass only if the rest of the body fails.
class ExpectedToFail {
 public:
  ExpectedToFail() { reporter_.emplace(&results_); }
  ExpectedToFail(const ExpectedToFail&) = delete;
  ExpectedToFail& operator=(const ExpectedToFail&) = delete;

  ~ExpectedToFail() {
    reporter_.reset();
    for (int each = 0; each < results_.size(); ++each) {
      if (results_.GetTestPartResult(each).failed()) return;
    }
    ADD_FAILURE() << "this test is marked as expected to fail, but it passed";
  }

 private:
  testing::TestPartResultArray results_;
  std::optional<testing::ScopedFakeTestPartResultReporter> reporter_;
};

}  // namespace freezeframe
