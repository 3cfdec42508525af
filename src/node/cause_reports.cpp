#include "node/cause_reports.h"

#include "node/timing.h"
#include "query/history.h"
#include "wire/batch_view.h"
#include "wire/content_mark.h"
#include "wire/message.h"

namespace freezeframe {
namespace {

// For one stream. Its writer answers for any more.
constexpr std::size_t keys_max = 4096;

// Of a cause that is further back, its writer has had the ack, and can answer at once.
constexpr std::uint64_t batches_back = 4;

constexpr std::size_t read_bytes_max = 1 << 20;

}  // namespace

bool CauseReports::are_possible() const {
  const Config& config = *context_.replica.current();
  return config.roster.size() == 3 && config.next_roster.empty();
}

void CauseReports::watch(Peer asker, StreamId stream, const Key& key, bool may_be_recent, Now now) {
  const std::uint64_t held = context_.history.held(stream).count;
  Watched& watched = streams_.try_emplace(stream, Watched{held}).first->second;
  if (watched.keys.size() >= keys_max) return;
  // A cause that is far back will never be found, and each batch would be searched for it.
  const Lapse lapse{now.steady + timing::cause_watched_for, now.wall + timing::recent_cause};
  const bool is_new = watched.keys.insert_or_assign({key, asker}, lapse).second;
  if (is_new && may_be_recent)
    watched.searched = std::min(watched.searched, held - std::min(held, batches_back));
}

void CauseReports::on_turn(Now now) {
  if (streams_.empty()) return;
  const bool sweeps = now.steady >= sweep_at_;
  if (sweeps) sweep_at_ = now.steady + timing::recent_cause;
  const std::optional<Row> row = context_.replica.provisional_row(beginning_of_time);
  for (auto& [stream, watched] : streams_) {
    if (sweeps) {
      std::erase_if(watched.keys, [&, seal = context_.history.held(stream).seal](const auto& each) {
        return each.second.at <= now.steady || each.second.at_seal <= seal;
      });
    }
    if (row && row->held(stream) > watched.searched && !watched.reading && !watched.keys.empty() &&
        are_possible()) {
      read(stream, watched, row->epoch.term);
    }
  }
  std::erase_if(streams_,
                [](const auto& each) { return each.second.keys.empty() && !each.second.reading; });
}

// A report that is left out costs only time, since the asker goes on asking the writer.
void CauseReports::read(StreamId stream, Watched& watched, const Term& term) {
  watched.reading = true;
  const auto take = [this, stream, &watched, term](const Result<std::vector<Batch>>& batches) {
    watched.reading = false;
    if (!batches) return watched.keys.clear();
    const std::optional<Row> row = context_.replica.provisional_row(beginning_of_time);
    if (!row || row->epoch.term != term) return;
    for (const Batch& batch : *batches) {
      if (batch.number <= row->held(stream)) report(batch, watched, term);
    }
  };
  watched.searched = std::max(watched.searched, context_.history.beneath_base(stream));
  context_.history.read_batches(stream, watched.searched + 1, read_bytes_max, take);
}

// A rejection may be of a retry, and only the writer knows. But a key is saved once at most.
void CauseReports::report(const Batch& batch, Watched& watched, const Term& term) {
  watched.searched = batch.number;
  if (watched.keys.empty()) return;
  const auto view = BatchView::of(batch, true);
  if (!view) return;
  const RunningSum sum = context_.history.sum_at(batch.stream, batch.number);
  std::map<Peer, CauseNews> news;
  // A backlog has thousands of keys and small batches, so the two are walked together by sensor.
  for (const Sheet& sheet : (*view)->sheets()) {
    auto each = watched.keys.begin();
    for (std::size_t nth = 0; each != watched.keys.end(); ++nth) {
      nth = sheet.lower_bound(each->first.first.sensor, nth);
      if (nth == sheet.size()) break;
      const Streak streak = sheet[nth];
      const Key last = streak[streak.count - 1].key;
      for (each = watched.keys.lower_bound({streak[0].key, Peer{}});
           each != watched.keys.end() && each->first.first <= last;) {
        const auto& [key, asker] = each->first;
        const std::optional<Record> record = (*view)->find(key);
        if (record) {
          news[asker].synced.push_back(
              {key, record->stamp, term, {batch.stream, batch.number}, sum, content_of(*record)});
        }
        each = record ? watched.keys.erase(each) : std::next(each);
      }
      each = watched.keys.lower_bound({Key{streak.sensor}, Peer{}});
    }
  }
  for (auto& [asker, message] : news)
    context_.network.send(asker, {context_.group, KeyMessage{std::move(message)}});
}

}  // namespace freezeframe
