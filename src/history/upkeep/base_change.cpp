#include "history/upkeep/base_change.h"

#include "history/blocks/block_writer.h"
#include "history/blocks/index.h"
#include "history/keys/expired_counts.h"
#include "history/late/late_writer.h"
#include "history/upkeep/sweep.h"
#include "wire/amendment_keys.h"

namespace freezeframe::storage {
namespace {

// For each sensor; and with those that their counts have gone back beneath.
constexpr std::ptrdiff_t lapsed_runs_max = 8;
constexpr std::ptrdiff_t wild_runs_max = 64;

bool is_root(const std::vector<FileRef>& roots, FileName name) {
  return std::ranges::count(roots, name, &FileRef::name) > 0;
}

// So that the first read of events or gaps is as quick as the next. An archive may never be read.
void note_bounds(const ChangeInputs& inputs, const std::vector<FileRef>& roots, FileName block,
                 Bounds of_block) {
  FileCache<Bounds>& cache = inputs.sources.caches->roots;
  cache.keep_only([&](FileName name) { return is_root(roots, name); });
  if (!inputs.live) return;
  Tree tree = inputs.sources.tree;
  const FileRef& newest = roots.back();
  Result<Bounds> bounds = newest.name == block ? std::move(of_block) : read_bounds(tree, newest);
  if (bounds) cache.add(newest.name, std::move(*bounds));
}

Result<> too_full() { return fail(ErrorCode::no_space, "the disk is too full to rewrite the log"); }

// The last of the room is for the step that will free the disk.
Result<bool> has_room_to_spare(const ChangeInputs& inputs) {
  return TRY(inputs.sources.tree.folder().disk->free_bytes()) >= inputs.shape.reserve_bytes / 4;
}

Result<> check_room(const ChangeInputs& inputs) {
  const Tree& tree = inputs.sources.tree;
  if (inputs.step.horizon > tree.base().horizon || inputs.step.for_rollups ||
      TRY(has_room_to_spare(inputs))) {
    return {};
  }
  return too_full();
}

// A block that leaves no room to save the base would stop the replica.
Result<> give_back_if_too_large(const Tree& tree, const FileRef& block) {
  const std::uint64_t free_bytes = TRY(tree.folder().disk->free_bytes());
  if (free_bytes > 4 * block.size || free_bytes > serialize(tree.base()).size()) return {};
  TRY(remove_all(tree.folder(), {block}));
  return too_full();
}

Result<> change_late_log(ChangeInputs& inputs, BaseChange& change) {
  Base& next = change.base;
  LateWriter writer(inputs.shape, inputs.sources, next, [&](const LateEntries& expired) {
    inputs.lapses.note(expired.records, std::ranges::max(expired.logged), next);
  });
  writer.leave_alone(inputs.beyond_repair);
  if (next.late.through < inputs.sources.tree.base().at()) {
    TRY(writer.add_from_blocks());
  } else {
    TRY(writer.add(std::move(inputs.rejections)));
    next.late.through = next.at();
  }
  TRY(writer.sift());
  if (inputs.indexes_late_log && TRY(has_room_to_spare(inputs))) TRY(writer.index());
  change.dropped = writer.dropped();
  return {};
}

Result<BaseChange> change_rollups(Tree& tree, RollupStep step) {
  BaseChange change{tree.base(), TRY(Checkpoint::from(tree.base().checkpoint))};
  auto expired = roll_up(tree, step, change.checkpoint.latest.rows(), change.base.rollups);
  if (!expired && tree.damaged()) return BaseChange{.damaged = tree.damaged(), .postponed = true};
  change.dropped = TRY(std::move(expired));
  change.damaged = tree.damaged();
  change.begun = std::move(step.begun);
  return change;
}

// What is made from a batch gets a checksum of its own, which would vouch for any bit that has
// flipped in memory. So a copy that is spoilt gives way to the log's.
void forget_spoilt_copies(std::vector<BatchRef>& batches) {
  for (BatchRef& ref : batches) {
    const std::shared_ptr<const Batch> kept = ref.kept.lock();
    const Batch* copy = ref.recent ? &ref.recent->batch() : kept.get();
    if (copy == nullptr || checksum_matches(*copy)) continue;
    ref.recent.reset();
    ref.kept.reset();
  }
}

// A block that cannot be read has expired all the same.
void note_lapsed(Tree& tree, const FileRef& ref, const Lapses& lapses, Base& next) {
  if (ref.level > 0 || ref.rejected == TimeSpan() || ref.to <= next.late.through) return;
  std::ignore = tree.open(ref, [&](TreeFile& file) -> Result<> {
    Records rejected;
    std::vector<Verdict> reasons;
    TRY(Block(file).late(rejected, reasons));
    lapses.note(rejected, ref.to, next);
    return {};
  });
}

// The files of `tree` that are not kept by `next`.
Result<std::vector<FileRef>> expired_in(const Base& next, Tree& tree) {
  const Spans& kept = tree.base().kept;
  std::vector<FileRef> files = TRY(tree.list([&](const FileRef& ref) {
    const Spans span{{ref.from, ref.to}};
    return common(span, kept) != common(span, next.kept);
  }));
  std::erase_if(files, [&](const FileRef& ref) { return next.keeps(ref); });
  return files;
}

}  // namespace

void Lapses::note(const Records& rejected, Instant reach, Base& base) const {
  for (std::size_t row = 0; row < rejected.size(); ++row) {
    const Key key = position_of(rejected, row).key;
    if (is_amendment(key)) continue;
    const Instant time = rejected[row].stamp.instant;
    if (base.keeps(time, time)) base.add_lapsed(EarlyLapse{key, key, {time, time}});
    if (base.has_lapsed(key)) continue;
    base.add_lapsed(KeyRun{key});
    sum_up(key.sensor, reach, base);
  }
}

void Lapses::sum_up(SensorId sensor, Instant reach, Base& base) const {
  KeyRuns& runs = base.lapsed_runs;
  const auto sensor_of = [](const KeyRun& run) { return run.first.sensor; };
  const auto least = std::ranges::lower_bound(runs, sensor, {}, sensor_of);
  const auto end = std::ranges::upper_bound(runs, sensor, {}, sensor_of);
  if (end - least <= lapsed_runs_max) return;
  const Counts counts = sensor_tails->counts(sensor);
  const auto tame = std::find_if(least, end, [&](const KeyRun& run) {
    const Count* count = counts.find(run.first);
    return count == nullptr || count->greatest.seq >= run.last().seq ||
           count->last.instant - stamps_ahead_max <= reach;
  });
  if (tame != end) {
    base.add_lapsed(tame->last());
    runs.erase(tame);
  } else if (end - least > wild_runs_max) {
    runs.erase(least);
  }
}

Result<> index_roots(Tree& tree, const HistoryShape& shape, const FileCache<BlockTotals>& known,
                     BaseChange& change) {
  const std::size_t fanout = shape.fanout;
  std::vector<FileRef>& roots = change.base.roots;
  for (std::size_t first = 0; first + fanout <= roots.size(); ++first) {
    const std::span<const FileRef> children = std::span(roots).subspan(first, fanout);
    if (std::ranges::count(children, children.front().level, &FileRef::level) <
        std::ssize(children))
      continue;
    const Result<FileRef> index = write_index(tree, children, shape.slice_records, &known);
    change.damaged = tree.damaged();
    if (!index && !change.damaged && index.error().code != ErrorCode::no_space)
      return fail(index.error());
    if (!index) return {};
    change.base.tree_bytes += index->size;
    roots[first] = *index;
    roots.erase(roots.begin() + first + 1, roots.begin() + first + fanout);
    return index_roots(tree, shape, known, change);
  }
  return {};
}

Spans kept_after(const Base& base, Spans holds, Instant horizon) {
  holds.push_back({horizon, end_of_time});
  return common(base.kept, merged(std::move(holds)));
}

Result<BaseChange> make_change(ChangeInputs& inputs) {
  Tree& tree = inputs.sources.tree;
  if (inputs.step.rollup) return change_rollups(tree, *inputs.step.rollup);
  BaseChange change{tree.base()};
  for (auto* batches : {&inputs.sources.batches, &inputs.rejections})
    forget_spoilt_copies(*batches);
  BatchReader reader;
  if (inputs.step.rewrite) {
    TRY(check_room(inputs));
    change.checkpoint = *TRY(inputs.sources.before.load(true));
    BlockWriter block(inputs.shape, change.checkpoint);
    TRY(block.add_saved(inputs.step.to, inputs.sources.batches, reader));
    std::erase_if(inputs.rejections,
                  [&](const BatchRef& batch) { return batch.reach > change.checkpoint.at; });
    if (!inputs.has_revisions) TRY(block.add_rejected(inputs.rejections, reader));
    change.base.roots.push_back(TRY(block.save(tree.folder())));
    TRY(give_back_if_too_large(tree, change.base.roots.back()));
    change.base.tree_bytes += change.base.roots.back().size;
    const FileName written = change.base.roots.back().name;
    FileCache<BlockTotals>& totals = inputs.sources.caches->block_totals;
    totals.add(written, block.take_totals());
    if (TRY(has_room_to_spare(inputs))) TRY(index_roots(tree, inputs.shape, totals, change));
    totals.keep_only([&](FileName name) { return is_root(change.base.roots, name); });
    note_bounds(inputs, change.base.roots, written, block.take_bounds());
  } else {
    change.checkpoint = TRY(checkpoint_at(inputs.sources, reader, inputs.step.to));
    for (const BatchRef& batch : inputs.rejections) {
      if (inputs.has_revisions) break;
      inputs.lapses.note(TRY(reader.read(batch))->rejected, batch.reach, change.base);
    }
  }
  change.base.checkpoint = change.checkpoint.entry();
  change.base.horizon = std::min(inputs.step.horizon, change.checkpoint.at);
  change.base.kept = kept_after(tree.base(), inputs.holds, change.base.horizon);
  change.base.late.incomplete = common(change.base.late.incomplete, change.base.kept);
  change.base.expired_counts =
      counts_after({tree, *inputs.lapses.sensor_tails, change.base.expired_through(),
                    change.checkpoint, inputs.expiring},
                   reader);
  if (!inputs.has_revisions) return change;
  tree.forget_damage();
  const Result<> changed = change_late_log(inputs, change);
  if (!changed && !tree.damaged()) return fail(changed.error());
  if (!changed) return BaseChange{.damaged = tree.damaged(), .postponed = true};
  return change;
}

Result<std::vector<FileRef>> drop_expired(Base& next, Tree& tree, const Lapses& lapses) {
  std::erase_if(next.early_lapses, [&](const EarlyLapse& each) {
    return common(merged({each.times}), next.kept).empty();
  });
  Result<std::vector<FileRef>> expired = expired_in(next, tree);
  for (const FileRef& ref : expired.value_or(std::vector<FileRef>())) {
    note_lapsed(tree, ref, lapses, next);
    next.tree_bytes -= std::min(next.tree_bytes, ref.size);
  }
  std::erase_if(next.roots, [&](const FileRef& ref) { return !next.keeps(ref); });
  return expired;
}

}  // namespace freezeframe::storage
