#include "check/samples.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "world/world.h"

namespace freezeframe::sim {

std::string describe(const Sample& sample) {
  std::string text = fmt::format("{} (time {}, flags {})", show(sample.key),
                                 show(Instant(sample.time.time_since_epoch())), sample.flags);
  for (const Token& cause : sample.causes) {
    text += " after " + (cause.key ? show(*cause.key) : "a read at " + show(cause.instant));
  }
  return text;
}

Sample& Samples::add(Sample sample) {
  const Key key = sample.key;
  return samples_[key] = std::move(sample);
}

void Samples::on_delivered(const BatchContent& content, Instant now) {
  for (std::size_t row = 0; row < content.saved.size(); ++row) {
    check_saved(content.saved[row]);
    samples_.at(content.saved[row].key).saved_at = now;
    samples_.at(content.saved[row].key).logged_at = now;
  }
  for (std::size_t row = 0; row < content.rejected.size(); ++row) {
    check_rejected(content.rejected[row], content.reasons[row]);
    samples_.at(content.rejected[row].key).logged_at = now;
  }
}

int Samples::links_pending_at(Instant then) const {
  std::vector<const Sample*> pending;
  for (const auto& [key, sample] : samples_) {
    if (sample.taken <= then && sample.logged_at > then) pending.push_back(&sample);
  }
  std::ranges::stable_sort(pending, {}, &Sample::taken);
  std::map<Key, int> links;
  std::map<SensorId, int> links_of_line;
  int longest = 0;
  for (const Sample* sample : pending) {
    int& line = links_of_line[sample->key.sensor];
    const int before = line;
    for (const Token& cause : sample->causes) {
      if (!cause.key) continue;
      line = std::max(line, 1 + (links.contains(*cause.key) ? links.at(*cause.key) : before));
    }
    longest = std::max(longest, links[sample->key] = line);
  }
  return longest;
}

// An outage may have kept it from a log until the seals had passed it; or, if it holds none, until
// it is in one. That it had not waited for too long by then is P12's concern.
bool Samples::must_be_saved(const Sample& sample) const {
  if (!sample.on_time || sample.outages == nullptr) return false;
  return !(sample.may_be_late ? sample.outages->excuse_timed(sample.arrival)
                              : sample.outages->excuse(sample.arrival, 1h));
}

void Samples::check_rejected(const Record& record, Verdict reason) {
  const Key key = record.key;
  const Sample& sample = at(key);
  REQUIRE(truth_.find(key)->verdict == reason, "{} has two verdicts: {}, then {}", show(key),
          name_of(truth_.find(key)->verdict), name_of(reason));
  REQUIRE(reason != Verdict::late || sample.may_be_late, "P10: {} has no time, and is late",
          show(key));
  REQUIRE(reason != Verdict::late || (record.flags & flag::corrected) != 0 ||
              record.stamp.instant == Instant(sample.time.time_since_epoch()),
          "P7: {} has the verdict late for {}, which is not its time", show(key),
          show(record.stamp.instant));
  if (reason != Verdict::cause_rejected) {
    REQUIRE(!must_be_saved(sample), "P10: {} was on time at {}, and is {} at {}", show(key),
            show(sample.arrival), name_of(reason), show(record.stamp.instant));
    return;
  }
  REQUIRE(std::ranges::any_of(sample.causes, [](const Token& cause) { return !!cause.key; }),
          "{} is cause_rejected, but names no record", show(key));
  const auto excuses = [&](const Token& cause) {
    return cause.key && samples_.contains(*cause.key) &&
           (rules_.may_have_expired(at(*cause.key).taken) || has_lapsed(cause, sample));
  };
  if (std::ranges::none_of(sample.causes, excuses)) rejected_effects_.push_back(key);
}

// An outage of the cause's gateway has left it with no writer, or with a successor that may lack
// it. The effect may not hold the frontier until that gateway is back (P12), though that may then
// save the cause.
bool Samples::has_lapsed(const Token& cause, const Sample& effect) const {
  const Sample& sample = at(*cause.key);
  const auto lapsed = lapsed_at_.find(cause.key->sensor);
  return lapsed != lapsed_at_.end() &&
         lapsed->second >= std::min(sample.first_heard, effect.first_heard) &&
         sample.saved_at > effect.first_heard && sample.outages != nullptr &&
         sample.outages->excuse(sample.arrival, std::max(lapsed->second - sample.arrival, 0ns));
}

bool Samples::came_in_time(const Token& cause, const Sample& effect) const {
  if (!cause.key) return true;
  const Truth::Entry* entry = truth_.find(*cause.key);
  if (entry == nullptr || entry->verdict != Verdict::saved) return false;
  const Sample& sample = at(*cause.key);
  return sample.arrival < effect.first_heard + rules_.lateness && sample.outages != nullptr;
}

// A record waits for its causes, and for the earlier ones of its sensor.
bool Samples::is_in_a_cycle(const Key& effect) const {
  std::set<Key> seen;
  for (std::vector<Key> next{effect}; !next.empty();) {
    const auto found = samples_.find(next.back());
    next.pop_back();
    if (found == samples_.end()) continue;
    std::vector<Key> awaited;
    for (const Token& cause : found->second.causes) {
      if (cause.key) awaited.push_back(*cause.key);
    }
    if (found != samples_.begin() && std::prev(found)->first.sensor == found->first.sensor) {
      awaited.push_back(std::prev(found)->first);
    }
    if (std::ranges::count(awaited, effect) > 0) return true;
    std::ranges::copy_if(awaited, std::back_inserter(next),
                         [&](const Key& key) { return seen.insert(key).second; });
  }
  return false;
}

void Samples::check_rejected_effects() const {
  for (const Key& key : rejected_effects_) {
    const Sample& effect = at(key);
    const auto in_time = [&](const Token& cause) { return came_in_time(cause, effect); };
    REQUIRE(effect.outages == nullptr || !std::ranges::all_of(effect.causes, in_time) ||
                is_in_a_cycle(key),
            "{} is cause_rejected, though its causes are saved and came in time", show(key));
  }
}

void Samples::check_saved(const Record& record) const {
  REQUIRE(samples_.contains(record.key), "P4: {} was never sent", show(record.key));
  const Sample& sample = at(record.key);
  REQUIRE(std::ranges::equal(record.values, sample.values) &&
              (record.time == sample.time || (sample.flags & flag::untimed) != 0),
          "P4: {} was changed on its way", show(record.key));
  if (sample.stamped_by_own_time && (record.flags & flag::corrected) == 0) {
    const Stamp own{Instant(sample.time.time_since_epoch())};
    REQUIRE((record.flags & flag::lifted) != 0 ? record.stamp > own : record.stamp == own,
            "P7: {} was moved from {} to {}", show(record.key), show(own.instant),
            show(record.stamp.instant));
  }
  check_causes(record, sample);
}

// A snapshot that holds the effect then holds each cause, since it is stamped earlier.
void Samples::check_causes(const Record& record, const Sample& sample) const {
  for (const Token& token : sample.causes) {
    RARE_PATH("sim: an effect is saved");
    if (!token.key) {
      REQUIRE(record.stamp.instant > token.instant, "P5: {} is not after the read that caused it",
              show(record.key));
      continue;
    }
    const Truth::Entry* cause = truth_.find(*token.key);
    REQUIRE(cause != nullptr && cause->verdict == Verdict::saved,
            "P5: {} is saved without its cause {}", show(record.key), show(*token.key));
    REQUIRE(truth_.record(*cause).stamp < record.stamp, "P5: {} is stamped before its cause {}",
            show(record.key), show(*token.key));
  }
}

void Samples::on_verdict(const Record& record, Verdict verdict) const {
  const Truth::Entry* entry = truth_.find(record.key);
  if (verdict == Verdict::unknown) {  // It says nothing of the key, and is in no log.
    const Sample& sample = at(record.key);
    REQUIRE(rules_.may_have_expired(beginning_of_time), "P11: {} is unknown, but nothing expired",
            show(record.key));
    REQUIRE(entry != nullptr || !must_be_saved(sample), "P10: {} was on time at {}, and is unknown",
            show(record.key), show(sample.arrival));
    return;
  }
  REQUIRE(entry != nullptr, "P1: {} is called {}, and is in no log", show(record.key),
          name_of(verdict));
  REQUIRE(entry->verdict == verdict, "{} is called {}, but is {}", show(record.key),
          name_of(verdict), name_of(entry->verdict));
  REQUIRE(verdict != Verdict::saved || truth_.record(*entry).stamp == record.stamp,
          "{} is acked with a stamp that it does not have", show(record.key));
}

}  // namespace freezeframe::sim
