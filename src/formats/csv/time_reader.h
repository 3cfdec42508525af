// Turns the time cells of a row into a time.
#pragma once

#include "formats/csv/columns.h"
#include "formats/csv/date.h"
#include "formats/csv/fractions.h"
#include "formats/decimal.h"

namespace freezeframe::formats {

// The unit in which a number is a time from 1995 to 2100. No number is so in two.
std::optional<TimeUnit> unit_by_size(const Decimal& number);

// Copies are independent, so each thread may have its own.
class TimeReader {
 public:
  struct Reading {
    SensorTime time;
    bool leap_second = false;
    Duration repeat{};  // If clocks went back, it may equally be this much later.
    Fraction fraction;
  };

  // Reads as many of the rows as it takes to be sure of the unit, or of the order of day and month.
  // A bad row is left for `read` to name.
  static Result<TimeReader> plan(const CsvHeader& header, const CsvColumns& columns,
                                 const FileOptions& options);

  // The row must have the columns.
  Result<Reading> read(const Cells& row);

  // What the rows so far have needed.
  struct Needs {
    bool zone = false;
    bool date_order = false;
    bool start = false;  // They are times of day.
  };
  const Needs& needs() const { return needs_; }

  bool reads_numbers() const { return unit_.has_value(); }

  // Whether a time's cell may have decimals of a second.
  bool reads_fractions() const { return !unit_ || unit_ == TimeUnit::s; }

  // From a midnight, times of day are read on this zone's wall, and so follow any change of the
  // clocks. From any other start they are how much time has passed.
  std::optional<Zone> wall_of_start() const {
    return day_of_start_ ? std::optional(local_zone()) : std::nullopt;
  }

 private:
  Zone local_zone() const {
    return headed_zone_.value_or(options_->zone.value_or(absl::UTCTimeZone()));
  }
  Result<> plan_numbers(const Cells& row, const Decimal& number);
  Result<> plan_dates(RowReader body);
  std::optional<WrittenTime> scan(const Cells& row) const;
  Result<std::optional<Decimal>> number_in(const Cells& row, std::size_t part) const;
  Result<Int128> read_fraction(const Cells& row, Int128 whole) const;
  Result<Reading> read_as_spelled(const Cells& row);
  Result<Reading> read_number(const Cells& row);
  Result<Reading> read_written(const Cells& row);
  Result<Int128> start_of_minute(const Cells& row, const WrittenTime& written);
  Result<Int128> nanos_of_local(absl::CivilMinute minute);
  void remember_minute(const Cells& row, SensorTime start);
  std::optional<SensorTime> read_in_known_minute(const Cells& row) const;

  const FileOptions* options_ = nullptr;
  std::vector<std::size_t> columns_;
  std::vector<char> marks_;
  bool parted_by_commas_ = false;
  std::optional<Zone> headed_zone_;
  std::optional<absl::CivilDay> day_of_start_;
  std::uint32_t time_base_ = 1;
  std::optional<TimeUnit> unit_;    // Empty if the times are written out.
  std::optional<DateOrder> order_;  // Empty if the first dates showed their own.
  Needs needs_;

  // A look-up in a zone is slow, and most rows share their minute with the last.
  std::optional<absl::CivilMinute> last_minute_;
  Int128 last_minute_nanos_ = 0;
  Duration last_minute_repeat_{};

  // So is reading a date. This is all of the last written time but its seconds.
  struct KnownMinute {
    std::string_view date;  // The first cell, if there are two.
    std::string_view before;
    std::string_view after;
    SensorTime start;
  };
  std::optional<KnownMinute> known_minute_;
};

}  // namespace freezeframe::formats
