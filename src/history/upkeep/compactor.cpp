#include "history/upkeep/compactor.h"

#include "base/check.h"
#include "history/blocks/block_writer.h"
#include "history/timing.h"
#include "history/upkeep/sweep.h"
#include "log/twin_file.h"

namespace freezeframe::storage {
namespace {

constexpr Duration leap_second = 1s;
constexpr std::ptrdiff_t closed_streams_max = 64;

// Each step saves the whole base. If that is large, expiry waits until it frees as much as that
// writes, but only so long.
constexpr std::size_t base_bytes_per_sensor = 100;
constexpr std::size_t small_base_bytes = 1 << 20;
constexpr Duration expiry_put_off_max = 10s;

// The base lists no more files as loose. If there are more, a crash costs a whole sweep.
constexpr std::size_t loose_files_max = 1024;

void add_loose(Base& base, const std::vector<FileRef>& files) {
  if (base.loose && base.loose->size() + files.size() > loose_files_max) base.loose.reset();
  if (base.loose) base.loose->insert(base.loose->end(), files.begin(), files.end());
}

}  // namespace

Compactor::Compactor(ReplicaStore& store, Retention& retention, NodeId self,
                     std::function<void()> on_installed,
                     std::function<void(const FileRef&)> on_damaged)
    : store_(store),
      retention_(retention),
      self_(self),
      on_installed_(std::move(on_installed)),
      on_damaged_(std::move(on_damaged)) {}

void Compactor::configure(const Config& config) {
  const Settings& settings = config.settings;
  configured_ = true;
  has_given_up_ = !config.given_up.empty();
  is_live_ = settings.kind == DatasetKind::live;
  turns_before_ =
      std::ranges::count_if(config.roster, [this](NodeId node) { return node < self_; });
  format_ = config.level >= FeatureLevel::release_0_9 ? BlockFormat::second : BlockFormat::first;
  has_revisions_ = config.has_side_streams();
  rolls_up_late_ = has_revisions_ && config.level >= FeatureLevel::release_0_10;
  retention_.set(settings);
  indexes_late_log_ = config.level >= FeatureLevel::release_0_10;
  retention_.note_absences(config);
  const bool will_rewrite = !retention_.is_brief() || shape_.rewrites_all;
  store_.edge_hashes = !is_live_ || !will_rewrite || config.level < FeatureLevel::release_0_9;
  rollup_steps_ = ends_of_former_steps(config.former_rollups);
  if (settings.rollup) rollup_steps_.push_back({end_of_time, *settings.rollup});
  closed_seals_.clear();
  for (const Stream& stream : config.streams) {
    if (stream.closed && settings.kind == DatasetKind::live)
      closed_seals_.push_back(stream.cut.seal);
  }
  std::ranges::sort(closed_seals_);
  stamps_ahead_max_ = settings.lateness + settings.max_skew + leap_second;
}

std::optional<BaseStep> Compactor::plan(Instant limit) const {
  const Base& base = *store_.base;
  if (has_revisions_ && base.late.through < base.at())
    return BaseStep{base.at(), false, base.horizon};
  if (const Spans gone = common(store_.let_go, base.kept); !gone.empty() && !is_tier_down())
    return BaseStep{base.at(), false, std::max(base.horizon, gone.back().to)};
  std::optional<BaseStep> expiry =
      expiry_awaits_tier_ && is_tier_down() ? std::nullopt : plan_expiry(limit);
  if (expiry) return expiry;
  // Rewriting comes first, unless the disk needs the room. Neither may keep the other waiting by
  // failing again and again.
  std::optional<BaseStep> rewrite = plan_rewrite(limit);
  if (rewrite && (trouble_.empty() ? !retention_.is_pressed() : rolled_last_)) return rewrite;
  const std::optional<BaseStep> rollup = plan_rollup(limit);
  return rollup ? rollup : rewrite;
}

// Each such block frees the log that it is made from, and so makes room for the next.
std::optional<Instant> Compactor::end_of_a_block_that_fits() const {
  return store_.index.cut(store_.base->at(),
                          std::min<std::uint64_t>(shape_.block_bytes, free_bytes_ / 2 + 1), true);
}

FormerRollup Compactor::next_rollups() const {
  const auto next = std::ranges::upper_bound(rollup_steps_, store_.base->rollups.through, {},
                                             &FormerRollup::due_through);
  return next != rollup_steps_.end() ? *next
                                     : FormerRollup{end_of_time, retention_.rollup().value_or(0ns)};
}

std::optional<BaseStep> Compactor::plan_rollup(Instant limit) const {
  const Base& base = *store_.base;
  const Instant stable = std::max(store_.below_frontier(), base.at());
  const Instant horizon = std::min(retention_.rollup_expiry(stable), base.rollups.through);
  const auto step = [&](Duration every, Instant through) {
    return BaseStep{
        base.at(), false, base.horizon,
        RollupStep{every, through, horizon, false, retention_.held_rollups(), rollup_reach_,
                   rolls_up_late_, awaits_files_, beyond_repair_, begun_leaf_}};
  };
  if (retention_.rollup_expiry(stable) == end_of_time && base.rollups.through > beginning_of_time)
    return BaseStep{base.at(), false, base.horizon,
                    RollupStep{.horizon = horizon, .ends_them = true}};
  const FormerRollup next = next_rollups();
  const std::optional<Duration> every =
      retention_.rollup() ? std::optional(next.step) : std::nullopt;
  if (horizon >= base.rollups.horizon + (every ? retention_.stride() : 1ns)) return step({}, {});
  if (!without(base.rollups.held, either(retention_.held_rollups(), {{horizon, end_of_time}}))
           .empty())
    return step({}, {});

  if (!every || (expiry_awaits_tier_ && is_tier_down())) return {};
  const Instant from = base.rollups.through;
  if (from < base.horizon) return step(*every, base.horizon);
  const Instant expiry = retention_.expiry(stable);
  if (expiry <= from || expiry < base.horizon + retention_.stride()) return {};
  // With no room for the blocks of a whole leaf, each block gets a leaf at once. The totals are the
  // same.
  const Duration span = is_cramped() || rollup_reach_.value_or(Duration::max()) < leaf_span(*every)
                            ? 1ns
                            : leaf_span(*every);
  const Instant goal = std::min(round_up(std::min(expiry, next.due_through), span),
                                round_down(std::max(limit, base.at()), span));
  if (goal <= from) return {};
  if (const Instant ready = round_down(base.at(), span); ready > from)
    return step(*every, std::min(goal, ready));
  // They are made only from blocks.
  return BaseStep{
      std::min(end_of_a_block_that_fits().value_or(goal), goal), true, base.horizon, {}, true};
}

std::optional<BaseStep> Compactor::plan_expiry(Instant limit) const {
  const Base& base = *store_.base;
  if (limit == end_of_time) return {};
  const Instant stable = std::max(store_.below_frontier(), base.at());
  // Records expire only once their rollups are durable.
  const Instant expiry = std::min({std::max(limit, base.at()), retention_.expiry(stable),
                                   retention_.rollup() ? base.rollups.through : end_of_time});
  if (expiry < base.horizon + retention_.stride()) return {};
  const std::size_t base_bytes =
      base_bytes_per_sensor * store_.sensor_tails->keys.size() + base.checkpoint.latest.size();
  if (base_bytes > small_base_bytes && !retention_.is_pressed() &&
      expiry < base.horizon + expiry_put_off_max &&
      store_.index.weight_between(base.at(), expiry) < base_bytes) {
    return {};
  }
  // What is beneath the base goes first, since that needs no room, and makes some for the rest.
  if (base.horizon < base.at()) return BaseStep{base.at(), false, std::min(expiry, base.at())};
  if (shape_.rewrites_all) return {};

  const Spans holds = retention_.spans_for_holds();
  const auto hold = std::ranges::upper_bound(holds, base.at(), {}, &Hold::to);
  if (hold != holds.end() && hold->from <= base.at()) {
    RARE_PATH("a hold is rewritten as it expires");
    const Instant block_end = end_of_a_block_that_fits().value_or(end_of_time);
    return BaseStep{std::min({block_end, hold->to, expiry}), true, expiry};
  }
  Instant to = hold != holds.end() ? std::min(hold->from, expiry) : expiry;
  // Stopping at a checkpoint saves hashing the records after it again.
  if (const Instant saved = store_.checkpoint_before(to).at; saved > base.at()) to = saved;
  return BaseStep{to, false, to};
}

std::size_t Compactor::log_budget() const {
  return retention_.is_brief() && !shape_.rewrites_all ? shape_.brief_log_bytes : shape_.log_bytes;
}

std::uint32_t Compactor::blocks_overdue() const {
  const std::size_t weight = store_.index.weight();
  return (weight - std::min(weight, log_budget())) / shape_.block_bytes;
}

// Saving a block holds up the log's syncs for several milliseconds. A picture can pass one slow
// replica but not two, so the three take turns. See journal/the-last-milliseconds.md.
Duration Compactor::wait_for_turn() const {
  if (!is_live_ || rewrites_.empty() || blocks_overdue() > 0 || retention_.is_pressed()) return {};
  return turns_before_ * std::min(rewrites_.back().span / 3, timing::rewrite_turn_max);
}

std::optional<BaseStep> Compactor::plan_rewrite(Instant limit) const {
  const HistoryShape& shape = shape_;
  const Base& base = *store_.base;
  if (limit <= base.at()) return {};
  const std::size_t budget = log_budget();
  const bool finished = limit == end_of_time;
  // An idle group's skips fill the log behind a few batches, which would never make a block.
  const bool clogged =
      store_.index.weight() > 0 && store_.log.stored_bytes() > 2 * budget + 8 * shape.segment_bytes;
  const bool wanted = base.at() < peers_base_ ||
                      (base.at() < wanted_by_peer_ && store_.index.weight() < shape.block_bytes);
  const bool due =
      (store_.index.weight() > budget && store_.frontier - wait_for_turn() >= over_budget_at_) ||
      finished || clogged || wanted;
  const std::optional<Instant> crowded = due ? std::nullopt : past_closed_streams();
  if (!due && !crowded) return {};
  std::optional<Instant> cut = store_.index.cut(base.at(), shape.block_bytes, true);
  if (cut && *cut <= limit && store_.remote)
    cut =
        roundest_in(store_.index.cut(base.at(), shape.block_bytes / 3, true).value_or(*cut), *cut);
  if (crowded) cut = std::min(cut.value_or(end_of_time), *crowded);
  if (cut > limit && base.at() < peers_base_) cut = peers_base_;
  if (cut && *cut > limit) return {};
  return BaseStep{cut.value_or(limit), true, base.horizon};
}

// It goes by the base's picture, so that replicas still cut their blocks alike.
void Compactor::fit_shape() {
  const Instant at = store_.base->at();
  if (std::exchange(fitted_at_, at) == at) return;
  const auto checkpoint = store_.checkpoint_before(at).load(false);
  if (checkpoint) shape_ = store_.shape.fitted_to((*checkpoint)->latest.rows());
}

// A config forgets a closed stream only beneath the base, which scripts alone would seldom raise.
std::optional<Instant> Compactor::past_closed_streams() const {
  const auto above = std::ranges::lower_bound(closed_seals_, store_.base->at());
  if (closed_seals_.end() - above <= closed_streams_max) return std::nullopt;
  return above[closed_streams_max * 3 / 4] + 1ns;
}

// A hold that is dropped goes only once it has its rollups.
Spans Compactor::spans_to_keep() const {
  Spans spans = retention_.spans_to_keep(*store_.base);
  if (retention_.rollup()) spans.push_back({store_.base->rollups.through, end_of_time});
  return store_.let_go.empty() ? spans : without(merged(spans), store_.let_go);
}

bool Compactor::keeps_too_much() const {
  const Base& base = *store_.base;
  return kept_after(base, spans_to_keep(), base.horizon) != base.kept;
}

bool Compactor::needs_saving_again() const {
  return keeps_too_much() || store_.could_release_log() || retention_.has_outrun(*store_.base) ||
         store_.base_has_false_moves();
}

// Live work goes first, so a block that takes much of its own span has had to wait for a core.
void Compactor::watch_pace() {
  const Instant frontier = store_.frontier;
  const bool is_over_budget = store_.index.weight() > log_budget();
  over_budget_at_ = is_over_budget ? std::min(over_budget_at_, frontier) : end_of_time;
  if (!is_over_budget || !is_live_ || frontier == end_of_time) return;
  const Duration span = rewrites_.empty() ? timing::slow_tick : rewrites_.back().span;
  if (frontier - wait_for_turn() - span / timing::spans_per_slow_rewrite > over_budget_at_)
    short_of_time_until_ = frontier + timing::short_of_time_for;
}

bool Compactor::start_next(bool thorough, std::uint64_t free_bytes) {
  free_bytes_ = free_bytes;
  watch_pace();
  if (busy_) return false;
  // A replica with no room to catch up never has a current config. It knows no frontier either, so
  // it can only let go of what is beneath its base.
  if ((!configured_ && !retention_.is_pressed()) || (!trouble_.empty() && !thorough)) return true;
  const Base& base = *store_.base;
  fit_shape();
  if (thorough && is_live_) elbow_room_.tend(shape_, free_bytes);
  // An idle side stream seals only when it is asked to. Meanwhile only the disk's need of room is a
  // reason to take a shorter step than the other replicas will. One that goes as far as it can
  // keeps the end that it waited for, since side streams never catch up with a moving frontier.
  const Instant limit = store_.below_late_frontier();
  std::optional<BaseStep> step = plan(revision_wanted_ <= limit ? limit : store_.below_frontier());
  const bool must_wait = step && step->to > std::max(limit, base.at());
  // A backlog asks once for all its blocks. A round trip for each would hardly gain on the log.
  const auto wanted = [&] { return blocks_overdue() > 0 ? store_.below_frontier() : step->to; };
  revision_wanted_ = must_wait ? std::min(revision_wanted_, wanted()) : end_of_time;
  if (must_wait) step = thorough ? plan_expiry(limit) : std::nullopt;
  // A block that has found no room must not keep a dropped hold from making some.
  if (step && step->rewrite && !trouble_.empty() && configured_ && keeps_too_much()) step.reset();
  if (!step && thorough && configured_ && needs_saving_again())
    step = BaseStep{base.at(), false, base.horizon};
  if (!step) return true;
  if (!store_.picture_fits()) {
    trouble_ =
        "its sensors' latest records are too large to store as one picture, so its log is neither "
        "compressed nor expired. Record into a dataset with more groups";
    return true;
  }
  // The new base's sensor tails must cover all that goes beneath it.
  store_.infer_delivery();
  const auto is_beneath = [&](const BatchRef& batch) { return batch.reach <= step->to; };
  if (std::ranges::none_of(store_.not_in_tails(1), is_beneath)) build(*step);
  return false;
}

void Compactor::build(const BaseStep& step) {
  const Base& base = *store_.base;
  CHECK(step.to >= base.at() && step.to <= std::max(base.at(), store_.below_late_frontier()),
        "L3: only what is final goes beneath the base");
  CHECK(step.rewrite || step.to == base.at() || step.to <= step.horizon,
        "P2: only what has expired is dropped");
  ChangeInputs inputs{shape_,
                      step,
                      step.rewrite ? store_.sources_of(store_.index.overlapping(base.at(), step.to))
                                   : store_.sources_for_checkpoint(step.to),
                      {},
                      spans_to_keep(),
                      lapses(),
                      has_revisions_,
                      store_.frontier != end_of_time};
  inputs.shape.format = format_;
  inputs.indexes_late_log = indexes_late_log_;
  inputs.beyond_repair = beyond_repair_;
  // Each slice repeats the picture, and such a block must be no larger than its log.
  if (is_cramped() && retention_.is_pressed()) inputs.shape.slice_records = shape_.block_bytes;
  if (step.to > base.at()) inputs.rejections = store_.index.with_rejections(step.to);
  if (!store_.sensor_tails->others.empty())
    inputs.expiring = store_.index.overlapping(beginning_of_time, step.to);
  Instant first_stamp = step.to;
  for (const BatchRef& batch : inputs.sources.batches)
    first_stamp = std::min(first_stamp, batch.stamps.least);
  busy_ = true;
  began_under_ = retention_.version();
  rolled_last_ = step.rollup || step.for_rollups;
  const Folder files = inputs.sources.tree.folder();
  run_on_files(
      store_.jobs, files, [inputs = std::move(inputs)]() mutable { return make_change(inputs); },
      [this, first_stamp, step](Result<BaseChange> change) {
        if (!change) return stop(change.error(), step);
        if (step.rollup && rollup_reach_ && (*rollup_reach_ *= 2) > timing::rollup_file_span_max)
          rollup_reach_.reset();
        if (change->damaged) on_damaged_(*change->damaged);
        if (change->postponed) {
          expiry_awaits_tier_ = is_tier_down();
          return rest(
              fmt::format("{} waits for {}",
                          rolled_last_ ? "the next rollup, and so the retention," : "the late log",
                          expiry_awaits_tier_ ? "the tier" : "a file to be repaired"));
        }
        if (step.rollup) begun_leaf_ = step.rollup->ends_them ? nullptr : change->begun;
        Base& next = change->base;
        if (next.at() > store_.base->at()) {
          next.streams = store_.index.prefixes_through(next.at());
        }
        note_rewrite(next, first_stamp);
        next.loose = still_loose();
        commit(std::move(*change), false);
      });
}

void Compactor::note_rewrite(const Base& next, Instant first_stamp) {
  const Base& base = *store_.base;
  if (next.tree_bytes <= base.tree_bytes || store_.frontier == end_of_time) return;
  const Instant from = rewrites_.empty() ? std::max(base.at(), first_stamp) : base.at();
  if (next.at() <= from) return;
  if (rewrites_.size() == store_.shape.fanout) rewrites_.pop_front();
  rewrites_.push_back({next.at() - from, next.tree_bytes - base.tree_bytes, store_.frontier});
}

double Compactor::growth() const {
  if (rewrites_.empty()) return 0;
  // Once the next block is overdue, the writers have slowed down or stopped.
  const Rewrite& last = rewrites_.back();
  std::chrono::duration<double> span = std::max(store_.frontier - last.frontier - last.span, 0ns);
  double bytes = 0;
  for (const Rewrite& rewrite : rewrites_) {
    span += rewrite.span;
    bytes += static_cast<double>(rewrite.bytes);
  }
  return bytes / span.count();
}

void Compactor::adopt(Base offered, bool lacks_an_index) {
  const Base& own = *store_.base;
  CHECK(!busy_ && offered.at() >= own.at(), "a peer's base cannot be adopted");
  for (const StreamPrefix& beneath : own.streams) {
    const auto found = std::ranges::find(offered.streams, beneath.stream, &StreamPrefix::stream);
    if (found == offered.streams.end()) offered.streams.push_back(beneath);
  }
  // The peer may still keep what has expired here, and those files were not copied.
  offered.add_lapsed_of(own);
  offered.loose = lacks_an_index ? std::nullopt : still_loose();
  add_loose(offered, own.all_roots());
  busy_ = true;
  began_under_ = retention_.version();
  commit({std::move(offered), {}, {}}, true);
}

std::optional<std::vector<FileRef>> Compactor::still_loose() const {
  return swept_ ? std::vector<FileRef>() : store_.base->loose;
}

void Compactor::commit(BaseChange change, bool adopted) {
  Base& next = change.base;
  store_.add_moves(next);
  store_.describe_log(next);
  next.ages = retention_.ages_to_save();
  // The new files with the old spans: the difference is what can be deleted.
  auto grown = std::make_shared<Base>();
  grown->roots = next.roots;
  grown->kept = adopted ? next.kept : store_.base->kept;
  auto base = std::make_shared<Base>(std::move(next));
  // What grows with the group is copied and decoded in the job.
  auto checkpoint = std::make_shared<Checkpoint>(std::move(change.checkpoint));
  auto tails = adopted ? std::make_shared<SensorTails>() : store_.sensor_tails;
  using Expired = Result<std::vector<FileRef>>;
  const Folder files = store_.all_files();
  run_on_files(
      store_.jobs, files,
      [folder = store_.folder, grown = Tree(files, grown), base, lapses = lapses(),
       dropped = change.dropped, adopted, checkpoint, tails]() mutable {
        if (adopted) {
          Result<Checkpoint> decoded = Checkpoint::from(base->checkpoint);
          CHECK(decoded, "a base was not checked before it was adopted");
          *checkpoint = std::move(*decoded);
          *tails = base->sensor_tails;
        } else {
          base->sensor_tails = *tails;
        }
        Expired expired = drop_expired(*base, grown, lapses);
        add_loose(*base, dropped);
        expired ? add_loose(*base, *expired) : base->loose.reset();
        return std::pair(TwinFile(folder, base_name).save(serialize(*base)), std::move(expired));
      },
      [this, base, adopted, dropped = change.dropped, checkpoint,
       tails = adopted ? tails : nullptr](std::pair<Result<>, Expired> saved) mutable {
        if (!saved.first) return store_.on_failed(saved.first.error());
        if (adopted) {
          store_.sensor_tails = std::move(tails);
          ++store_.adoptions;
          store_.let_go.clear();
        }
        swept_ &= !adopted && saved.second;
        trouble_.clear();
        store_.install(base, std::move(*checkpoint));
        if (saved.second) std::ranges::copy(*saved.second, std::back_inserter(dropped));
        tidy(std::move(dropped));
        on_installed_();
      });
}

// This follows the install, so a query that misses a file can see that its base is out of date.
void Compactor::tidy(std::vector<FileRef> expired) {
  store_.jobs.run(
      Lane::upkeep,
      [tree = Tree(store_.tree_folder, store_.base), expired = std::move(expired), swept = swept_] {
        return swept ? sweep_after_change(tree, expired) : sweep(tree);
      },
      [this](const Result<>& removed) {
        busy_ = false;
        swept_ = removed.has_value();
      });
}

// With no room to rewrite, the log simply stays as it is, and still serves.
void Compactor::stop(const Error& error, const BaseStep& step) {
  if (error.code != ErrorCode::no_space) {
    busy_ = false;
    return store_.on_failed(error);
  }
  RARE_PATH("compactor finds the disk full");
  if (step.rollup || step.for_rollups || step.horizon > store_.base->horizon) elbow_room_.give_up();
  if (step.rollup) {
    const Duration every = step.rollup->every;
    rollup_reach_ = std::max(
        std::min(rollup_reach_.value_or(Duration::max()), leaf_span(std::max(every, 1ns))) / 8,
        every);
  }
  rest(error.message);
}

void Compactor::rest(std::string trouble) {
  busy_ = false;
  swept_ = false;
  trouble_ = std::move(trouble);
  on_installed_();
}

}  // namespace freezeframe::storage
