#include "history/repair/merge_plan.h"

#include "base/check.h"
#include "history/late/late_index.h"
#include "history/reading/remote_files.h"
#include "history/repair/salvage.h"
#include "wire/amendment_keys.h"

namespace freezeframe::storage {
namespace {

bool has_entries(const FileRef& ref, const Base& base) {
  return ref.rejected != TimeSpan() && ref.to > base.late.through;
}

bool has_entries_in_blocks(const Base& base) {
  return std::ranges::any_of(base.roots,
                             [&](const FileRef& ref) { return has_entries(ref, base); });
}

Result<> cannot_merge() { return fail(ErrorCode::invalid, "its blocks have rejected records"); }

// Where the view may show one of its entries, or a row that gave way to one.
Spans shown_in(const LateRef& file) {
  const Duration reach = same_report_corrected_within + same_report_within;
  return {{std::max(file.times().least, beginning_of_time + reach) - reach, end_of_time}};
}

class Planner {
 public:
  Planner(const Tree& tree, const MergeGoal& goal)
      : tree_(tree), own_(tree.base()), peers_(*goal.peers), goal_(goal) {}

  Result<MergePlan> run() && {
    if (goal_.rises || !gained_.empty()) TRY(check_that_entries_stay());
    plan_.rises = goal_.rises;
    plan_.kept = goal_.rises ? either(goal_.own, peers_.kept) : either(own_.kept, gained_);
    plan_.damaged = goal_.damaged;
    for (const FileRef& root : own_.roots) TRY(survey(root, false));
    Base part = peers_;
    part.kept = TRY(fill_gaps());
    part.late.files = goal_.rises ? take_peers_late_log() : TRY(mend_late_log());
    const bool makes_up = !goal_.rises && peer_has_rolled_up_what_is_lost();
    if (makes_up && peers_.rollups.through > goal_.logged_through)
      return fail(ErrorCode::unavailable, "the peer's rollups are ahead of this replica");
    const bool takes_rollups = makes_up || takes_peers_rollups();
    plan_.rollups = takes_rollups ? peers_.rollups : own_.rollups;
    if (!takes_rollups) part.rollups = {};
    plan_.from_peer = std::make_shared<const Base>(std::move(part));
    if (in_doubt_ && !plan_.better_elsewhere.empty())
      return fail(ErrorCode::unavailable, "the disk will not read a file that the peer lacks");
    return std::move(plan_);
  }

 private:
  // They all come from one history. Any that the peer has yet to make are made again here.
  bool takes_peers_rollups() const {
    const Instant through = peers_.rollups.through;
    if (goal_.rises && through > own_.rollups.through) return true;
    const bool are_better =
        !common(own_.rollups.coarse(), {{peers_.rollups.whole_from, end_of_time}}).empty() &&
        has_all_rollups_of(peers_, own_);
    // While one is missing the next may not be made, and then the base need never reach the peer's.
    if (std::ranges::any_of(goal_.damaged, &FileRef::is_rollup))
      return through >= own_.horizon && through <= goal_.logged_through;
    return are_better && through >= own_.horizon && through <= own_.at();
  }

  // And all else that this replica could.
  bool peer_has_rolled_up_what_is_lost() const {
    const Rollups& theirs = peers_.rollups;
    if (theirs.through <= own_.rollups.through || theirs.through < own_.horizon) return false;
    const Spans due = common(theirs.kept(), {{own_.rollups.through, theirs.through}});
    const Spans lost = common(plan_.losses.records, due);
    return without(lost, theirs.covered) != lost && has_all_rollups_of(peers_, own_) &&
           without(common(plan_.kept, due), theirs.covered).empty();
  }

  Result<> check_that_entries_stay() const {
    const bool log_is_for_blocks = goal_.log_has_entries && peers_.late.through < peers_.at();
    if (log_is_for_blocks || has_entries_in_blocks(own_) || has_entries_in_blocks(peers_))
      return cannot_merge();
    return {};
  }

  bool never_came(const FileRef& damaged) const {
    return goal_.absent_never_came && is_absent(tree_.folder(), damaged.name);
  }

  bool is_sound(const FileRef& ref) {
    // It was checked as it left. If it is listed as damaged, an operator may yet put it back.
    if (tree_.folder().tier && is_absent(tree_.folder(), ref.name)) return true;
    const Result<> checked = TreeFile::check(tree_.folder(), ref);
    if (checked) return true;
    if (ref.is_late() && !is_for_good(checked.error())) in_doubt_ = true;
    if (!has_any(ref, plan_.damaged)) plan_.damaged.push_back(ref);
    return false;
  }

  // An index is written from all its children, so those of one that is opened are checked.
  Result<> survey(const FileRef& ref, bool check) {
    const Spans wanted = common(plan_.kept, {span_of(ref)});
    if (!own_.keeps(ref) || wanted.empty()) return {};
    const bool gains_files = ref.level > 0 && !without(wanted, own_.kept).empty();
    if (!gains_files && !has_any(ref, goal_.damaged) && (!check || is_sound(ref))) {
      plan_.sound.push_back(ref);
    } else if (ref.level > 0) {
      const std::vector<FileRef> children = TRY(children_of(ref));
      for (const FileRef& child : children) TRY(survey(child, true));
    } else {
      if (has_entries(ref, own_)) return cannot_merge();
      damaged_blocks_.push_back(ref);
    }
    return {};
  }

  Result<std::vector<FileRef>> children_of(const FileRef& index) {
    if (const Result<TreeFile> file = TreeFile::open(tree_.folder(), index))
      return file->contents().children;
    RARE_PATH("the children of an index are sought in the folder");
    if (!unlisted_) unlisted_ = TRY(Unlisted::in(tree_));
    in_doubt_ |= !unlisted_->all_read;
    std::vector<FileRef> children = unlisted_->beneath(index);
    const Spans missing = without(common(own_.kept, {span_of(index)}), spans_of(children));
    if (has_entries(index, own_) && !missing.empty()) TRY(cannot_merge());
    return children;
  }

  // Returns the spans that the peer gives.
  Result<Spans> fill_gaps() {
    const Instant at = goal_.rises ? peers_.at() : own_.at();
    const Spans gaps =
        without(common(plan_.kept, {{beginning_of_time, at}}), spans_of(plan_.sound));
    Spans left = without(gaps, peers_.kept);
    plan_.from_log = common(left, {{own_.at(), at}});
    left = without(left, plan_.from_log);
    for (const FileRef& block : damaged_blocks_) {
      if (common(left, {span_of(block)}).empty() || never_came(block)) continue;
      const Result<Spans> sound = sound_spans(tree_.folder(), block);
      if (!sound) return fail(ErrorCode::unavailable, "{}", sound.error().message);
      plan_.from_damaged_blocks.emplace_back(block, common(left, *sound));
      left = without(left, *sound);
    }
    plan_.kept = without(plan_.kept, left);
    plan_.losses.records = plan_.better_elsewhere = left;
    return common(gaps, peers_.kept);
  }

  // The peer has every entry that was logged after its horizon, and all that its own spans show.
  bool peer_has_all_of(const LateRef& file) const { return file.logged.least > peers_.horizon; }
  Spans only_here() const { return without(plan_.kept, peers_.kept_with_late_view()); }

  void do_without(const LateRef& file) {
    if (peer_has_all_of(file)) return;
    const Spans spans = common(only_here(), shown_in(file));
    if (spans.empty()) return;
    plan_.late_from = peers_.horizon;
    plan_.better_elsewhere = either(plan_.better_elsewhere, spans);
    if (file.shown) plan_.losses.late_view = either(plan_.losses.late_view, spans);
  }

  // Adds a file's children in its place, wherever it is an index that `opens` and can be read.
  void add_opened(const LateRef& file, const auto& opens, std::vector<LateRef>& into) const {
    Tree tree = tree_;
    const auto children =
        file.is_index() && opens(file) ? storage::children_of(tree, file) : std::vector<LateRef>();
    if (!children || children->empty()) return into.push_back(as_a_root(file));
    for (const LateRef& child : *children) add_opened(child, opens, into);
  }

  std::vector<LateRef> own_late_files(const auto& opens) const {
    std::vector<LateRef> files;
    for (const LateRef& file : own_.late.files) add_opened(file, opens, files);
    return files;
  }

  // These two return the files that are needed of the peer's.
  std::vector<LateRef> take_peers_late_log() {
    plan_.late = peers_.late;
    const Spans here = common(only_here(), goal_.own);
    const auto adds_any = [&](const LateRef& file) {
      return !here.empty() && !peer_has_all_of(file);
    };
    for (const LateRef& file : own_late_files(adds_any)) {
      if (!adds_any(file)) continue;
      is_sound(file.file) ? plan_.late_sources.push_back(file) : do_without(file);
    }
    if (peers_.horizon > goal_.logged_through && peers_.late.through >= peers_.at()) {
      plan_.late_from = peers_.horizon;
      plan_.losses.late_view = here;
    }
    const Spans whole_here = without(without(here, own_.late.incomplete), plan_.losses.late_view);
    plan_.late.incomplete = without(only_here(), whole_here);
    return peers_.late.files;
  }

  Result<std::vector<LateRef>> mend_late_log() {
    plan_.late = own_.late;
    plan_.late.files.clear();
    std::vector<TimeSpan> missing;
    // A read may have met the damage before the file came beneath its index.
    const auto may_have_damage = [this](const LateRef& index) {
      return std::ranges::any_of(goal_.damaged, [&](const FileRef& each) {
        return each.is_late() &&
               index.times().meets(each.rejected.least - 1ns, each.rejected.least);
      });
    };
    for (const LateRef& file : own_late_files(may_have_damage)) {
      const bool is_damaged = std::ranges::count(goal_.damaged, file.file.name, &FileRef::name) > 0;
      if (!is_damaged) {
        plan_.late.files.push_back(file);
        continue;
      }
      if (peers_.late.through < own_.late.through) TRY(cannot_merge());
      in_doubt_ |= !never_came(file.file) && is_sound(file.file);
      do_without(file);
      missing.push_back(file.times());
    }
    // This replica has every entry that was logged after its horizon, and needs the earlier ones.
    const bool logs_meet = peers_.late.through >= std::min(own_.horizon, own_.late.through);
    const Spans made_whole = logs_meet ? without(gained_, peers_.late.incomplete) : Spans();
    plan_.late.incomplete =
        either(without(without(plan_.kept, own_.kept_with_late_view()), made_whole),
               plan_.losses.late_view);
    const auto is_needed = [missing, horizon = own_.horizon, through = own_.late.through,
                            needs_old = !made_whole.empty()](TimeSpan own, Instant first_logged) {
      const auto meets = [&](TimeSpan times) {
        return own.least <= times.greatest && times.least <= own.greatest;
      };
      return first_logged <= through &&
             (std::ranges::any_of(missing, meets) || (needs_old && first_logged <= horizon));
    };
    for (const LateRef& file : peers_.late.files) {
      if (is_needed(file.times(), file.logged.least)) plan_.late_sources.push_back(file);
    }
    plan_.needs_late = [is_needed](const FileRef& file) {
      return is_needed(file.rejected, logged_in(file).least);
    };
    return plan_.late_sources;
  }

  const Tree& tree_;
  const Base& own_;
  const Base& peers_;
  const MergeGoal& goal_;
  const Spans gained_ = common(common(goal_.wanted, peers_.kept),
                               {{beginning_of_time, std::min(own_.at(), peers_.at())}});
  MergePlan plan_;
  std::vector<FileRef> damaged_blocks_;
  std::optional<Unlisted> unlisted_;
  bool in_doubt_ = false;  // A file that could not be read may be sound.
};

// A block has the rejected records of the batches that went into it, whatever their times. Two
// histories are sure to have the same of those only from end to end, so the gap is that wide.
Result<MergePlan> plan_one_gap(const Base& own, const MergeGoal& goal) {
  const Base& peers = *goal.peers;
  if (peers.at() < own.at() || !without(goal.own, peers.kept).empty())
    return fail(ErrorCode::unavailable, "the peer lacks a part of what is here");
  RARE_PATH("blocks with rejected records all come from one history");
  return MergePlan{.rises = true,
                   .kept = peers.kept,
                   .damaged = goal.damaged,
                   .from_peer = goal.peers,
                   .late = peers.late,
                   .rollups = peers.rollups};
}

}  // namespace

bool has_any(const FileRef& ref, std::span<const FileRef> files) {
  return std::ranges::any_of(
      files, [&](const FileRef& each) { return each.name == ref.name || ref.is_above(each); });
}

bool has_all_rollups_of(const Base& base, const Base& other) {
  const Spans due = common(base.rollups.kept(), {{beginning_of_time, base.rollups.through}});
  return without(common(other.rollups.covered, due), base.rollups.covered).empty();
}

Result<MergePlan> plan_merge(const Tree& own, const MergeGoal& goal) {
  Result<MergePlan> plan = Planner(own, goal).run();
  if (!plan && plan.error().code == ErrorCode::invalid) return plan_one_gap(own.base(), goal);
  return plan;
}

}  // namespace freezeframe::storage
