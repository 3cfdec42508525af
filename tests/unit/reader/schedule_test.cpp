#include "reader/schedule.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/host.h"

namespace freezeframe::reads {
namespace {

constexpr Instant second{1'800'000'000s};

TEST(ReportSchedule, EachFrameIsInExactlyOnePictureHoweverItsTimeIsRounded) {
  for (const int rate : {1, 10, 25, 30, 50, 60, 120, 240}) {
    const ReportSchedule schedule = ReportSchedule::of(rate).value();
    const std::int64_t first = schedule.first_after(second - 1ns);
    for (int frame = 0; frame < rate; ++frame) {
      for (const double base : {1e3, 1e6, 16'777'215.0}) {
        for (const double ticks :
             {std::floor(frame * base / rate), std::ceil(frame * base / rate)}) {
          const Instant time = second + Duration(std::llround(ticks / base * 1e9));
          EXPECT_LE(time, schedule.instant_of(first + frame)) << rate;
          EXPECT_GT(time, schedule.instant_of(first + frame - 1)) << rate;
        }
      }
    }
  }
}

TEST(ReportSchedule, ResumesFromAReportsTimeOrItsInstant) {
  for (const double rate : {0.333, 12.5, 60.0, 1000.0}) {
    const ReportSchedule schedule = ReportSchedule::of(rate).value();
    const std::int64_t first = schedule.first_after(second);
    for (std::int64_t report = first; report < first + 100; ++report) {
      EXPECT_EQ(schedule.first_after(schedule.time_of(report)), report + 1);
      EXPECT_EQ(schedule.first_after(schedule.instant_of(report)), report + 1);
    }
  }
  const ReportSchedule slow = ReportSchedule::of(0.333).value();
  EXPECT_EQ(slow.time_of(slow.first_after(second)), second + 3s);
}

TEST(ReportSchedule, RefusesARateOutOfRange) {
  for (const double rate : {0.0, -1.0, 1001.0, std::nan("")}) {
    EXPECT_EQ(ReportSchedule::of(rate).error().code, ErrorCode::usage);
  }
}

}  // namespace
}  // namespace freezeframe::reads
