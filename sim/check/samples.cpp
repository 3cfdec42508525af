#include "check/samples.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "wire/counts.h"
#include "world/world.h"

namespace freezeframe::sim {
namespace {

constexpr Duration max_skew = 100ms;

// A gateway follows the nodes once it is 50 ms from them, and they may be 20 ms off themselves.
constexpr Duration gateway_error_max = 75ms;

bool is_passed(Verdict verdict) { return verdict == Verdict::late || verdict == Verdict::future; }

Instant own_time(const Sample& sample) { return Instant(sample.time.time_since_epoch()); }

}  // namespace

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
    if (rules_.live) check_stamp(content.saved[row], now);
    samples_.at(content.saved[row].key).saved_at = now;
    samples_.at(content.saved[row].key).logged_at = now;
  }
  for (std::size_t row = 0; row < content.rejected.size(); ++row) {
    check_rejected(content.rejected[row], content.reasons[row]);
    samples_.at(content.rejected[row].key).logged_at = now;
  }
}

void Samples::on_offered(const Key& key, Instant came) {
  Sample& sample = samples_.at(key);
  const Duration lead = own_time(sample) - came;
  sample.may_seem_early |= lead > max_skew - gateway_error_max;
  sample.may_seem_sound |= lead <= max_skew + gateway_error_max;
}

void Samples::check_not_early(const Sample& sample, Verdict verdict) const {
  REQUIRE(verdict == Verdict::future || sample.may_seem_sound || any_wrong_clock_ || !rules_.live,
          "{} was from the future whenever it came, and is {}", show(sample.key), name_of(verdict));
}

void Samples::check_stamp(const Record& record, Instant now) {
  REQUIRE(record.stamp.instant <= now + max_skew + gateway_error_max ||
              rules_.had_several_wild_clocks(),
          "P9: {} is stamped {}, at {}", show(record.key), show(record.stamp.instant), show(now));
  check_lift(record);
  if (is_automatic(record.key)) return;
  const auto added = stamps_.emplace(record.key, record.stamp).first;
  const auto check_order = [](const auto& low, const auto& high) {
    REQUIRE(low.first.sensor != high.first.sensor || low.first.session != high.first.session ||
                low.second < high.second,
            "{} is not stamped before {}", show(low.first), show(high.first));
  };
  if (added != stamps_.begin()) check_order(*std::prev(added), *added);
  if (std::next(added) != stamps_.end()) check_order(*added, *std::next(added));
}

// Only a cause lifts a timed record with an automatic key: its own, or that of an older record.
void Samples::check_lift(const Record& record) {
  if ((record.flags & flag::lifted) == 0) return;
  const auto [lift, is_first] =
      least_lifted_.try_emplace({record.key.sensor, record.stamp.instant}, record.time);
  const bool follows_a_lift = !is_first && lift->second <= record.time;
  lift->second = std::min(lift->second, record.time);
  if (!is_automatic(record.key) || (record.flags & flag::untimed) != 0) return;
  REQUIRE(follows_a_lift || !at(record.key).causes.empty(), "{} is lifted by its automatic key",
          describe(at(record.key)));
}

// Two gateways that differ on how a record came may log it at once, each for its own reason.
bool Samples::may_be_logged_as(const Sample& sample, Verdict verdict) const {
  const Verdict first = truth_.find(sample.key)->verdict;
  return first == verdict ||
         (sample.heard_by_two && is_passed(first) && is_passed(verdict) &&
          (any_wrong_clock_ || (sample.may_seem_early && sample.may_seem_sound)));
}

// A gateway cannot find another's entry once that has expired.
bool Samples::may_miss_first_entry(const Sample& sample) const {
  const Instant stamp = truth_.record(*truth_.find(sample.key)).stamp.instant;
  const Instant from = std::min(sample.taken, stamp) - rules_.lateness;
  return sample.heard_by_two && rules_.may_have_expired(from, sample.logged_at);
}

void Samples::check_told(const Sample& sample, Verdict verdict) const {
  const Verdict first = truth_.find(sample.key)->verdict;
  REQUIRE(first == verdict || (may_be_logged_as(sample, verdict) && may_miss_first_entry(sample)),
          "{} is called {}, but is {}", show(sample.key), name_of(verdict), name_of(first));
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

// An untimed one then goes by when it came, so that no picture shows it in place of the newer one.
bool Samples::was_overtaken_in_a_spool(const Sample& sample, Instant stamp) const {
  const auto reopened = spool_reopened_at_.find(sample.key.sensor);
  if (!is_automatic(sample.key) || reopened == spool_reopened_at_.end() ||
      reopened->second < sample.first_heard) {
    return false;
  }
  return std::any_of(samples_.upper_bound(sample.key), samples_.lower_bound({sample.key.sensor, 1}),
                     [&](const auto& later) {
                       const Truth::Entry* entry = truth_.find(later.first);
                       return entry != nullptr && entry->verdict == Verdict::saved &&
                              truth_.record(*entry).stamp.instant > stamp;
                     });
}

void Samples::check_rejected(const Record& record, Verdict reason) {
  const Key key = record.key;
  const Sample& sample = at(key);
  check_not_early(sample, reason);
  REQUIRE(reason != Verdict::out_of_order || !is_automatic(key),
          "{} has an automatic key, and is out_of_order", show(key));
  REQUIRE(may_be_logged_as(sample, reason), "{} has two verdicts: {}, then {}", show(key),
          name_of(truth_.find(key)->verdict), name_of(reason));
  if (sample.told) check_told(sample, *sample.told);
  REQUIRE(reason != Verdict::late || sample.may_be_late ||
              was_overtaken_in_a_spool(sample, record.stamp.instant),
          "P10: {} has no time, and is late", show(key));
  REQUIRE(reason != Verdict::late || !sample.may_be_late || (record.flags & flag::corrected) != 0 ||
              record.stamp.instant == Instant(sample.time.time_since_epoch()),
          "P7: {} has the verdict late for {}, which is not its time", show(key),
          show(record.stamp.instant));
  if (reason != Verdict::cause_rejected) {
    REQUIRE(!must_be_saved(sample), "P10: {} was on time at {}, and is {} at {}", show(key),
            show(sample.arrival), name_of(reason), show(record.stamp.instant));
    return;
  }
  // If the nodes' clocks are far behind too, the read that it names cannot have been made yet.
  const auto is_a_read = [](const Token& cause) { return !cause.key; };
  if (any_wrong_clock_ && rules_.had_several_wild_clocks() &&
      std::ranges::any_of(sample.causes, is_a_read)) {
    return;
  }
  REQUIRE(std::ranges::any_of(sample.causes, [](const Token& cause) { return !!cause.key; }),
          "{} is cause_rejected, but names no record", show(key));
  const auto excuses = [&](const Token& cause) {
    return cause.key && samples_.contains(*cause.key) &&
           (rules_.may_have_expired(at(*cause.key).taken, at(*cause.key).taken) ||
            has_lapsed(cause, sample));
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
  return sample.arrival < effect.first_heard + sample.lateness && sample.outages != nullptr;
}

// Within a session that is by number, and otherwise by arrival, where that is known.
void Samples::add_earlier(const Sample& sample, std::vector<Key>& keys) const {
  const Key& key = sample.key;
  const Instant came_by = sample.outages != nullptr ? sample.arrival : sample.logged_at;
  for (auto each = samples_.lower_bound({key.sensor});
       each != samples_.end() && each->first.sensor == key.sensor; ++each) {
    const Sample& other = each->second;
    const bool earlier =
        other.key.session == key.session ? other.key < key : other.first_heard <= came_by;
    if (earlier && other.logged_at >= sample.first_heard) keys.push_back(other.key);
  }
}

// Whether a cause waits for it. A record waits for its causes, and for the earlier ones of its
// sensor.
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
    if (found->first != effect) add_earlier(found->second, awaited);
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
  check_not_early(sample, Verdict::saved);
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
    REQUIRE(
        cause != nullptr ? cause->verdict == Verdict::saved : truth_.assured.contains(*token.key),
        "P5: {} is saved without its cause {}", show(record.key), show(*token.key));
    const Stamp stamp =
        cause != nullptr ? truth_.record(*cause).stamp : truth_.assured.at(*token.key);
    REQUIRE(stamp < record.stamp, "P5: {} is stamped before its cause {}", show(record.key),
            show(*token.key));
  }
}

// A verdict goes with its stamp, or its batch. A key that has none is mistaken for an expired one
// only if it could have had a stamp that has expired.
void Samples::check_unknown(const Sample& sample, Instant now) const {
  const Truth::Entry* entry = truth_.find(sample.key);
  Instant from = sample.may_be_late ? own_time(sample) : sample.taken;
  const auto next = stamps_.upper_bound(sample.key);
  const bool is_followed = next != stamps_.end() && next->first.sensor == sample.key.sensor &&
                           is_of_one_count(next->first, sample.key);
  Instant to = sample.may_be_late && is_followed ? std::max(from, next->second.instant) : now;
  if (entry != nullptr && entry->verdict == Verdict::saved) {
    from = to = truth_.record(*entry).stamp.instant;
  } else if (entry != nullptr) {
    from = std::min(sample.taken, truth_.record(*entry).stamp.instant) - rules_.lateness;
    to = sample.logged_at;
  }
  if (sample.may_be_corrected) std::tie(from, to) = std::pair(from - max_skew, to + max_skew);
  if (any_wrong_clock_) std::tie(from, to) = std::pair(beginning_of_time, now);
  REQUIRE(rules_.may_have_expired(from, to), "P11: {} is unknown, but has not expired",
          show(sample.key));
  REQUIRE(entry != nullptr || !must_be_saved(sample), "P10: {} was on time at {}, and is unknown",
          show(sample.key), show(sample.arrival));
}

void Samples::on_verdict(const Record& record, Verdict verdict, bool of_impostor, Instant now) {
  const Truth::Entry* entry = truth_.find(record.key);
  Sample& sample = samples_.at(record.key);
  if (verdict == Verdict::unknown) return check_unknown(sample, now);
  const bool logged_again = entry != nullptr && is_passed(entry->verdict) && is_passed(verdict) &&
                            may_miss_first_entry(sample);
  // Of two gateways' entries, the one with the earlier logging stamp stands. If that is the
  // impostor's, the true record is the one that must be a conflict.
  if (sample.heard_by_two && sample.has_impostor && entry != nullptr &&
      entry->verdict != Verdict::saved &&
      !std::ranges::equal(truth_.record(*entry).values, sample.values)) {
    of_impostor = !of_impostor;
  }
  if (verdict == Verdict::conflict || (of_impostor && !logged_again)) {
    REQUIRE(verdict == Verdict::conflict && sample.has_impostor,
            "{} is called {}, and is {}an impostor", show(record.key), name_of(verdict),
            of_impostor ? "" : "not ");
    RARE_PATH("sim: an impostor is a conflict");
    return;
  }
  REQUIRE(entry != nullptr, "P1: {} is called {}, and is in no log", show(record.key),
          name_of(verdict));
  check_told(sample, sample.told.emplace(verdict));
  REQUIRE(verdict != Verdict::saved || truth_.record(*entry).stamp == record.stamp,
          "{} is acked with a stamp that it does not have", show(record.key));
}

}  // namespace freezeframe::sim
