#include "history/repair/copy_source.h"

#include "history/timing.h"

namespace freezeframe::storage {
namespace {

// Further asks are dropped, and their senders try again.
constexpr std::size_t reads_max = 4;

// Far more than its peers try to repair at one time.
constexpr std::size_t lacked_max = 1024;

Result<FileChunk> read_chunk(const Folder& folder, const AskChunk& ask, std::size_t size_max) {
  FileRef ref = deserialize<FileRef>(ask.ref).value_or(FileRef());
  ref.name = ask.file;
  // The asker is the one that checks it, so a damaged chunk must not stay in the cache.
  const std::shared_ptr<File> file = TRY(open_file(folder, ref, false));
  const std::uint64_t size = TRY(file->size());
  Bytes bytes(std::min<std::uint64_t>(size - std::min(size, ask.offset), size_max));
  if (!bytes.empty()) TRY(read_exactly(*file, ask.offset, bytes));
  return FileChunk{ask.serial, ask.file, ask.offset, size, SharedBytes(std::move(bytes))};
}

std::size_t bytes_for(const AskChunk& ask, const HistoryShape& shape) {
  const std::size_t most =
      shape.chunk_bytes * std::clamp<std::size_t>(ask.chunks, 1, chunks_at_once_max);
  return ask.bytes_max > 0 ? std::min<std::size_t>(ask.bytes_max, most) : most;
}

// O2. What a newcomer can do without.
TieredFiles tiered_files(const ReplicaStore& store) {
  TieredFiles tiered = store.in_tier;
  const TieredFiles& left = store.left_in_tier;
  if (left.url == tiered.url)
    tiered.files.insert(tiered.files.end(), left.files.begin(), left.files.end());
  return tiered;
}

// It may have left for the tier since the asker took its base.
bool can_stay_in_tier(const AskChunk& ask, const ReplicaStore& store) {
  if (ask.offset > 0 || ask.tier.empty() || ask.tier != store.in_tier.url) return false;
  const Result<FileRef> file = deserialize<FileRef>(ask.ref);
  if (!file || file->is_late()) return false;
  return std::ranges::count(tiered_files(store).files, file->name, &FileRef::name) != 0;
}

}  // namespace

void CopySource::on_ask(Peer from, const AskChunk& ask, Now now) {
  if (ask.file == current_base) {
    // U2. A `backup` before 0.8.0 could keep a base without some of the files that it lists.
    // That of 0.8.0 leaves out the marks of lost spans, and asks just as those up to 0.10 do.
    const bool is_too_old = !ask.knows_held_rollups ||
                            (compactor_.has_given_up() && ask.level < FeatureLevel::release_0_11);
    if (!is_node(from) && is_too_old) return send_(from, FileChunk{ask.serial});
    // The size tells the peer how long it may have to wait.
    const FileChunk rising{
        .serial = ask.serial, .file_size = store_.base->checkpoint.latest.size(), .rising = true};
    // The peer could not take this base, and pinning it would keep it from rising. The peer's own
    // stands while it asks again.
    if (ask.base > store_.base->at()) {
      compactor_.raise_to(ask.base);
      if (ask.can_wait && ask.base <= store_.below_frontier()) send_(from, rising);
      return;
    }
    // A base that is not pinned would have moved on by the end of the copy. The peer asks again.
    if (!ask.needs_no_batches && !pins_base(now)) {
      if (now.steady < pinned_until_ + timing::pin_rest) return;
      pinned_until_ = now.steady + timing::pin_time;
      pinned_offset_ = 0;
    }
    const bool has_waited = !waiting_.insert_or_assign(from, ask).second;
    if (has_waited && ask.can_wait) send_(from, rising);
  } else if (ask.file == offer_.name) {
    // Only a copy that is getting on keeps the pin, so none can keep it for ever.
    if (!ask.needs_no_batches && ask.offset > pinned_offset_ && ask.offset < offer_.bytes.size()) {
      pinned_offset_ = ask.offset;
      extend_pin(offer_.bytes.size(), now);
    }
    offer_wanted_at_ = now.steady;
    send_base(from, ask);
  } else if (can_stay_in_tier(ask, store_)) {
    send_(from,
          FileChunk{.serial = ask.serial, .file = ask.file, .copy = ask.copy, .is_in_tier = true});
  } else if (reads_ < reads_max) {
    serve(from, ask, ask.ref.empty() ? store_.tree_folder : store_.all_files(), Lane::upkeep,
          reads_);
  }
}

void CopySource::serve(Peer to, const AskChunk& ask, const Folder& folder, Lane lane,
                       std::size_t& reads) {
  ++reads;
  store_.jobs.run(
      lane,
      [folder, ask, size_max = bytes_for(ask, store_.shape)] {
        return read_chunk(folder, ask, size_max);
      },
      [this, to, ask, folder, &reads](Result<FileChunk> chunk) {
        --reads;
        if (folder.tier && folder.tier->needs_second_run()) {
          if (tier_reads_ < reads_max) serve(to, ask, folder, Lane::tier_scan, tier_reads_);
          return;
        }
        // It will ask for the base next. Once is enough, since nobody may have the file.
        if (!chunk && lacked_.insert(ask.file).second) compactor_.raise_for_a_peer();
        if (lacked_.size() > lacked_max) lacked_.clear();
        FileChunk answer = std::move(chunk).value_or(FileChunk{ask.serial, ask.file, ask.offset});
        answer.copy = ask.copy;
        send_(to, std::move(answer));
      });
}

void CopySource::extend_pin(std::size_t base_bytes, Now now) {
  const Duration needed =
      timing::pin_time + static_cast<std::int64_t>(base_bytes) * timing::pin_time_per_byte;
  if (pins_base(now)) pinned_until_ = std::max(pinned_until_, now.steady + needed);
}

bool CopySource::is_offer_current() const {
  return offer_.base.lock() == store_.base && offer_.in_tier == serialize(tiered_files(store_));
}

void CopySource::on_turn(Now now) {
  if (waiting_.empty()) {
    if (!offer_.bytes.empty() && now.steady > offer_wanted_at_ + timing::offer_kept_for)
      offer_ = {};
    return;
  }
  offer_wanted_at_ = now.steady;
  if (making_offer_) return;
  if (!compactor_.busy() && is_offer_current()) return answer_waiting();
  // Or the change that is under way could outlast the pin, and be followed by the next.
  extend_pin(store_.base->checkpoint.latest.size(), now);
  if (!compactor_.busy()) make_offer();
}

// Those who wait get it even if the base has moved meanwhile, as it may just after any answer.
void CopySource::make_offer() {
  making_offer_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [base = store_.base, in_tier = tiered_files(store_)] {
        Base offered = *base;
        offered.in_tier = in_tier;
        SharedBytes bytes(wrap(serialize(offered)));
        const FileName name{checksum(bytes.span())};
        return Offer{base, serialize(in_tier), std::move(bytes), name};
      },
      [this](Offer made) {
        making_offer_ = false;
        offer_ = std::move(made);
        answer_waiting();
      });
}

void CopySource::answer_waiting() {
  for (const auto& [peer, ask] : std::exchange(waiting_, {})) send_base(peer, ask);
}

void CopySource::send_base(Peer to, const AskChunk& ask) {
  const ByteSpan rest =
      offer_.bytes.span().subspan(std::min<std::uint64_t>(ask.offset, offer_.bytes.size()));
  send_(to,
        FileChunk{ask.serial, offer_.name, ask.offset, offer_.bytes.size(),
                  SharedBytes(rest.first(std::min(rest.size(), bytes_for(ask, store_.shape))))});
}

}  // namespace freezeframe::storage
