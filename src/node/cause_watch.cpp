#include "node/cause_watch.h"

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
    if (cause.not_before < awaited.not_before) {
      awaited.not_before = cause.not_before;
      awaited.past = Past::unknown;
    }
    if (awaited.past == Past::unknown) looked_at_.reset();
    if (repeated && awaited.past == Past::put_off) awaited.past = Past::due;
    if (repeated && awaited.past == Past::searched) {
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
  if (const std::uint64_t delivered = delivered_in_all(); looked_at_ != delivered) {
    looked_at_ = delivered;
    std::vector<Key> keys;
    std::vector<SensorId> sensors;
    bool any_known = false;
    for (const auto& [key, awaited] : awaited_) {
      keys.push_back(key);
      if (sensors.empty() || sensors.back() != key.sensor) sensors.push_back(key.sensor);
      any_known = any_known || awaited.past != Past::unknown;
    }
    // What was not delivered at the last look is stamped after the frontier of that time.
    Instant since = std::max(frontier, beginning_of_time + recent) - recent;
    if (any_known) since = std::min(since, looked_through_);
    looked_through_ = frontier;
    context_.history.tails(std::move(sensors), [this, keys = std::move(keys), since](
                                                   const Result<std::vector<SensorTail>>& tails) {
      if (tails) on_tails(*tails, keys, since);
    });
  }
  search_past();
}

void CauseWatch::on_tails(const std::vector<SensorTail>& tails, const std::vector<Key>& keys,
                          Instant since) {
  std::vector<Key> candidates;
  for (const Key& key : keys) {
    const auto entry = awaited_.find(key);
    if (entry == awaited_.end()) continue;
    const auto tail = std::ranges::lower_bound(tails, key.sensor, {}, &SensorTail::sensor);
    const bool may_be_here =
        tail != tails.end() && tail->sensor == key.sensor && tail->last_key >= key;
    if (may_be_here) candidates.push_back(key);
    Past& past = entry->second.past;
    if (past != Past::unknown) continue;
    if (!may_be_here || entry->second.not_before >= since) {
      past = Past::searched;
      continue;
    }
    const bool near = tail->last_key->session == key.session &&
                      tail->last_key->seq - key.seq <= overtaken_max && tail->latest &&
                      tail->latest->stamp.instant >= since;
    past = near ? Past::put_off : Past::due;
  }
  if (candidates.empty()) return;
  context_.history.find_keys(candidates, since, [this, candidates](const Result<FoundKeys>& found) {
    if (found) return announce(*found);
    for (const Key& key : candidates) awaited_.erase(key);
  });
}

void CauseWatch::search_past() {
  std::vector<Key> keys;
  Instant since = end_of_time;
  for (auto& [key, awaited] : awaited_) {
    if (awaited.past != Past::due) continue;
    awaited.past = Past::searching;
    keys.push_back(key);
    since = std::min(since, awaited.not_before);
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
