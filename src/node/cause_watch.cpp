#include "node/cause_watch.h"

#include <utility>

#include "base/check.h"
#include "snapshot/history.h"
#include "stream/opening.h"
#include "wire/message.h"

namespace freezeframe {
namespace {

// A second of parked effects at 64 for each batch. Gateways repeat what is not taken.
constexpr std::size_t awaited_max = 1 << 16;
constexpr Duration await_lasts = 200ms;

// Most causes are younger than this, and so still in memory.
constexpr Duration recent = 20ms;

// A key this near to its sensor's last has probably been overtaken, and is still on its way.
constexpr std::uint64_t overtaken_max = 256;

constexpr std::uint32_t looks_in_a_row = 16;

}  // namespace

void CauseWatch::await(Peer from, const AwaitCauses& request, Now now) {
  if (!context_.replica.verified()) return;
  CauseNews news;
  for (const AwaitCauses::Cause& cause : request.causes) {
    if (awaited_.size() >= awaited_max && !awaited_.contains(cause.key)) continue;
    const auto [entry, is_new] = awaited_.try_emplace(cause.key, Awaited{{}, cause.not_before});
    Awaited& awaited = entry->second;
    awaited.expires_at = now.steady + await_lasts;
    const bool repeated = !awaited.peers.insert(from).second;
    if (is_new || cause.not_before < awaited.not_before) {
      awaited.not_before = cause.not_before;
      awaited.missing_at = std::min(awaited.missing_at, context_.replica.frontier());
      awaited.past = Past::unknown;
      fresh_.push_back(cause.key);
    }
    if (repeated && awaited.past == Past::put_off) due_.push_back(cause.key);
    if (repeated && awaited.past == Past::searched && !awaited.sought) {
      news.missing.push_back(missing(cause.key, now));
    }
  }
  if (!news.missing.empty()) context_.network.send(from, {context_.group, KeyMessage{news}});
}

// With no writer, nothing but time will bring the record.
CauseNews::Missing CauseWatch::missing(const Key& key, Now now) const {
  const Standing& replica = context_.replica;
  const Stream* writer = claimant_of(*replica.current(), key.sensor);
  if (writer != nullptr && replica.current()->settings.kind == DatasetKind::live) {
    const Instant seal = context_.history.held(writer->id).seal;
    return {key, replica.delivered(writer->id),
            static_cast<std::uint64_t>(seal.time_since_epoch().count())};
  }
  const auto time = static_cast<std::uint64_t>(now.steady.time_since_epoch().count());
  return {key, time, time};
}

std::uint64_t CauseWatch::delivered_in_all() const {
  const Config& config = *context_.replica.current();
  std::uint64_t count = config.term.counter << 40U;
  for (const Stream& stream : config.streams) count += context_.replica.delivered(stream.id);
  return count;
}

void CauseWatch::on_turn(Now now) {
  if (awaited_.empty() || !context_.replica.verified()) return;
  if (now.steady >= sweep_at_) {
    sweep_at_ = now.steady + await_lasts;
    std::erase_if(awaited_, [&](const auto& each) { return each.second.expires_at <= now.steady; });
  }
  const Instant frontier = context_.replica.frontier();
  context_.replica.hurry(frontier + 1ns);
  // The cause may still be in its gateway, which cuts batches early only when asked to.
  if (const std::optional<Row> row = context_.replica.provisional_row(frontier)) {
    context_.replica.expect(row->sealed + 1ns);
  }
  if (const std::uint64_t delivered = delivered_in_all();
      looked_at_ != delivered || !fresh_.empty()) {
    looked_at_ = delivered;
    look(frontier);
  }
  search_past();
}

// It costs little for a key that is past its sensor's last, as most awaited keys are.
void CauseWatch::look(Instant frontier) {
  std::vector<SensorId> sensors;
  for (auto entry = awaited_.begin(); entry != awaited_.end();) {
    sensors.push_back(entry->first.sensor);
    entry = awaited_.upper_bound({sensors.back(), ~0U, ~std::uint64_t{0}});
  }
  const Instant since = std::max(frontier, beginning_of_time + recent) - recent;
  context_.history.tails(std::move(sensors), [this, since, fresh = std::exchange(fresh_, {})](
                                                 const Result<std::vector<SensorTail>>& tails) {
    if (!tails) return awaited_.clear();
    for (const Key& key : fresh) judge_past(key, *tails, since);
    search_recent(*tails, since);
  });
}

void CauseWatch::judge_past(const Key& key, const std::vector<SensorTail>& tails, Instant since) {
  const auto entry = awaited_.find(key);
  if (entry == awaited_.end()) return;
  const auto tail = std::ranges::lower_bound(tails, key.sensor, {}, &SensorTail::sensor);
  if (tail == tails.end() || tail->sensor != key.sensor || tail->last_key < key ||
      entry->second.not_before >= since) {
    entry->second.past = Past::searched;
    return;
  }
  const bool near = tail->last_key->session == key.session &&
                    tail->last_key->seq - key.seq <= overtaken_max && tail->latest &&
                    tail->latest->stamp.instant >= since;
  entry->second.past = Past::put_off;
  if (!near) due_.push_back(key);
}

void CauseWatch::search_recent(const std::vector<SensorTail>& tails, Instant since) {
  std::vector<Key> keys;
  for (const SensorTail& tail : tails) {
    auto entry = awaited_.lower_bound({tail.sensor});
    for (; entry != awaited_.end() && entry->first <= tail.last_key; ++entry) {
      Awaited& awaited = entry->second;
      if (awaited.sought) continue;
      // A key that keeps not being found is probably lost, and is sought ever less often.
      const std::uint32_t looks = awaited.looks++;
      if (looks >= looks_in_a_row && looks % looks_in_a_row != 0) continue;
      keys.push_back(entry->first);
      awaited.sought = true;
      since = std::min(since, std::exchange(awaited.missing_at, context_.replica.frontier()));
    }
  }
  if (keys.empty()) return;
  context_.history.find_keys(keys, since, [this, keys](const Result<FoundKeys>& found) {
    if (found) announce(*found);
    for (const Key& key : keys) {
      const auto entry = awaited_.find(key);
      if (entry == awaited_.end()) continue;
      entry->second.sought = false;
      if (!found) awaited_.erase(entry);
    }
  });
}

void CauseWatch::search_past() {
  std::vector<Key> keys;
  Instant since = end_of_time;
  for (const Key& key : std::exchange(due_, {})) {
    const auto entry = awaited_.find(key);
    if (entry == awaited_.end() || entry->second.past != Past::put_off) continue;
    entry->second.past = Past::searching;
    keys.push_back(key);
    since = std::min(since, entry->second.not_before);
  }
  if (keys.empty()) return;
  RARE_PATH("keys: a cause is sought in the past");
  context_.history.find_keys(keys, since, [this, keys](const Result<FoundKeys>& found) {
    if (found) announce(*found);
    for (const Key& key : keys) {
      const auto entry = awaited_.find(key);
      if (entry != awaited_.end()) entry->second.past = found ? Past::searched : Past::put_off;
    }
  });
}

void CauseWatch::announce(const FoundKeys& found) {
  std::map<Peer, CauseNews> news;
  const auto add = [&](const Record& record, Verdict verdict) {
    const auto entry = awaited_.extract(record.key);
    if (entry.empty()) return;
    for (const Peer peer : entry.mapped().peers) {
      news[peer].delivered.push_back({record.key, verdict, record.stamp});
    }
  };
  for (std::size_t row = 0; row < found.saved.size(); ++row) add(found.saved[row], Verdict::saved);
  for (std::size_t row = 0; row < found.rejected.size(); ++row) {
    add(found.rejected[row], found.reasons[row]);
  }
  for (auto& [peer, message] : news) {
    context_.network.send(peer, {context_.group, KeyMessage{std::move(message)}});
  }
}

}  // namespace freezeframe
