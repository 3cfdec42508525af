#include "tier/snapshot_writer.h"

#include "base/check.h"
#include "tier/pieces.h"

namespace freezeframe::tier {
namespace {

constexpr std::uint64_t log_piece_bytes = 8 << 20;
// With more than this, the uploads are too far behind for a snapshot to be of use.
constexpr std::size_t awaited_max = 128;

Result<Batch> read_logged(const Capture::Logged& batch) {
  return storage::read_batch(
      {.stream = batch.stream, .number = batch.number, .place = batch.place});
}

// Children first. Any of them may yet expire before it is uploaded, so each is named. Returns false
// if that cannot be done.
Result<bool> list_awaited(Round& round, const Uploader& uploader, const storage::Base& base,
                          const std::vector<FileRef>& files, std::vector<FileRef>& awaited) {
  for (const FileRef& file : files) {
    const storage::Spans kept = base.kept_beside(file);
    const auto expired_since = storage::without(kept, round.in.base->kept_beside(file));
    const bool is_known =
        uploader.has_stored(file) &&
        (!file.has_children() || storage::common(expired_since, {span_of(file)}).empty());
    if (!base.keeps(file) || is_known ||
        TRY(round.objects.has_whole(file, Witness::another_node, kept)))
      continue;
    if (file.has_children()) {
      const auto index = storage::TreeFile::open(round.in.files, file);
      // An index is evicted only after all that is beneath it.
      if (!index && round.in.base->keeps(file) && round.is_absent(file) &&
          TRY(round.objects.find(file, Witness::another_node)))
        continue;
      if (!index || !TRY(list_awaited(round, uploader, base, index->contents().children, awaited)))
        return false;
    }
    if (awaited.size() == awaited_max) return false;
    awaited.push_back(file);
  }
  return true;
}

}  // namespace

bool SnapshotWriter::LogPiece::has(const Capture::Logged& batch) const {
  const auto found = numbers.find(batch.stream);
  return found != numbers.end() && found->second.first <= batch.number &&
         batch.number <= found->second.second;
}

Result<> SnapshotWriter::run(Round& round, Uploader& uploader) {
  for (const auto& capture : round.in.captures) {
    const Manifest& manifest = round.objects.manifest();
    const auto has_mark = [&](const Manifest::Snapshot& each) {
      return !manifest.is_past(each.recovery) && each.base <= capture->mark &&
             capture->mark <= each.through;
    };
    if (capture->mark > manifest.cut && std::ranges::none_of(manifest.snapshots, has_mark)) {
      if (round.in.now < capture->taken_at + round.wait_for_others()) break;
      TRY(write(round, uploader, *capture));
    }
    round.out.captured_through = capture->mark;
  }
  return note_receipts(round, uploader);
}

// Leaves only the pieces that the next snapshot can share. Earlier cuts may name one that is
// unsound, so that is made again if the log still has all its batches.
Result<> SnapshotWriter::mend_log(Round& round, const Capture& capture) {
  const std::set<Piece> listed = round.objects.manifest().pieces();
  // Each stream's batches must stay in order, so no piece can be replaced alone.
  if (!std::ranges::all_of(log_, [&](const LogPiece& each) { return listed.contains(each.piece); }))
    log_.clear();
  std::erase_if(log_, [&](const LogPiece& each) {
    return std::ranges::none_of(capture.batches,
                                [&](const auto& batch) { return each.has(batch); });
  });
  ObjectStore& store = *round.objects.store;
  const std::string folder = round.objects.home.snapshots();
  std::set<Piece> shared;
  for (const LogPiece& each : log_) shared.insert(each.piece);
  std::set<Piece> unsound = TRY(watch_.find_unsound(store, folder, shared));
  for (const LogPiece& each : log_) {
    if (!unsound.contains(each.piece)) continue;
    round.note_trouble(
        fmt::format("the object {} is damaged or missing, and is being uploaded again",
                    key_of(folder, each.piece)));
    std::vector<Batch> batches;
    for (const Capture::Logged& logged : capture.batches) {
      if (each.has(logged)) batches.push_back(read_logged(logged).value_or(Batch()));
    }
    if (const Bytes bytes = serialize(batches); checksum(bytes) == each.piece.checksum)
      unsound.erase(TRY(put_piece(store, folder, each.piece.order, bytes)));
  }
  if (!unsound.empty()) log_.clear();
  return {};
}

// A new piece takes in the last ones while they are no larger. So there are few, and each batch is
// uploaded only a few times.
std::vector<const Capture::Logged*> SnapshotWriter::choose_batches(const Capture& capture) {
  const auto is_lacking = [this](const Capture::Logged& batch) {
    return std::ranges::none_of(log_, [&](const LogPiece& each) { return each.has(batch); });
  };
  std::uint64_t bytes = 0;
  for (const Capture::Logged& batch : capture.batches)
    bytes += is_lacking(batch) ? batch.place.size : 0;
  for (; !log_.empty() && log_.back().bytes <= std::min(bytes, log_piece_bytes / 2);
       log_.pop_back())
    bytes += log_.back().bytes;

  std::vector<const Capture::Logged*> chosen;
  for (const Capture::Logged& batch : capture.batches) {
    if (is_lacking(batch)) chosen.push_back(&batch);
  }
  return chosen;
}

Result<bool> SnapshotWriter::write_log(Round& round, const Capture& capture) {
  TRY(mend_log(round, capture));
  const std::vector<const Capture::Logged*> chosen = choose_batches(capture);
  for (auto next = chosen.begin(); next != chosen.end();) {
    LogPiece written;
    std::vector<Batch> batches;
    for (; next != chosen.end() && written.bytes < log_piece_bytes; ++next) {
      const auto& [stream, number, place] = **next;
      Result<Batch> batch = read_logged(**next);
      if (!batch) return false;
      batches.push_back(std::move(*batch));
      written.bytes += place.size;
      written.numbers.try_emplace(stream, number, number).first->second.second = number;
    }
    written.piece = TRY(put_piece(*round.objects.store, round.objects.home.snapshots(),
                                  order_of(capture.through), serialize(batches)));
    round.out.status.uploaded_bytes += written.bytes;
    log_.push_back(std::move(written));
  }
  return true;
}

Result<> SnapshotWriter::write(Round& round, Uploader& uploader, const Capture& capture) {
  GroupObjects& objects = round.objects;
  // O8. A span that the tier has yet to take back must not stop the snapshots.
  const Need& kept = round.offered;
  const storage::Base base = kept.part_of(*capture.base);
  Need need = Need::of(base, kept.late_after);
  need.spans = storage::common(need.spans, kept.spans);
  need.rollups = storage::common(need.rollups, kept.rollups);
  Manifest::Snapshot snapshot{.base = base.at(),
                              .through = capture.through,
                              .need = std::move(need),
                              .settings_version = capture.config.settings.version,
                              .labels_version = capture.config.settings.labels_version,
                              .sensors = capture.config.sensors_claimed,
                              .recovery = recovery_of(capture.config)};
  if (!TRY(list_awaited(round, uploader, base, base.all_roots(), snapshot.awaited))) return {};
  // O1. An index must wait for the uploader, since its receipt vouches for all that is beneath it.
  for (const FileRef& file : snapshot.awaited) {
    if (!file.has_children() && capture.late_files.contains(file.name))
      TRY(uploader.upload(round, file));
  }
  TRY(uploader.commit(round));
  if (!TRY(write_log(round, capture))) return {};
  for (const LogPiece& each : log_) {
    snapshot.log.push_back(each.piece);
    snapshot.log_bytes += each.bytes;
  }
  snapshot.head = TRY(put_piece(*objects.store, objects.home.snapshots(), order_of(capture.through),
                                serialize(SnapshotHead{capture.config, base})));

  TRY(cuts_.refresh());
  TRY(objects.manifests.change([&](Manifest& next) -> Result<> {
    if (next.add(snapshot)) RARE_PATH("tier: a snapshot is listed");
    next.follow(cuts_.latest(), objects.home.group);
    return {};
  }));
  const Manifest& manifest = objects.manifest();
  return remove_pieces(*objects.store, objects.home.snapshots(), order_of(manifest.closed_before),
                       manifest.pieces());
}

// The receipts come in the order of the files, so the first that is lacking ends the search.
Result<> SnapshotWriter::note_receipts(Round& round, const Uploader& uploader) {
  GroupObjects& objects = round.objects;
  std::map<FileName, bool> stored;
  for (const Manifest::Snapshot& snapshot : objects.manifest().snapshots) {
    for (const FileRef& file : snapshot.awaited) {
      const auto [known, is_new] = stored.try_emplace(file.name, uploader.has_stored(file));
      if (is_new && !known->second && !objects.manifest().awaits_reading(file.name))
        known->second = TRY(objects.find(file, Witness::another_node)).has_value();
      if (!known->second) break;
    }
  }
  return objects.manifests.change([&](Manifest& next) -> Result<> {
    for (Manifest::Snapshot& snapshot : next.snapshots)
      std::erase_if(snapshot.awaited, [&](const FileRef& file) { return stored[file.name]; });
    return {};
  });
}

}  // namespace freezeframe::tier
