#include "node/cause_watch.h"

#include <utility>

#include "base/check.h"
#include "node/timing.h"
#include "query/history.h"
#include "stream/opening.h"
#include "wire/batch_view.h"
#include "wire/content_mark.h"
#include "wire/message.h"
#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

// A second of parked effects at 64 for each batch. Gateways repeat what is not taken.
constexpr std::size_t awaited_max = 1 << 16;

// A key this near to its sensor's last may be among those.
constexpr std::uint64_t near_max = 256;

constexpr std::size_t scan_bytes_max = 256 << 10;

using Found = std::vector<CauseNews::Delivered>;

void add_rejected(const Records& records, const std::vector<Verdict>& reasons, Found& found) {
  for (std::size_t row = 0; row < records.size(); ++row)
    found.push_back({records[row].key, reasons[row], records[row].stamp});
}

// An asker that was not told of an expired key would wait until its writer had read all its
// backlog.
Found list_of(const FoundKeys& keys) {
  Found found;
  for (std::size_t row = 0; row < keys.saved.size(); ++row) {
    const Record record = keys.saved[row];
    found.push_back({record.key, Verdict::saved, record.stamp, content_of(record)});
  }
  add_rejected(keys.rejected, keys.reasons, found);
  for (const Key& key : keys.expired) found.push_back({key, Verdict::unknown});
  return found;
}

}  // namespace

void CauseWatch::pass_on(Peer from, const AskWriter& ask, Now now) {
  if (!context_.replica.verified()) return;
  std::map<Peer, AskWriter> asks;
  WriterNews news;
  for (std::size_t nth = 0; nth < ask.keys.size(); ++nth) {
    const Key& key = ask.keys[nth];
    const Stream* stream = claimant_of(*context_.replica.current(), key.sensor);
    const auto writer = stream != nullptr ? context_.replica.writer_of(stream->id) : std::nullopt;
    AskWriter::Detail detail = nth < ask.details.size() ? ask.details[nth] : AskWriter::Detail{};
    detail.is_reported = detail.is_reported && stream != nullptr && reports_.are_possible();
    if (detail.is_reported)
      reports_.watch(from, stream->id, key, detail.age < timing::recent_cause, now);
    if (!detail.is_passed_on) continue;
    (writer ? asks[*writer].keys : news.unknown).push_back(key);
    news.stalled = news.stalled || (!writer && stream != nullptr &&
                                    context_.replica.current()->settings.kind == DatasetKind::live);
    if (!writer || nth >= ask.details.size()) continue;
    asks[*writer].details.push_back(detail);
    context_.replica.on_writer_asked(stream->id, detail.age);
  }
  if (const Stream* stream = context_.replica.current()->latest_in(ask.slot);
      (!ask.handed.empty() || ask.awaited) && stream != nullptr && !stream->closed) {
    if (const auto writer = context_.replica.writer_of(stream->id)) {
      AskWriter& part = asks[*writer];
      part.handed = ask.handed;
      part.awaited = ask.awaited;
      part.awaited_at = ask.awaited_at;
    }
  }
  for (auto& [writer, part] : asks) {
    part.asker = from;
    context_.network.send(writer, {context_.group, KeyMessage{std::move(part)}});
  }
  if (news.unknown.empty()) return;
  context_.network.send(from, {context_.group, KeyMessage{std::move(news)}});
}

void CauseWatch::pass_back(WriterNews news) {
  const Peer asker = news.asker;
  if (!is_node(asker)) context_.network.send(asker, {context_.group, KeyMessage{std::move(news)}});
}

void CauseWatch::await(Peer from, const AwaitCauses& request, Now now) {
  if (!context_.replica.verified()) return;
  if (awaited_.empty()) {
    scanned_.clear();
    for (const Stream& stream : context_.replica.current()->streams) {
      scanned_[stream.id] = context_.replica.delivered(stream.id);
    }
  }
  // Unlike the wall clock, the row's does not jump.
  const Row* row = context_.replica.row();
  const Instant clock = row != nullptr ? row->clock : context_.replica.frontier();
  CauseNews news;
  std::optional<std::vector<MovedSensor>> moves;
  for (const AwaitCauses::Cause& cause : request.causes) {
    if (awaited_.size() >= awaited_max && !awaited_.contains(cause.key)) continue;
    const auto [entry, is_new] =
        awaited_.try_emplace(cause.key, Awaited{{}, cause.not_before, clock, now.steady});
    Awaited& awaited = entry->second;
    awaited.expires_at = now.steady + timing::await_lasts;
    if (std::min(clock, awaited.asked_at) == beginning_of_time) awaited.asked_at = clock;
    const bool repeated = !awaited.peers.insert(from).second;
    if (is_new || cause.not_before < awaited.not_before) {
      awaited.not_before = cause.not_before;
      awaited.searched = false;
      fresh_.push_back(cause.key);
    }
    if (repeated && awaited.searched && scans_under_way_ == 0) {
      CauseNews::Missing& said = news.missing.emplace_back(missing(cause.key, now));
      // The asker then waits for that writer's word.
      said.writer_answers = may_get_a_writer(cause.key, awaited, now) || said.writer_answers;
      said.term = context_.replica.current()->term;
      // Even if it has come back, since the asker's catalogue may show none of this.
      if (!moves) moves = context_.history.moves(beginning_of_time, end_of_time);
      for (const MovedSensor& move : *moves) {
        if (move.sensor == cause.key.sensor) said.moved_to.push_back(move.group);
      }
    }
  }
  if (!news.missing.empty()) context_.network.send(from, {context_.group, KeyMessage{news}});
}

// P10. That a sensor has no writer proves nothing while a claim may be held up on its way: after an
// outage, behind the batches of an idle script, or while a gateway follows its sensors' moves. Such
// a writer holds the frontier anyway. But it may be behind because it is full of these very
// effects, so it gets only its grace.
bool CauseWatch::may_get_a_writer(const Key& key, Awaited& awaited, Now now) const {
  const Config& config = *context_.replica.current();
  if (config.settings.kind != DatasetKind::live || claimant_of(config, key.sensor) != nullptr)
    return false;
  // A new writer may claim nothing until the replicas have the time, and have confirmed its clock.
  if (awaited.asked_at == beginning_of_time || !context_.replica.has_heard_writers(now)) {
    awaited.calm_from = now.steady;
    return true;
  }
  const auto is_idle_and_behind = [&](const Stream& stream) {
    return stream.writer_holds_frontier() && stream.claims.empty() &&
           now.steady < awaited.calm_from + stream.grace &&
           context_.history.held(stream.id).seal < awaited.asked_at - config.settings.lateness;
  };
  return std::ranges::any_of(config.streams, is_idle_and_behind);
}

CauseNews::Missing CauseWatch::missing(const Key& key, Now now) const {
  const Standing& replica = context_.replica;
  const Config& config = *replica.current();
  const bool live = config.settings.kind == DatasetKind::live;
  // An archive's stream stays open after its writer has gone.
  const Stream* writer = claimant_of(config, key.sensor);
  if (writer != nullptr && (live || replica.writer_of(writer->id))) {
    const auto scanned = scanned_.find(writer->id);
    return {key,
            scanned != scanned_.end() ? scanned->second : 0,
            context_.history.held(writer->id).seal,
            writer->id,
            {},
            true};
  }
  // An archive delivers only when it is written to, so there is nothing but time to go by.
  if (!live) {
    return {key, static_cast<std::uint64_t>(now.steady.time_since_epoch().count()),
            writer != nullptr ? beginning_of_time : end_of_time};
  }
  // A replica that is cut off may not have heard of the writer. The frontier alone would not show
  // that it keeps up, since the effect may be what holds it.
  auto progress = static_cast<std::uint64_t>(replica.frontier().time_since_epoch().count());
  for (const Stream& stream : config.streams) progress += replica.delivered(stream.id);
  return {key, progress};
}

void CauseWatch::on_turn(Now now) {
  reports_.on_turn(now);
  if (awaited_.empty() || !context_.replica.verified()) return;
  a_peer_has_history_ = context_.replica.has_a_peer_with_history(now);
  if (now.steady >= sweep_at_) {
    sweep_at_ = now.steady + timing::await_lasts;
    std::erase_if(awaited_, [&](const auto& each) { return each.second.expires_at <= now.steady; });
  }
  hurry(now);
  for (const Stream& stream : context_.replica.current()->streams) {
    const std::uint64_t delivered = context_.replica.delivered(stream.id);
    std::uint64_t& scanned = scanned_[stream.id];
    if (delivered <= scanned || stream.slot == clock_slot) continue;
    scan(stream.id, std::exchange(scanned, delivered) + 1, delivered);
  }
  if (!fresh_.empty() && !reading_tails_) read_tails();
  give_up_a_hung_search(now);
  if (!due_.empty() && sought_in_the_past_.empty()) {
    RARE_PATH("keys: a cause is sought in the past");
    search(std::exchange(due_, {}), beginning_of_time);
  }
}

// If the aim moved on in each turn, every writer of the group would send batches flat out for as
// long as any cause is missing, and so take the cores that recovery needs.
void CauseWatch::hurry(Now now) {
  if (now.steady >= aim_again_at_) {
    aim_again_at_ = now.steady + timing::hurry_every;
    const Instant frontier = context_.replica.frontier();
    const std::optional<Row> row = context_.replica.provisional_row(frontier);
    frontier_wanted_ = frontier + 1ns;
    // The cause may still be in its gateway, which cuts batches early only when asked to.
    seal_wanted_ = row ? row->sealed + 1ns : frontier_wanted_;
  }
  context_.replica.hurry(frontier_wanted_);
  context_.replica.expect(seal_wanted_);
}

void CauseWatch::read_tails() {
  std::set<SensorId> sensors;
  for (const Key& key : fresh_) sensors.insert(key.sensor);
  reading_tails_ = true;
  context_.history.tails({sensors.begin(), sensors.end()},
                         [this, keys = std::exchange(fresh_, {})](const auto& tails) {
                           reading_tails_ = false;
                           tails ? look_back(keys, *tails) : awaited_.clear();
                         });
}

// After an error the watch starts afresh, with the requests that the gateways repeat.
void CauseWatch::scan(StreamId stream, std::uint64_t first, std::uint64_t last) {
  ++scans_under_way_;
  const auto take = [this, stream, last](const Result<std::vector<Batch>>& batches) {
    --scans_under_way_;
    if (!batches || batches->empty()) return awaited_.clear();
    for (const Batch& batch : *batches) {
      if (batch.number > last || awaited_.empty()) return;
      const auto view = BatchView::of(batch);
      if (!view) return awaited_.clear();
      Found found;
      for (const auto& [key, awaited] : awaited_) {
        if (const auto record = (*view)->find(key))
          found.push_back({key, Verdict::saved, record->stamp, content_of(*record)});
      }
      add_rejected((*view)->rest().rejected, (*view)->rest().reasons, found);
      announce(found);
    }
    if (batches->back().number < last) scan(stream, batches->back().number + 1, last);
  };
  context_.history.read_batches(stream, first, scan_bytes_max, take);
}

void CauseWatch::look_back(const std::vector<Key>& keys, const std::vector<SensorTail>& tails) {
  std::vector<Key> near;
  Instant since = end_of_time;
  for (const Key& key : keys) {
    const auto entry = awaited_.find(key);
    if (entry == awaited_.end()) continue;
    const auto tail = std::ranges::lower_bound(tails, key.sensor, {}, &SensorTail::sensor);
    const bool passed = tail != tails.end() && tail->sensor == key.sensor && tail->last_key >= key;
    entry->second.searched = !passed;
    if (!passed) continue;
    if (tail->latest && tail->latest->key == key &&
        tail->latest->stamp.instant <= context_.replica.frontier()) {
      entry->second.as_latest = tail->latest->stamp;
    }
    if (tail->last_key->session == key.session && tail->last_key->seq - key.seq <= near_max &&
        tail->latest &&
        tail->latest->stamp.instant > context_.replica.frontier() - timing::recent_cause) {
      near.push_back(key);
      since = std::min(
          since, std::max(tail->latest->stamp.instant, beginning_of_time + timing::recent_cause) -
                     timing::recent_cause);
    } else {
      due_.push_back(key);
    }
  }
  search(std::move(near), since);
}

void CauseWatch::search(std::vector<Key> keys, Instant since) {
  std::erase_if(keys, [this](const Key& key) { return !awaited_.contains(key); });
  if (keys.empty()) return;
  Instant hinted = end_of_time;
  for (const Key& key : keys) hinted = std::min(hinted, awaited_.at(key).not_before);
  const bool whole = since == beginning_of_time;
  if (whole) {
    sought_in_the_past_ = keys;
    doubt_search_at_ = never;
  }
  const auto take = [this, keys, whole, hinted](const Result<FoundKeys>& found) {
    if (whole) sought_in_the_past_.clear();
    if (!found && found.error().code == ErrorCode::unavailable) return on_out_of_reach(keys);
    if (!found) return awaited_.clear();
    announce(list_of(*found));
    for (const Key& key : keys) {
      const auto entry = awaited_.find(key);
      if (entry == awaited_.end()) continue;
      if (!whole) due_.push_back(key);
      entry->second.searched = whole && hinted <= entry->second.not_before;
    }
  };
  context_.history.find_keys(keys, std::max(since, hinted), take);
}

// A call to the tier may never return.
void CauseWatch::give_up_a_hung_search(Now now) {
  if (sought_in_the_past_.empty()) return;
  doubt_search_at_ = std::min(doubt_search_at_, now.steady + timing::tier_search_max);
  if (now.steady < doubt_search_at_) return;
  doubt_search_at_ = never;
  const std::optional<TierStatus> tier = context_.history.usage().tier;
  if (tier && tier->failing) search(std::exchange(sought_in_the_past_, {}), beginning_of_time);
}

// An effect holds the frontier, so it must not wait for the tier. Of several causes, some may be
// found without it.
void CauseWatch::on_out_of_reach(const std::vector<Key>& keys) {
  if (keys.size() > 1) {
    for (const Key& key : keys) search({key}, beginning_of_time);
    return;
  }
  const auto entry = awaited_.find(keys.front());
  if (entry == awaited_.end()) return;
  const Key key = keys.front();
  const Awaited awaited = std::move(awaited_.extract(entry).mapped());
  // E7, P10. That this replica has yet to fetch the history says nothing of the cause.
  const bool leaves_it_to_a_peer =
      a_peer_has_history_ && !context_.history.keeping().unfetched.empty();
  if (leaves_it_to_a_peer && !awaited.as_latest) return;
  const auto tell = [this, key, awaited, leaves_it_to_a_peer](std::uint64_t content) {
    CauseNews news;
    if (!leaves_it_to_a_peer) news.out_of_reach = {key};
    if (awaited.as_latest) news.delivered = {{key, Verdict::saved, *awaited.as_latest, content}};
    for (const Peer peer : awaited.peers)
      context_.network.send(peer, {context_.group, KeyMessage{news}});
  };
  // An automatic key is made for one record, so it is proof enough without the values.
  if (!awaited.as_latest || is_automatic(key)) return tell(0);
  const auto take = [key, tell](Result<QueryAnswer> answer) {
    Records rows;
    const bool has_it =
        answer && decode_records(std::get<PictureAnswer>(answer->body).records.span(), rows) &&
        rows.size() == 1 && rows[0].key == key;
    tell(has_it ? content_of(rows[0]) : content_unknown);
  };
  context_.history.query_urgently(
      PictureQuery{context_.replica.frontier(), std::vector{key.sensor}}, take);
}

void CauseWatch::announce(const std::vector<CauseNews::Delivered>& found) {
  std::map<Peer, CauseNews> news;
  for (const CauseNews::Delivered& cause : found) {
    const auto entry = awaited_.extract(cause.key);
    if (entry.empty()) continue;
    for (const Peer peer : entry.mapped().peers) news[peer].delivered.push_back(cause);
  }
  for (auto& [peer, message] : news) {
    context_.network.send(peer, {context_.group, KeyMessage{std::move(message)}});
  }
}

}  // namespace freezeframe
