// When each sample of a COMTRADE record was taken, from its rates, numbers and time column.
#pragma once

#include "formats/comtrade/config.h"

namespace freezeframe::formats::comtrade {

class Timeline {
 public:
  explicit Timeline(const RecordConfig& config) : config_(config) {}

  // The nanoseconds from the record's start to its next sample. Fails if the sample's number and
  // time leave that in doubt.
  Result<Int128> next(std::optional<std::int64_t> number, std::optional<Decimal> timestamp);

  // Fails if samples are missing at the end. Otherwise adds notes on all that was odd.
  Result<> finish(std::vector<std::string>& notes) const;

 private:
  Result<std::int64_t> step_to(std::optional<std::int64_t> number);
  Result<Int128> by_rates(std::int64_t step, std::optional<Int128> column);
  Result<Int128> by_column(std::int64_t step, std::optional<Int128> column);
  Int128 span_of(std::int64_t steps) const;

  const RecordConfig& config_;
  std::uint64_t count_ = 0;
  std::uint64_t position_ = 0;  // Of the last sample, from 1. It counts skipped samples too.
  std::optional<std::int64_t> number_;
  bool numbered_ = false;  // Some recorders give every sample one number.

  // In attoseconds.
  Int128 elapsed_ = 0;
  std::optional<Int128> first_column_;
  std::optional<Int128> last_column_;
  Int128 wrapped_ = 0;
  Int128 disagreement_ = 0;
};

}  // namespace freezeframe::formats::comtrade
