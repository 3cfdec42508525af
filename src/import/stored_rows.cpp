#include "import/stored_rows.h"

#include <algorithm>

#include "base/fail.h"
#include "formats/iec61850/stream.h"
#include "history/late/late_entries.h"
#include "import/hearsay.h"
#include "runtime/clock.h"
#include "text/time_text.h"
#include "wire/amendment_keys.h"

namespace freezeframe {
namespace {

using formats::Recording;

// Expiry goes on during a search, which then starts again.
constexpr int expiries_max = 20;

constexpr Duration same_state_within = 1s;

// A record that was lifted in the store that a file came from may not have been in this one.
Instant earliest_stamp(const Recording& recording) {
  Instant earliest = recording.stamp_of(0);
  for (std::size_t row = 0; row < recording.size(); ++row) {
    if ((recording.flags_of(row) & (flag::lifted | flag::corrected)) == flag::lifted)
      earliest = std::min(earliest, as_instant(recording.times[row]));
  }
  return earliest;
}

Duration shift_of(const Records& records, std::size_t row) {
  return records.stamp[row] - as_instant(records.time[row]);
}

std::size_t first_row_from(const Recording& recording, Instant from) {
  std::size_t first = 0;
  for (std::size_t end = recording.size(); first < end;) {
    const std::size_t middle = first + (end - first) / 2;
    if (recording.stamp_of(middle) < from) {
      first = middle + 1;
    } else {
      end = middle;
    }
  }
  return first;
}

template <class T>
bool is_expired(const Result<T>& read) {
  return !read && read.error().code == ErrorCode::expired;
}

}  // namespace

void StampShifts::add(Duration shift) {
  least = std::min(least, shift);
  greatest = std::max(greatest, shift);
}

// One pass over a sensor's records, in order of their stamps.
class StoredRowFinder::Search {
 public:
  Search(StoredRowFinder& finder, const Recording& recording, const RowsByTime& by_time,
         SensorId sensor, FileClock clock)
      : finder_(finder),
        recording_(recording),
        by_time_(by_time),
        clock_(clock),
        options_(finder.options_),
        corrections_(finder.corrections_[sensor]),
        shifts_(clock.is_right ? StampShifts() : corrections_),
        rows_{std::vector<bool>(recording.size())} {
    options_.sensors = {sensor};
    options_.with_late = true;
  }

  // Empty if the records showed a greater correction than the pass had allowed for.
  Result<std::optional<StoredRows>> run() {
    const Duration margin = finder_.dataset_.max_skew;
    const Duration reach = margin + (recording_.capture.heard ? same_state_within : longest_step());
    const StampShifts allowed{corrections_.least - reach, corrections_.greatest + reach};
    const Instant last = recording_.stamp_of(recording_.size() - 1);
    Instant to = std::min(last + allowed.greatest, std::max(finder_.stable_, last + margin));
    due_ = to + finder_.longest_delay_;
    TRY(read(earliest_stamp(recording_) + allowed.least, to));
    // A record may have been lifted by any amount. But a sensor's are stamped in order, so one that
    // was not, and that came once all the rows' were due, is the last to look at.
    for (Duration step = due_ - to + margin; !has_passed_ && to < finder_.saved_through_;
         step *= 2) {
      const Instant from = to;
      to = std::min(from + step, from < finder_.stable_ ? finder_.stable_ : finder_.saved_through_);
      TRY(read(from, to));
    }
    if (corrections_.least < allowed.least || corrections_.greatest > allowed.greatest)
      return std::nullopt;
    leave_out_the_unseen();
    rows_.follow_records = changes_shared_ > rows_.differing;
    return std::move(rows_);
  }

 private:
  // Between two records with no report missed.
  Duration longest_step() const { return std::max(clock_.period, 2 * clock_.same_within) * 3 / 2; }

  // Reads whatever is kept of (from, to], and notes the rest.
  Result<> read(Instant from, Instant to) {
    for (const Span& kept : finder_.kept_) {
      const Span part{std::max(from, kept.from), std::min(to, kept.to)};
      if (part.from > part.to) continue;
      if (part.from > reached_) TRY(read_last_by(part.from));
      for (const auto& [span, is_lost] : finder_.parts_of(part))
        TRY(is_lost ? read_late_log(span) : read_view(span));
      reached_ = part.to;
    }
    return {};
  }

  Result<> read_view(Span span) {
    return finder_.reader_.range(span.from, span.to, options_, [this](const Records& records) {
      take(records);
      return Result<>();
    });
  }

  Result<> read_late_log(Span span) {
    ReadOptions options = options_;
    options.with_late = false;
    const auto take_shown = [this](const Records& records, std::span<const Verdict> reasons) {
      for (std::size_t row = 0; row < records.size(); ++row) {
        if (storage::is_shown(reasons[row], records.stamp[row])) take_row(records, row);
      }
      return Result<>();
    };
    return finder_.reader_.rejected(span.from, span.to, options, take_shown);
  }

  // A picture still shows a sensor's last record from before the span that is kept. Only between
  // that and what was read before can there be records that no read shows.
  Result<> read_last_by(Instant at) {
    ReadOptions options = options_;
    Instant last = beginning_of_time;
    // A late record would hide the saved one before it, which the final view still shows.
    for (const bool with_late : {true, false}) {
      options.with_late = with_late;
      const auto records = TRY(finder_.reader_.at(finder_.last_shown_by(at), options)).records;
      if (records->empty() || records->stamp[0] <= reached_) break;
      take(*records);
      last = std::max(last, records->stamp[0]);
      if ((records->flags[0] & flag::late) == 0) break;
    }
    const auto starts_there = [&](const Span& kept) { return kept.from == at; };
    if (last > reached_ && std::ranges::any_of(finder_.kept_, starts_there))
      hidden_.push_back({reached_, last});
    return {};
  }

  void take(const Records& records) {
    finder_.note_corrections(records);
    for (std::size_t row = 0; row < records.size(); ++row) take_row(records, row);
  }

  void take_row(const Records& records, std::size_t row) {
    const std::uint32_t flags = records.flags[row];
    has_passed_ |= records.stamp[row] > due_ && (flags & (flag::lifted | flag::late)) == 0;
    if (const auto& heard = recording_.capture.heard) match_by_state(records, row, heard->first);
    if (clock_.is_right && (flags & flag::corrected) != 0) {
      match_by_stamp(records, row);
    } else {
      match_by_time(records, row);
    }
  }

  void match_by_time(const Records& records, std::size_t row) {
    if ((records.flags[row] & (flag::corrected | flag::lifted)) != 0)
      shifts_.add(shift_of(records, row));
    const Duration within = std::max(clock_.same_within, by_time_.rounding());
    // A sensor with no rate has a series only from another file.
    const bool are_series =
        clock_.is_series &&
        (clock_.period > 0s ||
         is_amendment({records.sensor[row], records.session[row], records.seq[row]}));
    for (const std::size_t own :
         by_time_.of_report(records.time[row], records.flags[row], records.values_of(row), within,
                            by_time_.rounding(), are_series)) {
      if (leave_out(own)) compare(own, records.values_of(row));
    }
  }

  // False if it was already.
  bool leave_out(std::size_t row) {
    if (rows_.left_out[row]) return false;
    rows_.left_out[row] = true;
    ++rows_.found;
    return true;
  }

  // Two listeners time their observations of a GOOSE state differently, but its stNum names it. And
  // a change from before the capture is known better by whoever was listening then.
  void match_by_state(const Records& records, std::size_t row, SensorTime heard_from) {
    const auto is_silent = [](std::uint32_t flags) {
      return (flags & formats::iec61850::status::silent) != 0;
    };
    const SensorTime time = records.time[row];
    for (const std::size_t own : by_time_.near(time, same_state_within)) {
      if (is_silent(recording_.flags_of(own)) == is_silent(records.flags[row]) &&
          std::ranges::equal(recording_.values_of(own), records.values_of(row)))
        leave_out(own);
    }
    if (!is_silent(records.flags[row]) && begins_with_hearsay(recording_) &&
        time >= recording_.times[0] && time < heard_from)
      leave_out(0);
  }

  // A record covers half a period to either side, and back to the one before it if no report was
  // missed between them. So the rows that are left are those in the sensor's gaps.
  void match_by_stamp(const Records& records, std::size_t row) {
    // A lift hides a record's correction, which is then much as the one before.
    if ((records.flags[row] & flag::lifted) == 0) last_correction_ = shift_of(records, row);
    const Instant stamp = records.stamp[row];
    const Instant at = std::min(
        stamp, as_instant(records.time[row]) + last_correction_.value_or(corrections_.least));
    if (!last_correction_ || clock_.period == Duration()) {
      const Duration margin = finder_.dataset_.max_skew + clock_.period;
      rows_.in_doubt |= stamp + margin >= recording_.stamp_of(0) &&
                        at - margin <= recording_.stamp_of(recording_.size() - 1);
      return;
    }
    const Duration half = clock_.period / 2;
    shifts_.add(-half);
    shifts_.add(stamp - at + half);
    const Instant before = std::exchange(last_covered_, at);
    const Instant from = before >= at - longest_step() ? std::min(before, at - half) : at - half;
    for (std::size_t own = first_row_from(recording_, from);
         own < recording_.size() && recording_.stamp_of(own) < at + half; ++own)
      leave_out(own);
  }

  void compare(std::size_t row, ByteSpan stored) {
    if (!std::ranges::equal(recording_.values_of(row), stored)) {
      ++rows_.differing;
    } else if (row > 0 && !std::ranges::equal(recording_.values_of(row - 1), stored)) {
      ++changes_shared_;
    }
  }

  void leave_out_the_unseen() {
    for (std::size_t row = 0; row < recording_.size() && !hidden_.empty(); ++row) {
      const Instant time = as_instant(recording_.times[row]);
      const auto may_hide_it = [&](const Span& hidden) {
        return time + shifts_.greatest > hidden.from && time + shifts_.least <= hidden.to;
      };
      if (rows_.left_out[row] || std::ranges::none_of(hidden_, may_hide_it)) continue;
      rows_.left_out[row] = true;
      ++rows_.unseen;
    }
  }

  StoredRowFinder& finder_;
  const Recording& recording_;
  const RowsByTime& by_time_;
  const FileClock clock_;
  ReadOptions options_;
  const StampShifts& corrections_;
  StampShifts shifts_;  // By corrections and by lifts.
  StoredRows rows_;
  std::uint64_t changes_shared_ =
      0;  // Rows that have their record's values, and not the last row's.
  Instant reached_ = beginning_of_time;
  std::vector<Span> hidden_;  // Where the sensor may have had records that no read shows.
  std::optional<Duration> last_correction_;
  Instant last_covered_ = beginning_of_time;  // The true time of the last corrected record.
  Instant due_;
  bool has_passed_ = false;
};

StoredRowFinder::StoredRowFinder(Reader& reader, DatasetHead dataset, Duration longest_delay,
                                 ReadOptions options)
    : reader_(reader),
      dataset_(std::move(dataset)),
      longest_delay_(longest_delay),
      options_(std::move(options)) {}

std::vector<StoredRowFinder::Part> StoredRowFinder::parts_of(Span span) const {
  std::vector<Part> parts;
  for (const auto& [after, through] : dataset_.lost_spans()) {
    if (after >= span.to || through < span.from) continue;
    if (after > span.from) parts.push_back({{std::exchange(span.from, after), after}});
    parts.push_back({{span.from, std::min(through, span.to)}, true});
    if (through >= span.to) return parts;
    span.from = through;
  }
  parts.push_back({span});
  return parts;
}

Instant StoredRowFinder::last_shown_by(Instant at) const {
  const std::vector<LostSpan> spans = dataset_.lost_spans();
  for (std::size_t place = spans.size(); place-- > 0;) {
    const LostSpan& lost = spans[place];
    if (at > lost.after && at <= lost.through) at = lost.after;
  }
  return at;
}

// One record of each part at most is read.
Result<bool> StoredRowFinder::has_expired(Instant from, Instant to) {
  for (const Part& part : parts_of({from, to})) {
    Span span = part.span;
    // Its late log is kept no longer than the instant after it.
    while (part.is_lost && last_shown_by(span.to) != span.to) {
      const auto is_over_it = [&](const LostSpan& lost) { return lost.through >= span.to; };
      const std::vector<LostSpan> spans = dataset_.lost_spans();
      span.from = span.to = std::ranges::find_if(spans, is_over_it)->through + 1ns;
    }
    bool has_begun = false;
    const Result<> read =
        reader_.range(span.from, span.to, options_, [&](const Records&) -> Result<> {
          has_begun = true;
          return fail(ErrorCode::failed, "that is enough");
        });
    if (has_begun) continue;
    if (is_expired(read)) return true;
    TRY(read);
  }
  return false;
}

// What is kept is the holds, and everything from some horizon on.
Result<> StoredRowFinder::find_kept_spans() {
  Instant horizon = TRY(reader_.stable(options_));
  const Instant stable = horizon;
  for (Instant gone = kept_.back().from - 1ns; gone + 1ns < horizon;) {
    const Instant middle = gone + (horizon - gone) / 2;
    (TRY(has_expired(middle, stable)) ? gone : horizon) = middle;
  }
  std::vector<Span> spans{{horizon, end_of_time}};
  for (const EventHold& hold : reader_.fetch_dataset()->holds) {
    if (hold.from < horizon && !TRY(has_expired(hold.from, std::min(hold.to, horizon))))
      spans.push_back({hold.from, hold.to});
  }
  std::ranges::sort(spans, {}, &Span::from);
  kept_.clear();
  for (const Span& span : spans) {
    if (kept_.empty() || span.from > kept_.back().to) kept_.push_back(span);
    kept_.back().to = std::max(kept_.back().to, span.to);
  }
  return {};
}

Result<> StoredRowFinder::check_is_kept(Instant first, Instant last) {
  if (!TRY(has_expired(first, last))) return {};
  return fail(ErrorCode::expired,
              "its rows from {} to {} reach past the retention, and no hold covers them all",
              format_instant(first), format_instant(last));
}

void StoredRowFinder::note_corrections(const Records& records) {
  for (std::size_t row = 0; row < records.size(); ++row) {
    if ((records.flags[row] & flag::corrected) != 0)
      corrections_[records.sensor[row]].add(shift_of(records, row));
  }
}

// A sensor may have no record near its rows' times, since all are stamped far from them.
Result<Instant> StoredRowFinder::catch_up() {
  stable_ = TRY(reader_.stable(options_));
  saved_through_ = std::max(wall_now(), stable_) + dataset_.max_skew;
  note_corrections(*TRY(reader_.at(last_shown_by(stable_), options_)).records);
  return stable_;
}

Result<Duration> StoredRowFinder::correction_by(SensorId sensor, Instant at) {
  ReadOptions options = options_;
  options.sensors = {sensor};
  note_corrections(*TRY(reader_.at(last_shown_by(at), options)).records);
  return std::max(-corrections_[sensor].least, corrections_[sensor].greatest);
}

Result<std::optional<OwnRecord>> StoredRowFinder::own_record_by(SensorId sensor, Instant at) {
  ReadOptions options = options_;
  options.sensors = {sensor};
  for (const bool with_late : {true, false}) {
    options.with_late = with_late;
    const auto records = TRY(reader_.at(last_shown_by(at), options)).records;
    if (records->empty() || is_amendment({sensor, records->session[0], records->seq[0]})) continue;
    note_corrections(*records);
    return OwnRecord{records->time[0], records->stamp[0],
                     (records->flags[0] & flag::corrected) != 0};
  }
  return std::nullopt;
}

Result<std::optional<OwnRecord>> StoredRowFinder::latest_own_record(SensorId sensor) {
  return own_record_by(sensor, stable_);
}

Result<StoredRows> StoredRowFinder::find(const Recording& recording, const RowsByTime& by_time,
                                         SensorId sensor, FileClock clock) {
  for (int expiries = 0;;) {
    auto rows = Search(*this, recording, by_time, sensor, clock).run();
    if (is_expired(rows) && ++expiries <= expiries_max) {
      TRY(find_kept_spans());
      TRY(check_is_kept(recording.stamp_of(0), recording.stamp_of(recording.size() - 1)));
    } else if (std::optional<StoredRows> found = TRY(std::move(rows))) {
      return std::move(*found);
    }
  }
}

}  // namespace freezeframe
