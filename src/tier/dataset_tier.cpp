#include "tier/dataset_tier.h"

#include <algorithm>

namespace freezeframe::tier {
namespace {

// Each costs every keeper of an older one a few requests in each round.
constexpr std::size_t open_branches_max = 64;

}  // namespace

Cutter& DatasetTier::cutter_of(BranchNumber number) {
  return cutters_.try_emplace(number, store_, Branch{life_, number}, timing_).first->second;
}

Result<> DatasetTier::run(const DatasetEntries& dataset, const Heard& heard, Now now,
                          Term recovery) {
  const bool is_dropped = dataset.head.state == Dataset::State::dropped;
  const auto rests = [&](const auto& each) { return each.second.rests(now.steady); };
  if (!is_dropped && dataset.head.restoring != 0) return {};
  if (is_dropped && !cutters_.empty() && std::ranges::all_of(cutters_, rests)) return {};
  doubt_.clear();
  TRY(tenure_.renew(heard.vouchers));
  if (!is_dropped) TRY(seek_a_branch(dataset.head, heard, now.steady));
  const Branches& branches = tenure_.branches();
  std::erase_if(cutters_, [&](const auto& each) {
    const auto found = branches.find(each.first);
    return found == branches.end() || found->second == BranchState::purged;
  });
  if (is_dropped) return tend_dropped(dataset, now, recovery);

  const std::size_t open = count_in(branches, BranchState::open);
  unconfirmed_ = open > 1 ? open : 0;
  if (!branch()) return {};
  Cutter& own = cutter_of(*branch());
  TRY(own.run(dataset, now, recovery));
  // Until this branch has a cut, the others may have the only ones.
  return own.has_a_cut() ? purge_given_up(dataset.head, now) : Result<>();
}

// Objects of files do not count: with no manifest, nobody has evicted those.
Result<bool> DatasetTier::is_unused(const DatasetHead& head) const {
  std::vector<std::string> folders{branches_of(life_), cuts_of({life_})};
  for (const GroupId group : head.groups) folders.push_back(Home{life_, group}.manifests());
  for (const std::string& folder : folders) {
    if (!TRY(store_->list(folder, "", 1)).empty()) return false;
  }
  return TRY(search_for_branches(*store_, life_)).size() == 1;
}

// A needless branch harms nothing, but costs an operator's confirmation. So a keeper that may be
// alive is given time to be heard.
Result<> DatasetTier::seek_a_branch(const DatasetHead& head, const Heard& heard, Uptime now) {
  const auto is_recent = [&](Uptime at) { return now < at + timing_.stagger(); };
  unvouched_since_ = branch() ? std::nullopt : std::optional(unvouched_since_.value_or(now));
  if (branch() || is_recent(heard.keeper_at) || !is_recent(heard.seeker_at)) {
    seeking_since_.reset();
    if (!branch() && now >= *unvouched_since_ + timing_.doubt_after())
      doubt_ = "it notes none of the nodes that this one hears. Is it mounted, and the right one?";
    return {};
  }
  if (count_in(tenure_.branches(), BranchState::open) >= open_branches_max) {
    doubt_ = fmt::format(
        "it has {} branches that are not confirmed, so nothing more is stored. Confirm the newest "
        "with `freezeframe backup --confirm`",
        open_branches_max);
    return {};
  }
  seeking_since_ = seeking_since_.value_or(now);
  // A replica of release 0.8.0 takes the first branch by itself, a few rounds after its start.
  const Duration patience =
      is_recent(heard.earlier_release_at) ? timing_.doubt_after() : timing_.round_pause;
  const bool is_first = TRY(is_unused(head));
  return is_first || now >= *seeking_since_ + patience ? tenure_.begin_a_branch(is_first)
                                                       : Result<>();
}

// Only a keeper tells its branch of the drop. Once that is done, any directory may count the grace.
Result<> DatasetTier::tend_dropped(const DatasetEntries& dataset, Now now, Term recovery) {
  const Branches& branches = tenure_.branches();
  if (count_in(branches, BranchState::purged) == branches.size())
    TRY(remove_if_purged(*store_, life_));
  std::size_t undecided = 0;
  for (const auto& [number, state] : branches) {
    if (state != BranchState::open) continue;
    Cutter& cutter = cutter_of(number);
    TRY(cutter.tend_dropped(dataset.head, now, recovery, number == branch()));
    undecided += cutter.awaits_the_drop() ? 1 : 0;
  }
  // A new writer may have yet to hear a keeper.
  unvouched_since_ = unvouched_since_.value_or(now.steady);
  unconfirmed_ = branch() || now.steady >= *unvouched_since_ + timing_.stagger() ? undecided : 0;
  return purge_given_up(dataset.head, now);
}

Result<> DatasetTier::purge_given_up(const DatasetHead& head, Now now) {
  for (const auto& [number, state] : tenure_.branches()) {
    if (state == BranchState::given_up) TRY(cutter_of(number).tend_given_up(head, now));
  }
  return {};
}

std::string DatasetTier::ask_for_confirmation(const DatasetHead& head) const {
  const auto command = [&](BranchNumber number) {
    return fmt::format("freezeframe backup --confirm {} --dataset {}", head.tier,
                       label_of(head.name, {life_, number}));
  };
  if (unconfirmed_ == 0) return {};
  if (head.state == Dataset::State::dropped) {
    return fmt::format(
        "the dataset is dropped here, but a copy of this cluster may be using it there, so nothing "
        "is deleted. If none is, run `{} --dropped`",
        command(first_branch));
  }
  if (!branch()) return {};
  return fmt::format(
      "the dataset has {} branches there, as after a restart of all its nodes or if a copy of "
      "their "
      "disks has run. So nothing is deleted, and `restore` must be told which to take. If this "
      "cluster is the real one and no copy still uses the tier, run `{}`",
      unconfirmed_, command(*branch()));
}

std::string DatasetTier::trouble() const {
  const auto own = branch() ? cutters_.find(*branch()) : cutters_.end();
  return own != cutters_.end() ? own->second.flaw() : doubt_;
}

bool DatasetTier::is_purging() const {
  return std::ranges::any_of(cutters_, [](const auto& each) { return each.second.is_purging(); });
}

}  // namespace freezeframe::tier
