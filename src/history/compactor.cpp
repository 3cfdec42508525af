#include "history/compactor.h"

#include "base/check.h"
#include "history/block_writer.h"
#include "history/index.h"
#include "history/late_writer.h"
#include "history/timing.h"
#include "log/twin_file.h"

namespace freezeframe::storage {
namespace {

constexpr Duration leap_second = 1s;

// The horizon moves in steps, so data outlives its retention by up to this.
Duration stride_of(Duration retention) {
  return std::clamp<Duration>(retention / 8, 1ns, timing::brief_retention);
}

// Notes the keys of rejections that expire. Each stands for all lower keys of its sensor too. So
// one is left out if the sensor has since gone back to lower keys, or they would be refused for
// ever.
struct Lapses {
  std::shared_ptr<const SensorTails> sensor_tails;
  Duration stamps_ahead_max;

  // Their batches reach no further than `reach`.
  void note(const Records& rejected, Instant reach, Base& base) const {
    for (std::size_t row = 0; row < rejected.size(); ++row) {
      const Key key = position_of(rejected, row).key;
      if (is_amendment(key) || base.has_lapsed(key)) continue;
      const auto latest = sensor_tails->tail(key.sensor).value_or(SensorTail()).latest;
      if (latest && latest->key < key && latest->stamp.instant - stamps_ahead_max > reach) continue;
      base.add_lapsed(key);
    }
  }
};

struct Work {
  HistoryShape shape;
  Compactor::Step step;
  Sources sources;
  std::vector<BatchRef> rejections;
  Spans holds;
  Lapses lapses;
  bool has_revisions = false;  // So rejected records go to the files of the late log.
  bool live = false;
};

// Nothing that has expired comes back, whatever holds are added.
Spans kept_after(const Base& base, Spans holds, Instant horizon) {
  holds.push_back({horizon, end_of_time});
  return common(base.kept, merged(std::move(holds)));
}

// Puts an index over each full set of roots of one level. A damaged child only postpones that.
Result<> index_roots(Tree& tree, const HistoryShape& shape, Compactor::Change& change) {
  const std::size_t fanout = shape.fanout;
  std::vector<FileRef>& roots = change.base.roots;
  for (std::size_t first = 0; first + fanout <= roots.size(); ++first) {
    const std::span<const FileRef> children = std::span(roots).subspan(first, fanout);
    if (children.front().level != children.back().level) continue;
    const Result<FileRef> index = write_index(tree, children, shape.slice_records);
    change.damaged = tree.damaged();
    if (!index) return change.damaged ? Result<>() : fail(index.error());
    change.base.tree_bytes += index->size;
    roots[first] = *index;
    roots.erase(roots.begin() + first + 1, roots.begin() + first + fanout);
    return index_roots(tree, shape, change);
  }
  return {};
}

// So that the first read of events or gaps is as quick as the next. An archive may never be read.
void note_bounds(const Work& work, const std::vector<FileRef>& roots, FileName block,
                 Bounds of_block) {
  FileCache<Bounds>& cache = work.sources.caches->roots;
  cache.keep_only(
      [&](FileName name) { return std::ranges::count(roots, name, &FileRef::name) > 0; });
  if (!work.live) return;
  Tree tree = work.sources.tree;
  const FileRef& newest = roots.back();
  Result<Bounds> bounds = newest.name == block ? std::move(of_block) : read_bounds(tree, newest);
  if (bounds) cache.add(newest.name, std::move(*bounds));
}

Result<> change_late_log(Work& work, Compactor::Change& change) {
  Base& next = change.base;
  LateWriter writer(work.shape, work.sources, next, [&](const LateEntries& expired) {
    work.lapses.note(expired.records, std::ranges::max(expired.logged), next);
  });
  if (next.late.through < work.sources.tree.base().at()) {
    TRY(writer.add_from_blocks());
  } else {
    TRY(writer.add(std::move(work.rejections)));
    next.late.through = next.at();
  }
  TRY(writer.sift());
  change.dropped = writer.dropped();
  return {};
}

Result<Compactor::Change> make_change(Work& work) {
  Tree& tree = work.sources.tree;
  Compactor::Change change{tree.base()};
  BatchReader reader;
  if (work.step.rewrite) {
    change.checkpoint = *TRY(work.sources.before.load(true));
    BlockWriter block(work.shape, change.checkpoint);
    BoundsBuilder bounds;
    TRY(block.add_saved(work.step.to, work.sources.batches, reader,
                        [&](const Records& records) { bounds.add(records); }));
    std::erase_if(work.rejections,
                  [&](const BatchRef& batch) { return batch.reach > change.checkpoint.at; });
    if (!work.has_revisions) TRY(block.add_rejected(work.rejections, reader));
    change.base.roots.push_back(TRY(block.save(tree.folder())));
    change.base.tree_bytes += change.base.roots.back().size;
    const FileName written = change.base.roots.back().name;
    TRY(index_roots(tree, work.shape, change));
    note_bounds(work, change.base.roots, written, bounds.finish());
  } else {
    change.checkpoint = TRY(checkpoint_at(work.sources, reader, work.step.to));
    for (const BatchRef& batch : work.rejections) {
      if (work.has_revisions) break;
      work.lapses.note(TRY(reader.read(batch))->rejected, batch.reach, change.base);
    }
  }
  change.base.checkpoint = change.checkpoint.entry();
  change.base.horizon = std::min(work.step.horizon, change.checkpoint.at);
  change.base.kept = kept_after(tree.base(), work.holds, change.base.horizon);
  if (!work.has_revisions) return change;
  tree.forget_damage();
  const Result<> changed = change_late_log(work, change);
  if (!changed && !tree.damaged()) return fail(changed.error());
  if (!changed) return Compactor::Change{.damaged = tree.damaged(), .postponed = true};
  return change;
}

// The files of `tree` that are not kept by `next`.
Result<std::vector<FileRef>> doomed_by(const Base& next, Tree& tree) {
  const Spans& kept = tree.base().kept;
  std::vector<FileRef> files = TRY(tree.list([&](const FileRef& ref) {
    const Spans span{{ref.from, ref.to}};
    return common(span, kept) != common(span, next.kept);
  }));
  std::erase_if(files, [&](const FileRef& ref) { return next.keeps(ref); });
  return files;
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

// Removes every file that is not in the tree.
Result<> sweep(Tree tree) {
  std::set<std::string> wanted;
  const std::vector<FileRef> files = TRY(tree.list([](const FileRef&) { return true; }));
  for (const FileRef& ref : files) wanted.insert(file_name(ref.name));
  for (const FileRef& ref : tree.base().late.refs()) wanted.insert(file_name(ref.name));
  const Folder& folder = tree.folder();
  const std::vector<std::string> names = TRY(folder.disk->list(folder.path));
  for (const std::string& name : names) {
    if (!wanted.contains(name)) TRY(folder.disk->remove(folder.path_of(name)));
  }
  return {};
}

Result<> remove_all(const Folder& folder, const std::vector<FileRef>& files) {
  for (const FileRef& ref : files) TRY(folder.disk->remove(folder.path_of(file_name(ref.name))));
  return {};
}

}  // namespace

Compactor::Compactor(Holdings& holdings, std::function<void()> on_installed,
                     std::function<void(const FileRef&)> on_damaged)
    : holdings_(holdings),
      on_installed_(std::move(on_installed)),
      on_damaged_(std::move(on_damaged)) {}

void Compactor::configure(const Config& config) {
  const Settings& settings = config.settings;
  configured_ = true;
  has_revisions_ = config.has_side_streams();
  // A finished archive's frontier is plus infinity, so any retention would expire all of it.
  retention_ = settings.kind == DatasetKind::live ? settings.retention : std::nullopt;
  lateness_ = settings.lateness;
  holds_ = merged(settings.holds);
  stamps_ahead_max_ = settings.lateness + settings.max_skew + leap_second;
}

std::optional<Compactor::Step> Compactor::plan(Instant limit) const {
  const Base& base = *holdings_.base;
  if (has_revisions_ && base.late.through < base.at()) return Step{base.at(), false, base.horizon};
  const std::optional<Step> expiry = plan_expiry(limit);
  return expiry ? expiry : plan_rewrite(limit);
}

std::optional<Compactor::Step> Compactor::plan_expiry(Instant limit) const {
  const Base& base = *holdings_.base;
  if (!retention_ || limit == end_of_time) return {};
  // A full disk stalls the frontier, and would never be freed if retention followed that alone.
  const Instant present = std::max(limit, std::min(clock_, end_of_time) - lateness_);
  if (present - base.horizon <= *retention_) return {};
  const Instant expiry = std::min(limit, present - *retention_);
  if (expiry - base.horizon < stride_of(*retention_)) return {};
  if (expiry <= base.at()) return Step{base.at(), false, expiry};

  const auto hold = std::ranges::upper_bound(holds_, base.at(), {}, &Hold::to);
  if (hold != holds_.end() && hold->from <= base.at()) {
    RARE_PATH("a hold is rewritten as it expires");
    const Instant block_end =
        holdings_.index.cut(base.at(), holdings_.shape.block_bytes, true).value_or(end_of_time);
    return Step{std::min({block_end, hold->to, expiry}), true, expiry};
  }
  Instant to = hold != holds_.end() ? std::min(hold->from, expiry) : expiry;
  // Stopping at a checkpoint saves hashing the records after it again.
  if (const Instant saved = holdings_.checkpoint_before(to).at; saved > base.at()) to = saved;
  return Step{to, false, to};
}

std::optional<Compactor::Step> Compactor::plan_rewrite(Instant limit) const {
  const HistoryShape& shape = holdings_.shape;
  const Base& base = *holdings_.base;
  if (limit <= base.at()) return {};
  const bool brief = retention_ && *retention_ <= timing::brief_retention;
  const std::size_t budget = brief ? shape.brief_log_bytes : shape.log_bytes;
  const bool finished = limit == end_of_time;
  // An idle group's skips fill the log behind a few batches, which would never make a block.
  const bool clogged = holdings_.index.weight() > 0 &&
                       holdings_.log.stored_bytes() > 2 * budget + 8 * shape.segment_bytes;
  if (holdings_.index.weight() <= budget && !finished && !clogged) return {};
  const std::optional<Instant> cut = holdings_.index.cut(base.at(), shape.block_bytes, true);
  if (cut && *cut > limit) return {};
  return Step{cut.value_or(limit), true, base.horizon};
}

bool Compactor::start_next(bool thorough) {
  if (busy_) return false;
  if (!configured_ || (!trouble_.empty() && !thorough)) return true;
  const Base& base = *holdings_.base;
  // An idle side stream seals only when it is asked to. Meanwhile only the disk's need of room is a
  // reason to take a shorter step than the other replicas will.
  std::optional<Step> step = plan(holdings_.below_frontier());
  const Instant limit = holdings_.below_late_frontier();
  const bool must_wait = step && step->to > std::max(limit, base.at());
  revision_wanted_ = must_wait ? step->to : end_of_time;
  if (must_wait) step = thorough ? plan_expiry(limit) : std::nullopt;
  if (!step && thorough &&
      (kept_after(base, holds_, base.horizon) != base.kept || holdings_.could_release_log())) {
    step = Step{base.at(), false, base.horizon};
  }
  if (!step) return true;
  // The new base's sensor tails must cover all that goes beneath it.
  holdings_.infer_delivery();
  const auto is_beneath = [&](const BatchRef& batch) { return batch.reach <= step->to; };
  if (std::ranges::none_of(holdings_.not_in_tails(1), is_beneath)) build(*step);
  return false;
}

void Compactor::build(const Step& step) {
  const Base& base = *holdings_.base;
  Work work{holdings_.shape,
            step,
            step.rewrite ? holdings_.sources_of(holdings_.index.overlapping(base.at(), step.to))
                         : holdings_.sources_at(step.to),
            {},
            holds_,
            {holdings_.sensor_tails, stamps_ahead_max_},
            has_revisions_,
            holdings_.frontier != end_of_time};
  work.sources.after.reset();
  if (step.to > base.at()) work.rejections = holdings_.index.with_rejections(step.to);
  Instant first_stamp = step.to;
  for (const BatchRef& batch : work.sources.batches)
    first_stamp = std::min(first_stamp, batch.stamps.least);
  busy_ = true;
  holdings_.jobs.run(
      Lane::upkeep, [work = std::move(work)]() mutable { return make_change(work); },
      [this, first_stamp](Result<Change> change) {
        if (!change) return stop(change.error());
        if (change->damaged) on_damaged_(*change->damaged);
        if (change->postponed) return rest("the late log waits for a file to be repaired");
        Base& next = change->base;
        if (next.at() > holdings_.base->at()) {
          next.streams = holdings_.index.prefixes_through(next.at());
        }
        note_rewrite(next, first_stamp);
        next.sensor_tails = *holdings_.sensor_tails;
        commit(std::move(*change), false);
      });
}

void Compactor::note_rewrite(const Base& next, Instant first_stamp) {
  const Base& base = *holdings_.base;
  if (next.tree_bytes <= base.tree_bytes || holdings_.frontier == end_of_time) return;
  const Instant from = rewrites_.empty() ? std::max(base.at(), first_stamp) : base.at();
  if (next.at() <= from) return;
  if (rewrites_.size() == holdings_.shape.fanout) rewrites_.pop_front();
  rewrites_.push_back({next.at() - from, next.tree_bytes - base.tree_bytes, holdings_.frontier});
}

double Compactor::growth() const {
  if (rewrites_.empty()) return 0;
  // Once the next block is overdue, the writers have slowed down or stopped.
  const Rewrite& last = rewrites_.back();
  std::chrono::duration<double> span =
      std::max(holdings_.frontier - last.frontier - last.span, 0ns);
  double bytes = 0;
  for (const Rewrite& rewrite : rewrites_) {
    span += rewrite.span;
    bytes += static_cast<double>(rewrite.bytes);
  }
  return bytes / span.count();
}

void Compactor::adopt(Base offered) {
  const Base& own = *holdings_.base;
  CHECK(!busy_ && offered.at() >= own.at(), "a peer's base cannot be adopted");
  Result<Checkpoint> checkpoint = Checkpoint::from(offered.checkpoint);
  CHECK(checkpoint, "a base was not checked before it was adopted");
  for (const StreamPrefix& beneath : own.streams) {
    const auto found = std::ranges::find(offered.streams, beneath.stream, &StreamPrefix::stream);
    if (found == offered.streams.end()) offered.streams.push_back(beneath);
  }
  // The peer may still keep what has expired here, and those files were not copied.
  for (const Key& key : own.lapsed) offered.add_lapsed(key);
  busy_ = true;
  commit({std::move(offered), std::move(*checkpoint), {}}, true);
}

void Compactor::commit(Change change, bool adopted) {
  Base& next = change.base;
  next.moves.insert(next.moves.end(), holdings_.moves.begin(), holdings_.moves.end());
  std::ranges::sort(next.moves);
  next.moves.erase(std::unique(next.moves.begin(), next.moves.end()), next.moves.end());
  holdings_.describe_log(next);
  // The new files with the old spans: the difference is what can be deleted.
  auto grown = std::make_shared<Base>();
  grown->roots = next.roots;
  grown->kept = adopted ? next.kept : holdings_.base->kept;
  auto base = std::make_shared<Base>(std::move(next));
  using Doomed = Result<std::vector<FileRef>>;
  holdings_.jobs.run(
      Lane::upkeep,
      [folder = holdings_.folder, grown = Tree(holdings_.tree_folder, grown), base,
       lapses = Lapses{holdings_.sensor_tails, stamps_ahead_max_}]() mutable {
        Doomed doomed = doomed_by(*base, grown);
        for (const FileRef& ref : doomed.value_or(std::vector<FileRef>())) {
          note_lapsed(grown, ref, lapses, *base);
          base->tree_bytes -= std::min(base->tree_bytes, ref.size);
        }
        std::erase_if(base->roots, [&](const FileRef& ref) { return !base->keeps(ref); });
        return std::pair(TwinFile(folder, base_name).save(serialize(*base)), std::move(doomed));
      },
      [this, base, adopted, dropped = std::move(change.dropped),
       checkpoint = std::move(change.checkpoint)](std::pair<Result<>, Doomed> saved) mutable {
        if (!saved.first) return holdings_.on_failed(saved.first.error());
        if (adopted) {
          holdings_.sensor_tails = std::make_shared<SensorTails>(base->sensor_tails);
          ++holdings_.adoptions;
        }
        swept_ &= !adopted && saved.second;
        trouble_.clear();
        holdings_.install(base, std::move(checkpoint));
        if (saved.second) std::ranges::copy(*saved.second, std::back_inserter(dropped));
        tidy(std::move(dropped));
        on_installed_();
      });
}

// This follows the install, so a query that misses a file can see that its base is out of date.
void Compactor::tidy(std::vector<FileRef> doomed) {
  busy_ = !swept_ || !doomed.empty();
  if (!busy_) return;
  holdings_.jobs.run(
      Lane::upkeep,
      [tree = holdings_.tree(), doomed = std::move(doomed), swept = swept_] {
        return swept ? remove_all(tree.folder(), doomed) : sweep(tree);
      },
      [this](const Result<>& removed) {
        busy_ = false;
        swept_ = removed.has_value();
      });
}

// With no room to rewrite, the log simply stays as it is, and still serves.
void Compactor::stop(const Error& error) {
  if (error.code != ErrorCode::no_space) {
    busy_ = false;
    return holdings_.on_failed(error);
  }
  RARE_PATH("compactor finds the disk full");
  rest(error.message);
}

void Compactor::rest(std::string trouble) {
  busy_ = false;
  swept_ = false;
  trouble_ = std::move(trouble);
  on_installed_();
}

}  // namespace freezeframe::storage
