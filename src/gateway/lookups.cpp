#include "gateway/lookups.h"

#include "base/check.h"
#include "wire/records_encoding.h"

namespace freezeframe::gateway {
namespace {

// The answer holds the records, and must fit a message.
constexpr std::size_t round_keys_max = 8192;
constexpr std::size_t round_bytes_max = 4 << 20;

// The next replica is asked after this long, and ever more slowly, since a search may be long.
constexpr Duration ask_again_after = 4ms;
constexpr std::size_t slowdown_max = 50;

}  // namespace

void Lookups::add(Held held, Instant not_before, const SensorState& sensor) {
  RARE_PATH("gateway: a key is looked up");
  arrived_after_ = std::max(arrived_after_, sensor.arrived_after);
  hold_ = std::min(hold_, context_.hold_for(held, seal_));
  context_.held_bytes += held.bytes();
  Sought& sought = asking_[held.key];
  if (times_are_fixed()) not_before = held.base;
  // If it was rejected, it is in the late log at its own base time.
  sought.not_before = std::min({sought.not_before, not_before, held.base});
  sought.offers.push_back(std::move(held));
  if (sensor.former_groups.empty()) return;
  include(sought.groups, sensor.former_groups);
  include(sought.groups, context_.groups_of(sensor.id));
}

std::vector<Held> Lookups::withdraw(std::optional<SensorId> sensor) {
  std::vector<Held> taken;
  auto entry = sensor ? asking_.lower_bound({*sensor}) : asking_.begin();
  while (entry != asking_.end() && (!sensor || entry->first.sensor == *sensor)) {
    std::ranges::move(entry->second.offers, std::back_inserter(taken));
    entry = asking_.erase(entry);
  }
  for (const Held& held : taken) context_.held_bytes -= held.bytes();
  if (!taken.empty() || !sensor) round_.reset();
  raise_hold(seal_);
  return taken;
}

void Lookups::raise_hold(Instant seal) {
  seal_ = seal;
  hold_ = end_of_time;
  if (context_.dataset->archive) return;  // It has no seal to hold, and may have many keys here.
  for (const auto& [key, sought] : asking_) {
    for (const Held& held : sought.offers) {
      hold_ = std::min(hold_, context_.hold_for(held, seal));
    }
  }
}

Uptime Lookups::oldest() const {
  Uptime oldest = never;
  for (const auto& [key, sought] : asking_) oldest = std::min(oldest, sought.offers[0].since);
  return oldest;
}

void Lookups::start_round(const StreamWriter& writer, std::uint64_t count) {
  Round round{context_.random()};
  std::size_t bytes = 0;
  Instant since = end_of_time;
  Instant until = times_are_fixed() ? beginning_of_time : end_of_time;
  for (const auto& [key, sought] : asking_) {
    if (round.keys.size() == round_keys_max || bytes > round_bytes_max) break;
    round.keys.push_back(key);
    bytes += sought.offers[0].values.size();
    since = std::min(since, sought.not_before);
    until = std::max(until, sought.offers[0].base);
    for (const GroupId group : sought.groups) {
      // A frontier past the move shows that all the sensor's batches there are delivered.
      AskVerdicts& ask = round.unanswered[group];
      ask.request = round.request;
      ask.frontier = arrived_after_ + 1ns;
      ask.keys.push_back(key);
    }
  }
  round.unanswered[group_] = {round.request, writer.config()->term, writer.stream(),
                              count,         beginning_of_time,     round.keys};
  for (auto& [group, ask] : round.unanswered) {
    ask.since = since;
    ask.until = until;
  }
  round_ = std::move(round);
  found_.clear();
  expired_.clear();
}

Uptime Lookups::on_turn(const StreamWriter& writer, std::uint64_t count) {
  if (asking_.empty()) return never;
  if (!round_) start_round(writer, count);
  if (context_.now.steady >= round_->ask_at) {
    if (round_->attempts++ > 0) ++replica_;
    round_->ask_at =
        context_.now.steady + ask_again_after * std::min(round_->attempts, slowdown_max);
    for (const auto& [group, ask] : round_->unanswered) {
      const Nodes roster = group == group_ ? writer.replicas() : context_.roster_of(group);
      if (roster.empty()) continue;
      context_.network.send(peer_of(roster[replica_ % roster.size()]), {group, KeyMessage{ask}});
    }
  }
  return round_->ask_at;
}

std::vector<Lookups::Answer> Lookups::on_found(GroupId from, const FoundVerdicts& found) {
  if (!round_ || found.request != round_->request || !round_->unanswered.contains(from)) return {};
  Records saved;
  Records rejected;
  if (!decode_records(found.saved.span(), saved) ||
      !decode_records(found.rejected.span(), rejected) || rejected.size() != found.reasons.size()) {
    return {};
  }
  found_.saved.append(saved, 0, saved.size());
  found_.rejected.append(rejected, 0, rejected.size());
  found_.reasons.insert(found_.reasons.end(), found.reasons.begin(), found.reasons.end());
  expired_.insert(expired_.end(), found.expired.begin(), found.expired.end());
  round_->unanswered.erase(from);
  return round_->unanswered.empty() ? end_round() : std::vector<Answer>{};
}

std::vector<Lookups::Answer> Lookups::end_round() {
  const std::vector<Key> keys = std::move(round_->keys);
  round_.reset();
  std::vector<Answer> answers(keys.size());
  Answer unasked;
  const auto answer_for = [&](const Key& key) -> Answer& {
    const auto at = std::ranges::lower_bound(keys, key);
    return at != keys.end() && *at == key ? answers[at - keys.begin()] : unasked;
  };
  for (const Key& key : expired_) answer_for(key).expired = true;
  for (std::size_t row = 0; row < found_.rejected.size(); ++row) {
    answer_for(found_.rejected[row].key).judged = {found_.rejected[row], found_.reasons[row]};
  }
  for (std::size_t row = 0; row < found_.saved.size(); ++row) {
    answer_for(found_.saved[row].key).judged = {found_.saved[row], Verdict::saved};
  }
  for (std::size_t i = 0; i < keys.size(); ++i) {
    answers[i].offers = std::move(asking_.extract(keys[i]).mapped().offers);
    for (const Held& held : answers[i].offers) context_.held_bytes -= held.bytes();
  }
  raise_hold(seal_);
  return answers;
}

}  // namespace freezeframe::gateway
