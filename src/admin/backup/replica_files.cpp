#include "admin/backup/replica_files.h"

#include "gateway/live/notes.h"
#include "history/checkpoint.h"
#include "history/shape.h"

namespace freezeframe::backup {
namespace {

// `logged` is the logging stamp that the batch had. Without the records past the cut it may be
// lower, and its rejections must not enter a revision that was final without them.
Result<storage::BatchEntry> restored(Batch batch, Instant logged, Cut cut, Renumbering renumber,
                                     std::vector<Key>& left_out) {
  BatchContent content;
  TRY(decode_batch(batch, content));
  std::vector<std::uint32_t> kept;
  for (std::uint32_t row = 0; row < content.saved.size(); ++row) {
    if (content.saved.stamp[row] <= cut.at && raw(content.saved.sensor[row]) < cut.sensors) {
      kept.push_back(row);
    } else {
      left_out.push_back(
          {content.saved.sensor[row], content.saved.session[row], content.saved.seq[row]});
    }
  }
  bool changed = kept.size() < content.saved.size();
  if (changed) {
    const Records all = std::exchange(content.saved, {});
    content.saved.append(all, kept);
  }
  if (logged > cut.at && batch.seal <= cut.at && !content.rejected.empty()) {
    content.rejected.clear();
    content.reasons.clear();
    changed = true;
  }
  for (SensorNote& note : content.notes) {
    if (!note.move) continue;
    note.move->group = renumber(note.move->group);
    gateway::renumber_groups(note.clock, renumber);
    changed = true;
  }
  if (changed) batch = encode_batch(batch.stream, batch.number, batch.seal, content, batch.side);
  return storage::entry_for(batch, content);
}

// Gives the keys of the saved records that it has left out.
Result<std::vector<Key>> make_log(const BackupFolder& folder, const GroupCopy& group,
                                  const storage::Base& base, Cut cut, Renumbering renumber,
                                  const FileSink& sink) {
  std::map<StreamId, std::uint64_t> beneath;
  for (const storage::StreamPrefix& each : base.streams) beneath[each.stream] = each.prefix.count;
  std::map<StreamId, Instant> logged;
  std::vector<Key> left_out;
  Bytes segment;
  std::uint64_t segments = 0;
  std::uint64_t ordinal = 0;
  const auto end_segment = [&] {
    return sink({SeedFile::Kind::log, segments++}, std::exchange(segment, {}));
  };
  for (const LogPiece& piece : group.log) {
    std::vector<Batch> batches = TRY(folder.load<std::vector<Batch>>(group.id, piece.file));
    for (Batch& batch : batches) {
      if (batch.number <= beneath[batch.stream]) continue;
      Instant& reach = logged.try_emplace(batch.stream, batch.seal).first->second;
      reach = std::max({reach, batch.seal, batch.greatest});
      const SharedBytes body =
          storage::frame_entry(TRY(restored(std::move(batch), reach, cut, renumber, left_out)),
                               ordinal, ordinal, segment.size(), segment);
      segment.insert(segment.end(), body.span().begin(), body.span().end());
      ++ordinal;
      if (segment.size() >= HistoryShape().segment_bytes) TRY(end_segment());
    }
  }
  if (!segment.empty()) TRY(end_segment());
  return left_out;
}

}  // namespace

Result<> make_replica_files(const BackupFolder& folder, const GroupCopy& group, Cut cut,
                            Renumbering renumber, const FileSink& sink) {
  storage::Base base = TRY(folder.load<storage::Base>(group.id, group.base));
  TRY(folder.walk(group.id, base, [&](const storage::FileRef& file) -> Result<> {
    return sink({SeedFile::Kind::history, raw(file.name)}, TRY(folder.get(group.id, file)));
  }));
  std::vector<Key> left_out = TRY(make_log(folder, group, base, cut, renumber, sink));
  if (!left_out.empty()) {
    const storage::Checkpoint checkpoint = TRY(storage::Checkpoint::from(base.checkpoint));
    base.sensor_tails.cut_back(cut.at, std::move(left_out), checkpoint.latest.rows());
  }
  base.first_ordinal = 0;
  base.clocks.clear();
  if (base.ages) base.ages->settings_version = 0;  // It must not be above the new group's.
  for (MovedSensor& move : base.moves) move.group = renumber(move.group);
  for (storage::SensorTails::Notes& notes : base.sensor_tails.notes) {
    if (notes.move) notes.move->group = renumber(notes.move->group);
    gateway::renumber_groups(notes.clock, renumber);
  }
  return sink({SeedFile::Kind::base}, storage::wrap(serialize(base)));
}

}  // namespace freezeframe::backup
