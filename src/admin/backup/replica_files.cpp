#include "admin/backup/replica_files.h"

#include "gateway/live/notes.h"
#include "history/checkpoint.h"
#include "history/shape.h"

namespace freezeframe::backup {
namespace {

std::vector<std::uint32_t> rows_kept(const Records& saved, const Cut& cut,
                                     std::vector<Key>& left_out) {
  std::vector<std::uint32_t> kept;
  for (std::uint32_t row = 0; row < saved.size(); ++row) {
    if (saved.stamp[row] <= cut.at && raw(saved.sensor[row]) < cut.sensors) {
      kept.push_back(row);
    } else {
      left_out.push_back({saved.sensor[row], saved.session[row], saved.seq[row]});
    }
  }
  return kept;
}

void note_first_after(Instant at, const Records& saved, FirstStamps& firsts) {
  for (std::size_t row = 0; row < saved.size(); ++row) {
    if (saved.stamp[row] <= at) continue;
    Instant& first = firsts.try_emplace(saved.sensor[row], end_of_time).first->second;
    first = std::min(first, saved.stamp[row]);
  }
}

Result<> for_each_batch(const BackupFolder& folder, const GroupCopy& group,
                        const storage::Base& base, const std::function<Result<>(Batch)>& take) {
  std::map<StreamId, std::uint64_t> beneath;
  for (const storage::StreamPrefix& each : base.streams) beneath[each.stream] = each.prefix.count;
  for (const LogPiece& piece : group.log) {
    std::vector<Batch> batches = TRY(folder.load<std::vector<Batch>>(group.id, piece.file));
    for (Batch& batch : batches) {
      // A tier's piece may still have batches of a stream that has since been forgotten.
      if (batch.number > beneath[batch.stream] && group.config.find(batch.stream) != nullptr)
        TRY(take(std::move(batch)));
    }
  }
  return {};
}

Result<> cut_tails(storage::Base& base, const Cut& cut, std::vector<Key> left_out) {
  left_out.insert(left_out.end(), cut.moved_left_out.begin(), cut.moved_left_out.end());
  if (left_out.empty()) return {};
  const storage::Checkpoint checkpoint = TRY(storage::Checkpoint::from(base.checkpoint));
  base.sensor_tails.cut_back(cut.at, std::move(left_out), checkpoint.latest.rows());
  return {};
}

template <class Note>
void restore_note(Note& note, const Cut& cut, Renumbering renumber) {
  if (note.move) note.move->group = renumber(note.move->group);
  gateway::renumber_groups(note.clock, renumber);
  const auto saved = cut.moved.find(note.sensor);
  if (saved == cut.moved.end()) return;
  if (note.move) note.move->last = gateway::last_stamp_before(*note.move, note.clock);
  gateway::cut_back(note.clock, cut.at, saved->second);
}

// `logged` is the logging stamp that the batch had. Without the records past the cut it may be
// lower, and its rejections must not enter a revision that was final without them.
Result<storage::BatchEntry> restored(Batch batch, Instant logged, const Cut& cut,
                                     Renumbering renumber, std::vector<Key>& left_out) {
  BatchContent content;
  TRY(decode_batch(batch, content));
  const std::vector<std::uint32_t> kept = rows_kept(content.saved, cut, left_out);
  const bool loses_records = kept.size() < content.saved.size();
  bool changed = loses_records;
  if (loses_records) {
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
    restore_note(note, cut, renumber);
    changed = true;
  }
  if (changed) {
    Body body = encode_body(content);
    if (!loses_records) body.greatest = batch.greatest;  // L6. It may raise the logging stamp.
    batch = make_batch(batch.stream, batch.number, batch.seal, std::move(body), batch.side);
  }
  return storage::entry_for(*TRY(BatchView::of(batch)));
}

// Gives the keys of the saved records that it has left out.
Result<std::vector<Key>> make_log(const BackupFolder& folder, const GroupCopy& group,
                                  const storage::Base& base, const Cut& cut, Renumbering renumber,
                                  const FileSink& sink) {
  std::map<StreamId, Instant> logged;
  std::vector<Key> left_out;
  Bytes segment;
  std::uint64_t segments = 0;
  std::uint64_t ordinal = 0;
  const auto end_segment = [&] {
    return sink({SeedFile::Kind::log, segments++}, std::exchange(segment, {}));
  };
  const auto add = [&](Batch batch) -> Result<> {
    Instant& reach = logged.try_emplace(batch.stream, batch.seal).first->second;
    reach = std::max({reach, batch.seal, batch.greatest});
    const SharedBytes body =
        storage::frame_entry(TRY(restored(std::move(batch), reach, cut, renumber, left_out)),
                             ordinal, ordinal, segment.size(), segment);
    segment.insert(segment.end(), body.span().begin(), body.span().end());
    ++ordinal;
    if (segment.size() >= HistoryShape().segment_bytes) TRY(end_segment());
    return {};
  };
  TRY(for_each_batch(folder, group, base, add));
  if (!segment.empty()) TRY(end_segment());
  return left_out;
}

}  // namespace

Result<> count_moved(const BackupFolder& folder, const std::vector<const GroupCopy*>& groups,
                     Cut& cut) {
  if (cut.moved.empty()) return {};
  const auto count = [&](const Batch& batch) -> Result<> {
    BatchContent content;
    TRY(decode_batch(batch, content));
    std::vector<Key> left_out;
    for (const std::uint32_t row : rows_kept(content.saved, cut, left_out)) {
      const auto counts = cut.moved.find(content.saved.sensor[row]);
      if (counts != cut.moved.end())
        counts->second.add(Count{content.saved[row].key, content.saved[row].stamp});
    }
    note_first_after(cut.at, content.saved, cut.first_of_moved);
    std::ranges::copy_if(left_out, std::back_inserter(cut.moved_left_out),
                         [&](const Key& key) { return cut.moved.contains(key.sensor); });
    return {};
  };
  for (const GroupCopy* group : groups) {
    const storage::Base base = TRY(folder.load<storage::Base>(group->id, group->base));
    TRY(for_each_batch(folder, *group, base, count));
  }
  for (const GroupCopy* group : groups) {
    storage::Base base = TRY(folder.load<storage::Base>(group->id, group->base));
    TRY(cut_tails(base, cut, {}));
    for (auto& [sensor, counts] : cut.moved) counts.add(base.sensor_tails.counts(sensor));
  }
  return {};
}

Result<FirstStamps> first_left_out(const BackupFolder& folder, const GroupCopy& group,
                                   const Cut& cut) {
  // Those were taken from all the groups.
  if (!cut.moved.empty()) return cut.first_of_moved;
  FirstStamps firsts;
  const storage::Base base = TRY(folder.load<storage::Base>(group.id, group.base));
  TRY(for_each_batch(folder, group, base, [&](const Batch& batch) -> Result<> {
    BatchContent content;
    if (batch.greatest > cut.at) TRY(decode_batch(batch, content));
    note_first_after(cut.at, content.saved, firsts);
    return {};
  }));
  return firsts;
}

Result<> make_replica_files(const BackupFolder& folder, const GroupCopy& group, const Cut& cut,
                            Renumbering renumber, const FileSink& sink) {
  storage::Base base = TRY(folder.load<storage::Base>(group.id, group.base));
  if (folder.has_history_files()) {
    TRY(folder.walk(group.id, base, [&](const storage::FileRef& file) -> Result<> {
      return sink({SeedFile::Kind::history, raw(file.name)}, TRY(folder.get(group.id, file)));
    }));
  }
  std::vector<Key> left_out = TRY(make_log(folder, group, base, cut, renumber, sink));
  TRY(cut_tails(base, cut, std::move(left_out)));
  base.first_ordinal = 0;
  base.clocks.clear();
  if (base.ages) base.ages->settings_version = 0;  // It must not be above the new group's.
  // The whole dataset was stable up to the cut. Otherwise the last blocks would be fetched back.
  if (base.ages) base.ages->note(std::min(base.at(), cut.at));
  for (MovedSensor& move : base.moves) move.group = renumber(move.group);
  for (storage::SensorTails::Notes& notes : base.sensor_tails.notes)
    restore_note(notes, cut, renumber);
  return sink({SeedFile::Kind::base}, storage::wrap(serialize(base)));
}

}  // namespace freezeframe::backup
