#include "bench/check/answer_checker.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/fail.h"
#include "text/time_text.h"

namespace freezeframe::bench {
namespace {

constexpr std::uint32_t not_mine = 0xFFFF'FFFF;
constexpr Number stamp_error_sampling = 16;

// Clocks of different machines are matched only so well.
constexpr Duration clock_tolerance = 5ms;

// The default `max_skew`, which also bounds the correction of a tracked clock.
constexpr Duration correction_max = 100ms;

// A tracked clock is given so many records to be measured, and may then be off by so much.
constexpr Number tracked_after = 64;
constexpr Duration tracking_error = 1ms;

// By words, as the expected ones were just written. A wider load would wait for those stores.
bool same_values(ByteSpan shown, ByteSpan expected) {
  using Word = std::uint32_t;
  if (shown.size() != expected.size()) return false;
  std::size_t at = 0;
  for (; at + sizeof(Word) <= shown.size(); at += sizeof(Word)) {
    if (load<Word>(&shown[at]) != load<Word>(&expected[at])) return false;
  }
  return std::ranges::equal(shown.subspan(at), expected.subspan(at));
}

bool is_shown_as_late(Outcome outcome) {
  return outcome == outcome_of(Verdict::late) || outcome == outcome_of(Verdict::out_of_order) ||
         outcome == outcome_of(Verdict::cause_rejected);
}

// Facts mostly come for one sensor after another, and memory takes about this many.
constexpr SensorIndex sensors_ahead = 8;

std::string describe(Lift lift) {
  return fmt::format("its time {:+} ns, logical {}, flags {}", lift.span().count(), lift.logical(),
                     lift.flags());
}

std::string describe(const Conflict& conflict) {
  switch (conflict.kind) {
    case Conflict::missing:
      return "is stored but left out";
    case Conflict::restamped:
      return fmt::format("has had two stamps: {}; then {}", describe(conflict.former),
                         describe(conflict.latter));
    case Conflict::two_outcomes:
      return "is stored, though it was rejected or never sent";
    case Conflict::inserted_late:
      return "was left out of an answer that covers its stamp";
    case Conflict::out_of_order:
      return "is stamped out of order with its sensor's other records";
  }
  return {};
}

}  // namespace

AnswerChecker::AnswerChecker(const Fleet& fleet, const FleetIds& ids, Links& links,
                             std::uint32_t share, std::span<const std::uint32_t> share_of)
    : fleet_(fleet),
      ids_(ids),
      links_(links),
      checks_strangers_(share == 0),
      entry_index_(fleet.size(), not_mine),
      outages_(fleet.gateways(), Outages(fleet.scenario().cluster)),
      clock_errors_(fleet.gateways()) {
  if (std::ranges::count(fleet.scenario().readers, ReadKind::digest, &ReaderClass::kind) > 0) {
    digests_.emplace(fleet, ids);
  }
  for (SensorIndex index = 0; index < fleet.size(); ++index) {
    const SimulatedSensor& sensor = fleet[index];
    if (!share_of.empty() && share_of[index] != share) continue;
    entry_index_[index] = static_cast<std::uint32_t>(entries_.size());
    entries_.push_back({SensorFacts(sensor), index, sensor.count_before(fleet.scenario().warmup),
                        sensor.count_before(fleet.scenario().end())});
    findings_.taken += entries_.back().measured_end - entries_.back().measured_first;
    expected_values_.resize(std::max(expected_values_.size(), sensor.kind().values_size()));
  }
}

AnswerChecker::Entry* AnswerChecker::entry_of(SensorIndex sensor) {
  const bool mine = sensor < entry_index_.size() && entry_index_[sensor] != not_mine;
  return mine ? &entries_[entry_index_[sensor]] : nullptr;
}

void AnswerChecker::on_outage(const Outage& outage) { outages_[outage.gateway].add(outage); }

void AnswerChecker::on_verdicts(const VerdictRuns& runs, Elapsed told_at) {
  const auto fetch = [this](SensorIndex sensor) {
    if (const Entry* soon = entry_of(sensor + sensors_ahead)) soon->facts.prefetch();
    return entry_of(sensor);
  };
  const auto one = [&](SensorIndex sensor, Number number, Outcome outcome, Lift lift) {
    Entry* entry = fetch(sensor);
    if (entry == nullptr) return;
    if (outcome == outcome_of(Verdict::saved)) {
      on_saved(*entry, number, lift);
    } else {
      on_not_stored(*entry, number, outcome);
      if (reads_late_ && is_shown_as_late(outcome)) entry->logged.emplace(number, told_at);
    }
  };
  runs.for_each(one, [&](SensorIndex sensor, Number first, Number end) {
    if (Entry* entry = fetch(sensor)) on_plainly_saved(*entry, first, end);
  });
}

void AnswerChecker::on_plainly_saved(Entry& entry, Number first, Number end) {
  for (; first != end; ++first) {
    if (!digests_ && entry.facts.on_all_saved(first, end))
      return count_saved(entry, first, end, {});
    on_saved(entry, first, {});
  }
}

void AnswerChecker::on_saved(Entry& entry, Number number, Lift lift) {
  const SimulatedSensor& sensor = fleet_[entry.sensor];
  add_to_digests(entry, number, lift);
  bool is_news = false;
  if (const Fit conflict = entry.facts.on_saved(number, lift, is_news)) {
    blame_verdict(entry, number, describe(*conflict));
  }
  if (lift.span() != 0ns && sensor.always_locked() && sensor.hops().empty()) {
    blame_verdict(entry, number, "was moved from its sensor time, with no cause to follow");
  }
  if (is_news) count_saved(entry, number, number + 1, lift);
}

void AnswerChecker::count_saved(const Entry& entry, Number first, Number end, Lift lift) {
  const SimulatedSensor& sensor = fleet_[entry.sensor];
  first = std::max(first, entry.measured_first);
  end = std::min(end, entry.measured_end);
  if (first >= end) return;
  findings_.verdicts[raw(Verdict::saved)] += end - first;
  findings_.saved_bytes += sensor.kind().record_size() * (end - first);
  const Number to_sample = -(first + entry.sensor) % stamp_error_sampling;
  for (Number number = first + to_sample; number < end; number += stamp_error_sampling) {
    const Elapsed taken = entry.facts.taken(number);
    findings_.stamp_error.add(std::chrono::abs(sensor.clock_at(taken) + lift.span() - taken));
  }
}

void AnswerChecker::add_to_digests(const Entry& entry, Number number, Lift lift) {
  if (digests_ && !entry.facts.stamp_of(number) && !entry.facts.unacked().contains(number)) {
    digests_->add(entry.sensor, number, lift);
  }
}

HashSum AnswerChecker::hash_up_to(Elapsed time) {
  auto [edge, total] = digests_->sum_up_to_about(time);
  for (const Entry& entry : entries_) {
    for (const auto& [number, lift] : entry.facts.stored_in(edge, time)) {
      total += digests_->hash(entry.sensor, number, lift);
    }
  }
  return total;
}

void AnswerChecker::on_not_stored(Entry& entry, Number number, Outcome outcome) {
  if (outcome == outcome_of(Verdict::cause_rejected)) entry.cause_rejected.add(number);
  if (outcome == outcome_of(Verdict::overloaded)) entry.declined.add(number);
  if (outcome == outcome_of(Verdict::unknown)) {  // It denies nothing, and may be a retry's.
    if (!is_on_time(entry, number) || in_outage(entry, number)) entry.declined.add(number);
    return;
  }
  // Being overloaded is not final: a second copy of the record may yet be saved.
  bool is_news = true;
  if (outcome != outcome_of(Verdict::overloaded)) {
    if (const Fit conflict = entry.facts.on_not_stored(number, is_news)) {
      blame_verdict(entry, number, describe(*conflict));
    }
  }
  if (!is_news || !entry.measures(number)) return;
  if (outcome == Outcome::lost_on_the_way) {
    ++findings_.lost_on_the_way;
  } else {
    ++findings_.verdicts.at(raw(outcome));
    check_timeliness(entry, number, Verdict{raw(outcome)});
  }
}

Elapsed AnswerChecker::arrival_of(const Entry& entry, Number number) const {
  return fleet_[entry.sensor].arrival(number, entry.facts.taken(number));
}

// By the sensor's own clock if that is trusted, and otherwise in true time.
Duration AnswerChecker::delay_of(const Entry& entry, Number number) const {
  const SimulatedSensor& sensor = fleet_[entry.sensor];
  const Elapsed taken = entry.facts.taken(number);
  return arrival_of(entry, number) - (sensor.locked_at(taken) ? sensor.clock_at(taken) : taken);
}

bool AnswerChecker::is_on_time(const Entry& entry, Number number) const {
  return delay_of(entry, number) <= fleet_.scenario().lateness_of(fleet_[entry.sensor].kind());
}

bool AnswerChecker::in_outage(const Entry& entry, Number number) const {
  return outages_[fleet_[entry.sensor].gateway()].excuse_late(arrival_of(entry, number));
}

// A gateway cannot know true time better than the clocks do.
bool AnswerChecker::clocks_excuse(const Entry& entry, Number number, Verdict verdict) const {
  const SimulatedSensor& sensor = fleet_[entry.sensor];
  const Elapsed taken = entry.facts.taken(number);
  Duration error = clock_errors_[sensor.gateway()];
  if (!sensor.locked_at(taken)) {
    const bool trackable = std::chrono::abs(sensor.clock_at(taken) - taken) < correction_max;
    if (number < tracked_after || !trackable || sensor.is_scripted()) return true;
    error += tracking_error;
  }
  // A later record that overtook it has an earlier time, and so a gap that is already old.
  const Duration step = sensor.clock_error(arrival_of(entry, number)) - sensor.clock_error(taken);
  if (verdict == Verdict::out_of_order) error += std::max(-step, 0ns);
  if (verdict == Verdict::future) return delay_of(entry, number) - error < -correction_max;
  return delay_of(entry, number) + error >
         fleet_.scenario().lateness_of(fleet_[entry.sensor].kind());
}

void AnswerChecker::check_timeliness(const Entry& entry, Number number, Verdict verdict) {
  if (verdict == Verdict::cause_rejected || verdict == Verdict::overloaded) return;
  const bool early = verdict == Verdict::future && delay_of(entry, number) < -correction_max;
  if (early || !is_on_time(entry, number)) return;
  if (verdict == Verdict::late && in_outage(entry, number)) {
    ++findings_.rejected_in_outage;
    return;
  }
  ++findings_.on_time_rejected;
  const Elapsed taken = entry.facts.taken(number);
  const bool with_reason = clocks_excuse(entry, number, verdict);
  const std::uint64_t of_its_kind =
      with_reason ? ++findings_.on_time_rejected_with_reason
                  : findings_.on_time_rejected - findings_.on_time_rejected_with_reason;
  if (of_its_kind > 1) return;
  findings_.note(fmt::format("record {} of {}, taken at {}, was on time but rejected as {}{}",
                             number, fleet_.name(entry.sensor),
                             format_instant(ids_.origin() + taken), name_of(verdict),
                             with_reason ? ", which no promise forbids" : ""));
}

void AnswerChecker::blame_verdict(const Entry& entry, Number number, std::string_view why) {
  if (++findings_.wrong_verdicts > Findings::examples_max) return;
  findings_.note(fmt::format("record {} of {} {}", number, fleet_.name(entry.sensor), why));
}

// Each checker has a small share of a picture, and finding that anew would cost more than checking
// it.
void AnswerChecker::find_share(const Answer& answer, Share& share) {
  share.asked.clear();
  for (const SensorIndex sensor : *answer.sensors) {
    if (Entry* entry = entry_of(sensor)) share.asked.push_back(entry);
  }
  const std::vector<SensorId>& ids = answer.records->sensor;
  share.rows.clear();
  for (std::size_t row = 0; row < ids.size(); ++row) {
    const SensorIndex sensor = ids_.index_of(ids[row]);
    Entry* entry = entry_of(sensor);
    if (entry != nullptr || (sensor == FleetIds::stranger && checks_strangers_)) {
      share.rows.emplace_back(row, entry);
    }
  }
  share.one_row_each = std::ranges::equal(share.asked, share.rows, {}, {}, &Share::Row::second);
}

void AnswerChecker::open(Entry& entry) const {
  entry.asked_in = answers_;
  entry.shown_end = 0;
}

bool AnswerChecker::check(const Answer& answer, bool like_last_picture) {
  ++answers_;
  if (answer.revision) return check_with_late(answer);
  Share& share = answer.from ? range_share_ : picture_share_;
  if (!like_last_picture) find_share(answer, share);
  const auto close = [&](Entry& entry) { return check_gap(answer, entry, Gap::open_end); };

  // With one row each, a sensor is dealt with while it is in cache.
  const std::span<Entry*> apart = share.one_row_each ? std::span<Entry*>() : share.asked;
  for (Entry* entry : apart) open(*entry);
  bool right = true;
  for (std::size_t index = 0; index < share.rows.size(); ++index) {
    prefetch(*answer.records, std::span(share.rows).subspan(index));
    const auto [row, entry] = share.rows[index];
    if (share.one_row_each) open(*entry);
    right &= entry != nullptr
                 ? check_row(answer, row, *entry)
                 : blame(answer, FleetIds::stranger, answer.records->seq[row], "was never sent");
    if (share.one_row_each) right &= close(*entry);
  }
  for (Entry* entry : apart) right &= close(*entry);
  return right;
}

// The compiler would drop a call that only prefetches.
[[gnu::always_inline]] inline void AnswerChecker::prefetch(const Records& records,
                                                           std::span<const Share::Row> next) {
  const auto ahead = [&](std::size_t by) { return next[std::min(by, next.size() - 1)]; };
  if (const auto [row, entry] = ahead(2 * sensors_ahead); entry != nullptr) entry->facts.prefetch();
  if (const auto [row, entry] = ahead(sensors_ahead); entry != nullptr) {
    entry->facts.prefetch(static_cast<Number>(records.seq[row]));
  }
}

bool AnswerChecker::check_row(const Answer& answer, std::size_t row, Entry& entry) {
  const Records& records = *answer.records;
  const auto wrong = [&](std::string_view why) {
    return blame(answer, entry.sensor, records.seq[row], why);
  };
  const SimulatedSensor& sensor = fleet_[entry.sensor];
  const auto number = static_cast<Number>(records.seq[row]);
  const Elapsed stamp = records.stamp[row] - ids_.origin();
  ++findings_.records_checked;
  if (entry.asked_in != answers_) return wrong("was not asked for");
  if (records.seq[row] >= Gap::open_end || records.session[row] != ids_.session()) {
    return wrong("was never sent");
  }
  if (answer.from ? number < entry.shown_end : entry.shown_end != 0) {
    return wrong("is repeated or out of order");
  }
  const bool nothing_skipped = !answer.from || check_gap(answer, entry, number);
  entry.shown_end = number + 1;

  if (stamp > answer.through || stamp <= answer.from) return wrong("is stamped outside the read");
  if (const char* flaw = flaw_in(records, row, entry)) return wrong(flaw);
  if (sensor.arrival(number, entry.facts.taken(number)) > answer.received + clock_tolerance) {
    return wrong("had not been sent yet");
  }
  const Lift lift(records, row);
  add_to_digests(entry, number, lift);
  if (const Fit conflict = entry.facts.on_shown(number, lift)) {
    return blame(answer, entry.sensor, conflict->number, describe(*conflict));
  }
  if (answer.purpose == ReadPurpose::read_back && entry.measures(number))
    ++findings_.records_read_back;
  return nothing_skipped;
}

// How the row differs from the record that was sent, or null.
const char* AnswerChecker::flaw_in(const Records& records, std::size_t row, const Entry& entry,
                                   std::uint32_t added_flags) {
  const SimulatedSensor& sensor = fleet_[entry.sensor];
  const auto number = static_cast<Number>(records.seq[row]);
  const Elapsed taken = entry.facts.taken(number);
  if (records.time[row] != ids_.sensor_time(sensor.clock_at(taken))) return "has a changed time";

  const Lift lift(records, row);
  if (records.flags[row] != (sensor.flags_at(taken) | lift.flags() | added_flags) ||
      (lift.span() != 0ns && lift.flags() == 0)) {
    return "has wrong flags";
  }
  sensor.values(number, expected_values_.data());
  const ByteSpan expected(expected_values_.data(), sensor.kind().values_size());
  return same_values(records.values_of(row), expected) ? nullptr : "has a changed value";
}

// The answer shows none of the sensor's records from its last row so far up to number `end`.
bool AnswerChecker::check_gap(const Answer& answer, Entry& entry, Number end) {
  const Fit conflict =
      entry.facts.on_gap({entry.shown_end, end, answer.from.value_or(-forever), answer.through});
  if (!conflict) return true;
  if (answer.purpose == ReadPurpose::read_back) ++findings_.lost_saved;
  return blame(answer, entry.sensor, conflict->number, describe(*conflict));
}

bool AnswerChecker::blame(const Answer& answer, SensorIndex sensor, std::uint64_t number,
                          std::string_view why) {
  if (findings_.examples.size() >= Findings::examples_max) return false;
  findings_.note(
      fmt::format("the {} {}: record {} of {} {}", answer.from ? "range up to" : "picture at",
                  format_instant(ids_.origin() + answer.through), number,
                  sensor == FleetIds::stranger ? "an unknown sensor" : fleet_.name(sensor), why));
  return false;
}

void AnswerChecker::retire_hops(Entry& entry, Elapsed time) {
  const std::span<const Hop> hops = fleet_[entry.sensor].hops();
  for (; entry.hops_retired < hops.size(); ++entry.hops_retired) {
    const Hop& hop = hops[entry.hops_retired];
    const Links::End end{entry.facts.stamp_of(hop.number), entry.facts.known_not_stored(hop.number),
                         entry.cause_rejected.contains(hop.number), arrival_of(entry, hop.number),
                         in_outage(entry, hop.number)};
    if ((end.stamp ? std::min(end.stamp->time, hop.taken) : hop.taken) >= time) return;
    if (hop.has_effect) links_.post(fleet_, entry.sensor, hop.number, true, end, findings_);
    if (hop.has_cause) {
      links_.post(fleet_, hop.cause_sensor, hop.cause_number, false, end, findings_);
    }
  }
}

void AnswerChecker::retire_before(Elapsed time) {
  for (Entry& entry : entries_) {
    retire_hops(entry, time);
    if (!entry.logged.empty()) {
      entry.logged.erase(entry.logged.begin(),
                         entry.logged.lower_bound(fleet_[entry.sensor].count_before(time)));
    }
    entry.facts.forget_before(time - ExpectedDigests::Slot{1});  // A digest looks back so far.
  }
  if (digests_) digests_->merge_before(time);
}

void AnswerChecker::count_missing_verdicts(const Entry& entry) {
  const Outages& outages = outages_[fleet_[entry.sensor].gateway()];
  entry.facts.unsettled_before(entry.measured_end).for_each_run([&](Number first, Number end) {
    end = std::min(end, entry.measured_end);
    for (Number number = std::max(first, entry.measured_first); number < end; ++number) {
      const Elapsed arrival = arrival_of(entry, number);
      if (entry.declined.contains(number) || outages.excuse_no_verdict(arrival)) continue;
      if (++findings_.without_verdict > 1) continue;
      findings_.note(fmt::format("record {} of {}, which arrived at {}, has no verdict", number,
                                 fleet_.name(entry.sensor),
                                 format_instant(ids_.origin() + arrival)));
    }
  });
}

Findings AnswerChecker::finish() {
  for (Entry& entry : entries_) {
    retire_hops(entry, forever);
    count_missing_verdicts(entry);
    findings_.stored_unacked +=
        entry.facts.unacked().count_in(entry.measured_first, entry.measured_end);
  }
  return findings_;
}

}  // namespace freezeframe::bench
