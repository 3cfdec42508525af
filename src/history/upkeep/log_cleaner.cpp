#include "history/upkeep/log_cleaner.h"

#include "base/check.h"

namespace freezeframe::storage {

std::vector<BatchRef> LogCleaner::oldest_batches() const {
  std::vector<const BatchRef*> old;
  for (const auto& [stream, state] : store_.index.streams()) {
    for (const BatchRef& batch : state.batches) {
      if (batch.place.ordinal < fresh_from_) old.push_back(&batch);
    }
  }
  std::ranges::sort(old, {}, [](const BatchRef* batch) { return batch->place.ordinal; });
  std::vector<BatchRef> batches;
  std::size_t bytes = 0;
  for (auto next = old.begin(); next != old.end() && bytes < store_.shape.segment_bytes; ++next) {
    bytes += batches.emplace_back(**next).place.size;
  }
  return batches;
}

void LogCleaner::start(std::uint64_t free_bytes) {
  const Log& log = store_.log;
  if (reading_ || !moves_.empty() || free_bytes < 2 * store_.shape.segment_bytes ||
      log.bytes_in_ended_segments() <= 2 * store_.index.weight() + store_.shape.segment_bytes) {
    return;
  }
  if (std::exchange(base_then_, store_.base->at()) != store_.base->at()) {
    fresh_from_ = log.synced_ordinal();
  }
  std::vector<BatchRef> batches = oldest_batches();
  if (batches.empty()) return;
  reading_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [batches = std::move(batches)]() -> Result<std::vector<LogEntry>> {
        std::vector<LogEntry> entries;
        for (const BatchRef& batch : batches) entries.push_back(TRY(read_entry(batch.place)));
        return entries;
      },
      [this](Result<std::vector<LogEntry>> entries) {
        reading_ = false;
        if (!entries) return store_.on_failed(entries.error());
        RARE_PATH("batches are moved to the end of the log");
        for (LogEntry& entry : *entries) {
          const Batch batch = std::get<BatchEntry>(entry).batch;
          const BatchRef* kept = store_.index[batch.stream].find(batch.number);
          if (kept == nullptr || kept->checksum != batch.checksum) continue;
          moves_.push_back({batch.stream, batch.number, store_.log.append(std::move(entry))});
        }
      });
}

void LogCleaner::forget(StreamId stream, std::uint64_t count) {
  std::erase_if(moves_,
                [&](const Move& move) { return move.stream == stream && move.number > count; });
}

void LogCleaner::on_synced() {
  if (moves_.empty() || moves_.back().to.ordinal >= store_.log.synced_ordinal()) return;
  for (const Move& move : std::exchange(moves_, {}))
    store_.index.relocate(move.stream, move.number, move.to);
  store_.forget_places();
}

}  // namespace freezeframe::storage
