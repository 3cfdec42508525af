// The part of AnswerChecker for the view with late records. Its saved records are checked as in any
// answer. A late one must be as it was sent, and not stored; and each that a gateway had been told
// was in the late log, before the read was made, must be there (P11).
#include <set>

#include "bench/check/answer_checker.h"

namespace freezeframe::bench {

bool AnswerChecker::check_with_late(const Answer& answer) {
  find_share(answer, range_share_);
  for (Entry* entry : range_share_.asked) open(*entry);
  const Records& records = *answer.records;
  std::set<std::pair<const Entry*, Number>> shown_late;
  std::map<const Entry*, Elapsed> latest;
  bool right = true;
  for (const auto& [row, entry] : range_share_.rows) {
    if (entry == nullptr) {
      right = blame(answer, FleetIds::stranger, records.seq[row], "was never sent");
      continue;
    }
    const bool first = latest.insert_or_assign(entry, records.stamp[row] - ids_.origin()).second;
    if ((records.flags[row] & flag::late) == 0) {
      right &= check_row(answer, row, *entry);
    } else if (!shown_late.emplace(entry, records.seq[row]).second || (!first && !answer.from)) {
      right = blame(answer, entry->sensor, records.seq[row], "is repeated");
    } else if (const char* flaw = flaw_in_late(answer, row, *entry)) {
      right = blame(answer, entry->sensor, records.seq[row], flaw);
    }
  }
  for (Entry* entry : range_share_.asked) {
    // A picture says of each sensor that nothing follows its row.
    Answer rest = answer;
    if (!answer.from && latest.contains(entry)) rest.from = latest.at(entry);
    right &= check_gap(rest, *entry, Gap::open_end);
    const SimulatedSensor& sensor = fleet_[entry->sensor];
    for (const auto& [number, told_at] : entry->logged) {
      const Elapsed taken = entry->facts.taken(number);
      const Elapsed base = sensor.clock_at(taken);
      if (told_at < answer.asked && sensor.locked_at(taken) && base > rest.from &&
          base <= answer.through && !shown_late.contains({entry, number})) {
        right = blame(answer, entry->sensor, number, "is in the late log but left out");
      }
    }
  }
  return right;
}

const char* AnswerChecker::flaw_in_late(const Answer& answer, std::size_t row, const Entry& entry) {
  const Records& records = *answer.records;
  const Elapsed stamp = records.stamp[row] - ids_.origin();
  ++findings_.late_records_checked;
  if (entry.asked_in != answers_) return "was not asked for";
  if (records.seq[row] >= Gap::open_end || records.session[row] != ids_.session()) {
    return "was never sent";
  }
  if (stamp > answer.through || stamp <= answer.from) return "is stamped outside the read";
  if (entry.facts.stamp_of(static_cast<Number>(records.seq[row]))) return "is both late and stored";
  return flaw_in(records, row, entry, flag::late);
}

}  // namespace freezeframe::bench
