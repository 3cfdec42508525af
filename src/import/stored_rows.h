// Finds which of a file's rows a live dataset has already, so that an amendment adds only the rest.
// Expiry hides parts of the past, and a row whose record could lie in one is never taken for new.
#pragma once

#include <map>

#include "freezeframe/reader.h"
#include "import/rows_by_time.h"

namespace freezeframe {

struct StoredRows {
  std::vector<bool> left_out;   // For each row.
  std::uint64_t found = 0;      // Of those, how many have a record.
  std::uint64_t differing = 0;  // Of these, how many have other values than it.
  std::uint64_t unseen = 0;     // The rest, which may have a record that has expired.
  // The rows change just where the records of their times do, so one clock timed both.
  bool follow_records = false;
  // With a right clock: a corrected record lies among the rows, and nothing shows which it covers.
  bool in_doubt = false;
};

// Whose clock gave a file its times. The sensor's own gives a row the time of its record. A right
// one shares no time with a corrected record, so each of those covers the rows around its stamp.
struct FileClock {
  bool is_right = false;
  Duration period{};  // Of the sensor's reports. Zero if it has no rate.
  // A row that is nearer than this to a record is that report, though another recorder timed it,
  // if it has the record's values or the file has a row for each period.
  Duration same_within{};
  bool is_series = false;
};

// How far a sensor's stamps have been seen to lie from its times. It may be any distance.
struct StampShifts {
  Duration least{};
  Duration greatest{};

  void add(Duration shift);
};

// A record that a sensor's own writer has sent, and that no file has added.
struct OwnRecord {
  SensorTime time;
  Instant stamp;
  bool is_corrected = false;
};

// Its calls block, and fail as a read does.
class StoredRowFinder {
 public:
  // `longest_delay` is the most by which a saved record may have followed its time.
  StoredRowFinder(Reader& reader, DatasetHead dataset, Duration longest_delay, ReadOptions options);

  // Fails as `expired` unless reads can show every instant of the span.
  Result<> check_is_kept(Instant first, Instant last);

  // `find` covers every record that was saved before the last call of this. Gives a stable instant.
  Result<Instant> catch_up();

  // The greatest correction of the sensor's clock, either way, that its record at that instant or
  // any that was read before has shown.
  Result<Duration> correction_by(SensorId sensor, Instant at);

  // The sensor's latest by that instant, saved or late. A file's row may hide a late one.
  Result<std::optional<OwnRecord>> own_record_by(SensorId sensor, Instant at);
  Result<std::optional<OwnRecord>> latest_own_record(SensorId sensor);

  // The recording is sorted, and has the sensor's channels.
  Result<StoredRows> find(const formats::Recording& recording, const RowsByTime& by_time,
                          SensorId sensor, FileClock clock);

 private:
  class Search;
  struct Span {
    Instant from;
    Instant to;
  };

  // A restore may have left out some instants. Only the late log has anything of those.
  struct Part {
    Span span;
    bool is_lost = false;
  };

  std::vector<Part> parts_of(Span span) const;
  Instant last_shown_by(Instant at) const;
  Result<bool> has_expired(Instant from, Instant to);
  Result<> find_kept_spans();
  void note_corrections(const Records& records);

  Reader& reader_;
  const DatasetHead dataset_;
  const Duration longest_delay_;
  const ReadOptions options_;
  std::vector<Span> kept_{{beginning_of_time, end_of_time}};  // Rising, and apart.
  std::map<SensorId, StampShifts> corrections_;
  Instant stable_;
  Instant saved_through_;  // No record that was saved by then has a later stamp.
};

}  // namespace freezeframe
