#include "formats/comtrade/timeline.h"

#include <algorithm>

#include "base/fail.h"

namespace freezeframe::formats::comtrade {
namespace {

constexpr Int128 distance(Int128 one, Int128 other) {
  return one < other ? other - one : one - other;
}

}  // namespace

Result<Int128> Timeline::next(std::optional<std::int64_t> number,
                              std::optional<Decimal> timestamp) {
  const std::int64_t step = TRY(step_to(number));
  if (count_ >= config_.samples() && (step != 1 || !numbered_)) {
    return fail(ErrorCode::invalid,
                "there are more samples than the configuration's {}, and this one's number does "
                "not go on from them",
                config_.samples());
  }
  const auto column = timestamp ? timestamp->times(config_.tick_attos) : std::nullopt;
  elapsed_ = TRY(config_.has_rates() ? by_rates(step, column) : by_column(step, column));
  last_column_ = column;
  if (count_++ == 0) first_column_ = column;
  return divide_rounding(elapsed_, attos_per_nano);
}

Result<std::int64_t> Timeline::step_to(std::optional<std::int64_t> number) {
  const auto last = std::exchange(number_, number);
  if (!last || !number || (*number == *last && !numbered_)) return 1;
  numbered_ = true;
  if (*number > *last) return *number - *last;
  // Counters of 16 bits, or of six digits, come round.
  if ((*number == 0 || *number == 1) && (*last == 65'535 || *last == 65'536 || *last == 999'999))
    return 1;
  return fail(ErrorCode::invalid, "its number, {}, is not above the {} of the sample before",
              *number, *last);
}

// From the last sample, each step at the rate of the sample that it leads to.
Int128 Timeline::span_of(std::int64_t steps) const {
  const std::vector<Segment>& segments = config_.segments;
  const std::uint64_t end = position_ + steps;
  auto segment = std::ranges::upper_bound(segments.begin(), segments.end() - 1, position_, {},
                                          &Segment::last_sample);
  Int128 span = 0;
  for (std::uint64_t at = position_; at < end; ++segment) {
    const std::uint64_t stop =
        segment + 1 == segments.end() ? end : std::min(end, segment->last_sample);
    span += segment->period_attos * (stop - std::exchange(at, stop));
  }
  return span;
}

// The rates rule, since real files leave the time column empty, zero or wrong. It only says whether
// a jump in the numbers means that samples were skipped.
Result<Int128> Timeline::by_rates(std::int64_t step, std::optional<Int128> column) {
  if (count_ == 0) {
    position_ = 1;
    return 0;
  }
  const Int128 period = span_of(1);
  const bool column_moves = column && last_column_ && *column != *last_column_;
  if (step > 1 && column_moves) {
    const Int128 moved = *column - *last_column_;
    if (2 * distance(moved, period) < period) {
      step = 1;
    } else if (2 * distance(moved, span_of(step)) >= period) {
      return fail(ErrorCode::invalid, "its number skips {} samples, but its time says otherwise",
                  step - 1);
    }
  }
  const Int128 elapsed = elapsed_ + (step == 1 ? period : span_of(step));
  position_ += step;
  if (column_moves && first_column_) {
    const Int128 off = distance(*column - *first_column_, elapsed);
    if (off > std::max(period, config_.tick_attos)) disagreement_ = std::max(disagreement_, off);
  }
  return elapsed;
}

Result<Int128> Timeline::by_column(std::int64_t step, std::optional<Int128> column) {
  if (!column)
    return fail(ErrorCode::invalid, "the sample has no time, and the record no sampling rate");
  position_ += step;
  if (last_column_ && *column < *last_column_) {
    const Int128 turn = config_.tick_attos << 32;
    if (*last_column_ >= turn || *column < 0 || *last_column_ - *column <= turn / 2)
      return fail(ErrorCode::invalid, "its time is before that of the sample before");
    wrapped_ += turn;
  }
  // The configuration gives the time of the first sample, whatever the column counts from.
  return *column + wrapped_ - first_column_.value_or(*column);
}

Result<> Timeline::finish(std::vector<std::string>& notes) const {
  const std::uint64_t declared = config_.samples();
  if (count_ < declared && position_ != declared) {
    return fail(ErrorCode::invalid,
                "it ends after {} samples, but the configuration has {}: if nothing is missing, "
                "correct that on its line {}",
                count_, declared, config_.count_line);
  }
  if (!config_.has_rates() && count_ > 2 && elapsed_ == 0) {
    return fail(ErrorCode::invalid,
                "all its samples have one time, and the configuration has no sampling rate: give "
                "one on its line {}, and the count 1 above it",
                config_.count_line);
  }
  std::uint64_t sum = 0;
  for (const Segment& segment : config_.segments) sum += segment.last_sample;
  if (config_.segments.size() > 2 && count_ == sum && count_ > declared) {
    return fail(ErrorCode::invalid,
                "it has {} samples, so the configuration's rates up to line {} give their counts "
                "of samples: make each its last sample's number",
                count_, config_.count_line);
  }
  if (count_ > declared) {
    notes.push_back(
        fmt::format("it declares {} samples but holds {}, and all are kept", declared, count_));
  }
  if (position_ > count_) {
    notes.push_back(fmt::format("samples that its numbers skip, and that are left as a gap: {}",
                                position_ - count_));
  }
  if (!config_.has_rates() && first_column_.value_or(0) != 0) {
    notes.emplace_back(
        "its time column does not start at 0, and the first sample is put at the configuration's "
        "first time");
  }
  if (wrapped_ > 0) notes.emplace_back("its time column passes 32 bits, and is counted on");
  if (disagreement_ > 0) {
    const Int128 nanos = std::min<Int128>(disagreement_ / attos_per_nano, INT64_MAX);
    notes.push_back(fmt::format("its time column is up to {} from its rates, which are followed",
                                describe_duration(Duration(static_cast<std::int64_t>(nanos)))));
  }
  return {};
}

}  // namespace freezeframe::formats::comtrade
