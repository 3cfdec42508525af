// Checks answers against what was sent and what the gateways were told. It uses nothing of the
// store's read path: only the fleet's pure functions and a SensorFacts for each sensor.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <mutex>

#include "bench/check/expected_digests.h"
#include "bench/check/outages.h"
#include "bench/check/sensor_facts.h"
#include "bench/load/fleet_ids.h"
#include "bench/report/histogram.h"
#include "freezeframe/reader.h"

namespace freezeframe::bench {

using Selection = std::shared_ptr<const std::vector<SensorIndex>>;  // Ascending.

// Why a read was made.
enum class ReadPurpose : std::uint8_t { measured, warm_up, recheck, read_back };

// A picture at `through`, or the range (`from`, `through`].
struct Answer {
  Selection sensors;
  std::optional<Elapsed> from;
  Elapsed through{};
  Elapsed received{};
  std::shared_ptr<const Records> records;
  std::optional<Digest> digest;  // In place of the records.
  ReadPurpose purpose = ReadPurpose::measured;
  std::optional<Instant> revision;  // If it is with late records.
  Elapsed asked{};                  // Before that was chosen.
};

// Counts of records are of those taken after the warm-up, each once. Faults count at any time.
struct Findings {
  // Without `unknown`, which settles nothing.
  static constexpr std::size_t verdict_count = raw(Verdict::invalid) + 1;
  static constexpr std::size_t examples_max = 10;

  std::uint64_t taken = 0;
  std::uint64_t lost_on_the_way = 0;
  std::array<std::uint64_t, verdict_count> verdicts{};
  std::uint64_t stored_unacked = 0;
  std::uint64_t saved_bytes = 0;
  std::uint64_t on_time_rejected = 0;
  std::uint64_t on_time_rejected_with_reason = 0;  // Among those: no promise was broken.
  std::uint64_t rejected_in_outage = 0;
  std::uint64_t without_verdict = 0;  // Nor shown by an answer, and no death accounts for it.

  std::uint64_t records_checked = 0;
  std::uint64_t late_records_checked = 0;
  std::uint64_t records_read_back = 0;
  std::uint64_t lost_saved = 0;
  std::uint64_t wrong_verdicts = 0;  // Those that contradict an answer or each other.
  std::uint64_t links_checked = 0;
  std::uint64_t effects_without_cause = 0;
  std::uint64_t effects_wrongly_rejected = 0;  // Their causes came in time, and are saved.
  Histogram stamp_error;  // Against true time, for one saved record in sixteen.
  std::vector<std::string> examples;

  std::uint64_t saved() const { return verdicts[raw(Verdict::saved)]; }
  std::uint64_t rejected() const;
  void merge(const Findings& other);
  void note(std::string example);
};

// P5 for each link of each chain. An effect that is stored needs a stored cause with a lower stamp;
// then no snapshot at any instant holds the one without the other. Shared by all checkers.
class Links {
 public:
  struct End {
    std::optional<Moment> stamp;
    bool not_stored = false;  // If it has neither, its outcome is unknown.
    bool cause_rejected = false;
    Elapsed arrival{};
    bool in_outage = false;  // It arrived in one that ended its gateway's stream.
  };

  // Each link is posted twice, by its cause and by its effect, and checked the second time.
  void post(const Fleet& fleet, SensorIndex cause_sensor, Number cause_number, bool by_cause,
            End end, Findings& findings);

 private:
  std::mutex mutex_;
  std::map<std::pair<SensorIndex, Number>, End> halves_;
};

// Has the sensors for which `share_of` says `share`, or all if that is empty. One thread may use
// it.
class AnswerChecker {
 public:
  AnswerChecker(const Fleet& fleet, const FleetIds& ids, Links& links, std::uint32_t share = 0,
                std::span<const std::uint32_t> share_of = {});

  void on_outage(const Outage& outage);

  void on_death(const Death& death) { outages_[death.gateway].add(death); }

  // The gateway's own clock may be off by so much more, and so may its idea of what is on time.
  void on_wrong_clock(std::uint32_t gateway, Duration by) { clock_errors_[gateway] += by; }

  void on_verdicts(const VerdictRuns& runs, Elapsed told_at = {});

  // Whether the answer is right, as far as this checker's sensors go. `like_last_picture` says that
  // it is a picture, and asks for and shows the very same sensors as the last.
  bool check(const Answer& answer, bool like_last_picture = false);

  // This checker's share of a digest, from the records that are known to be stored.
  HashSum hash_up_to(Elapsed time);

  // No answer about anything earlier will follow.
  void retire_before(Elapsed time);

  const Findings& so_far() const { return findings_; }
  Findings finish();

 private:
  struct Entry {
    SensorFacts facts;
    SensorIndex sensor;
    Number measured_first;
    Number measured_end;
    std::uint32_t hops_retired = 0;
    NumberSet cause_rejected;
    std::map<Number, Elapsed>
        logged;          // When it was told of each that a view with late records shows.
    NumberSet declined;  // As `overloaded` or `unknown`, which are verdicts but settle nothing.
    // Valid while `asked_in` is the serial number of the answer being checked.
    std::uint64_t asked_in = 0;
    Number shown_end = 0;

    bool measures(Number number) const { return number >= measured_first && number < measured_end; }
  };

  // This checker's part of an answer.
  struct Share {
    using Row = std::pair<std::size_t, Entry*>;  // With no entry for a stranger.

    std::vector<Entry*> asked;
    std::vector<Row> rows;
    bool one_row_each = false;
  };

  Entry* entry_of(SensorIndex sensor);
  void find_share(const Answer& answer, Share& share);
  static void prefetch(const Records& records, std::span<const Share::Row> next);
  void on_saved(Entry& entry, Number number, Lift lift);
  void on_plainly_saved(Entry& entry, Number first, Number end);
  void count_saved(const Entry& entry, Number first, Number end, Lift lift);
  void add_to_digests(const Entry& entry, Number number, Lift lift);
  void on_not_stored(Entry& entry, Number number, Outcome outcome);
  Elapsed arrival_of(const Entry& entry, Number number) const;
  Duration delay_of(const Entry& entry, Number number) const;
  bool is_on_time(const Entry& entry, Number number) const;
  bool in_outage(const Entry& entry, Number number) const;
  bool clocks_excuse(const Entry& entry, Number number, Verdict verdict) const;
  void check_timeliness(const Entry& entry, Number number, Verdict verdict);
  void blame_verdict(const Entry& entry, Number number, std::string_view why);
  bool check_row(const Answer& answer, std::size_t row, Entry& entry);
  const char* flaw_in(const Records& records, std::size_t row, const Entry& entry,
                      std::uint32_t added_flags = 0);
  void open(Entry& entry) const;

  // late_answers.cpp
  bool check_with_late(const Answer& answer);
  const char* flaw_in_late(const Answer& answer, std::size_t row, const Entry& entry);

  bool check_gap(const Answer& answer, Entry& entry, Number end);
  bool blame(const Answer& answer, SensorIndex sensor, std::uint64_t number, std::string_view why);

  void count_missing_verdicts(const Entry& entry);
  void retire_hops(Entry& entry, Elapsed time);

  const Fleet& fleet_;
  const FleetIds& ids_;
  Links& links_;
  bool checks_strangers_;
  bool reads_late_ = std::ranges::any_of(fleet_.scenario().readers, &ReaderClass::with_late);
  std::vector<Entry> entries_;
  std::vector<std::uint32_t> entry_index_;  // By sensor.
  std::vector<Outages> outages_;            // By gateway.
  std::vector<Duration> clock_errors_;
  std::optional<ExpectedDigests> digests_;  // Only if some reader asks for them.
  std::uint64_t answers_ = 0;
  Share picture_share_;
  Share range_share_;
  Bytes expected_values_;
  Findings findings_;
};

}  // namespace freezeframe::bench
