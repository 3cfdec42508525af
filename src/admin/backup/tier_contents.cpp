#include "admin/backup/tier_contents.h"

#include "admin/backup/node_calls.h"
#include "directory/health.h"
#include "runtime/clock.h"
#include "runtime/object_stores/open_store.h"
#include "runtime/object_stores/patient_store.h"
#include "text/time_text.h"
#include "tier/branches.h"
#include "tier/pieces.h"

namespace freezeframe::backup {
namespace {

using tier::Branch;

constexpr std::size_t tier_threads_max = 32;
// A running dataset lets its snapshots go as it makes later cuts.
constexpr int attempts_max = 5;

const tier::Cut* find_cut(const tier::Cuts& cuts, std::optional<std::uint32_t> copy) {
  if (!copy) return cuts.latest ? &*cuts.latest : nullptr;
  const auto found = std::ranges::find(cuts.earlier, *copy, &tier::Cuts::Earlier::number);
  return found != cuts.earlier.end() ? &found->cut : nullptr;
}

const tier::Cut& newest_of(const tier::Cuts& cuts) {
  return cuts.latest ? *cuts.latest : cuts.earlier.back().cut;
}

// Whether its last cut may lack something that it was restored with. Its holds had to go first,
// and each drop or shortening has made an earlier copy.
bool was_dropped_with_less(const tier::Cuts& cuts) {
  return !cuts.latest && (newest_of(cuts).retention || cuts.numbered > 1);
}

std::string with_life(const std::string& name, Life life) {
  return fmt::format("{}@{:016x}", name, raw(life));
}

Result<const Dataset*> read_entries(ObjectStore& store, const Branch& branch, const tier::Cut& cut,
                                    Contents& into) {
  TRY(into.add_entries(TRY(tier::read_catalogue(store, branch, cut))));
  if (into.catalog.datasets.size() == 1) return &into.catalog.datasets.begin()->second;
  return fail(ErrorCode::mismatch, "{} has no catalogue of one dataset", tier::folder_of(branch));
}

using Snapshots = std::vector<tier::Manifest::Snapshot>;

Result<Snapshots> snapshots_of(const std::shared_ptr<ObjectStore>& store, const tier::Home& home) {
  tier::Chain<tier::Manifest> manifests(store, home.manifests());
  TRY(manifests.refresh());
  return manifests.latest().snapshots;
}

// Each group's newest snapshot that goes with this catalogue, whether or not the others have got as
// far. It fails as `expired` if a group has none.
Result<tier::Cut> cut_for_salvage(const std::shared_ptr<ObjectStore>& store, const Branch& branch,
                                  const std::vector<tier::Piece>& catalogue,
                                  std::vector<std::string>& warnings) {
  tier::Cut cut{.catalogue = catalogue};
  Contents scratch;
  const Dataset& dataset = *TRY(read_entries(*store, branch, cut, scratch));
  std::vector<std::string> left_out;
  for (const GroupId group : dataset.groups) {
    const Snapshots all = TRY(snapshots_of(store, {branch.life, group, branch.number}));
    const auto best = std::find_if(all.rbegin(), all.rend(), [&](const auto& each) {
      return each.awaited.empty() && each.sensors <= dataset.sensors.size();
    });
    if (best == all.rend())
      return fail(ErrorCode::expired, "{} has no whole snapshot", describe_group(group));
    cut.parts.push_back({group, best->head});
    cut.at = std::max(cut.at, best->through);
    if (best == all.rbegin()) continue;
    left_out.push_back(fmt::format(
        "The records of {} after {} are left out: the tier lacks some of their files or sensors.",
        describe_group(group), format_instant(best->through)));
  }
  warnings = std::move(left_out);
  return cut;
}

// The newest catalogue may have a group that never got to the tier.
Result<tier::Cut> cut_for_salvage(const std::shared_ptr<ObjectStore>& store, const Branch& branch,
                                  const tier::Cuts& cuts, std::vector<std::string>& warnings) {
  if (!cuts.catalogue.empty()) {
    Result<tier::Cut> cut = cut_for_salvage(store, branch, cuts.catalogue, warnings);
    if (cut || !tier::is_a_loss(cut.error())) return cut;
  }
  return cut_for_salvage(store, branch, newest_of(cuts).catalogue, warnings);
}

Result<Checked> check_cut(const std::shared_ptr<ObjectStore>& store, const Branch& branch,
                          const tier::Cut& cut, const Effort& effort) {
  Contents scratch;
  const Dataset& dataset = *TRY(read_entries(*store, branch, cut, scratch));
  TRY(in_parallel(cut.parts.size(), tier_threads_max, [&](std::size_t nth) {
    return tier::check_snapshot(store, branch, cut.parts[nth]);
  }));
  return check_objects(*store, branch, dataset, cut, effort);
}

// The bases are kept in memory, and the pieces of log are fetched when they are wanted.
std::unique_ptr<BackupFolder> folder_over(const std::shared_ptr<ObjectStore>& store,
                                          const Branch& branch,
                                          const std::vector<tier::PinnedSnapshot>& snapshots,
                                          std::vector<GroupCopy>& copies) {
  std::map<std::pair<GroupId, FileName>, std::variant<Bytes, tier::Piece>> pieces;
  for (std::size_t nth = 0; nth < copies.size(); ++nth) {
    const auto& [listed, head, newest] = snapshots[nth];
    GroupCopy& copy = copies[nth];
    Bytes base = serialize(head.base);
    copy.config = head.config;
    copy.base = {FileName{checksum(base)}, base.size()};
    copy.base_at = listed.base;
    copy.whole_to = listed.through;
    copy.bytes =
        head.base.tree_bytes + head.base.late.bytes() + head.base.rollups.bytes + listed.log_bytes;
    pieces[{copy.id, copy.base.name}] = std::move(base);
    for (const tier::Piece& piece : listed.log) {
      copy.log.push_back({.file = {FileName{piece.checksum}}});
      pieces[{copy.id, FileName{piece.checksum}}] = piece;
    }
  }
  return BackupFolder::over([store, branch, pieces = std::move(pieces)](
                                GroupId group, const Piece& wanted) -> Result<Bytes> {
    const auto& piece = pieces.at({group, wanted.name});
    if (const auto* bytes = std::get_if<Bytes>(&piece)) return *bytes;
    return tier::get_piece(*store, tier::Home{branch.life, group, branch.number}.snapshots(),
                           std::get<tier::Piece>(piece));
  });
}

}  // namespace

bool is_url(std::string_view place) { return place.find("://") != std::string_view::npos; }

Result<TierContents> TierContents::open(const std::string& url) {
  TierContents contents;
  contents.url_ = TRY(StoreUrl::parse(url)).text();
  contents.store_ = runtime::patient(open_object_store(contents.url_));
  auto listed = tier::list_datasets(contents.store_);
  if (!listed)
    return fail(listed.error().code, "the tier {}: {}", contents.url_, listed.error().message);
  if (listed->empty())
    return fail(ErrorCode::not_found, "the tier {} has no dataset that could be restored",
                contents.url_);
  for (auto& [branch, listing] : *listed) {
    Result<tier::Cuts>& cuts = listing.cuts;
    if (!cuts) {
      contents.unreadable_lives_.insert(branch.life);
      contents.unreadable_ = {ErrorCode::mismatch, cuts.error().message};
      continue;
    }
    Found& found = contents.datasets_[branch] = {std::move(*cuts), listing.is_given_up};
    // One that cannot be read must not keep the others from being restored.
    Contents scratch;
    const auto dataset = read_entries(*contents.store_, branch, newest_of(found.cuts), scratch);
    if (!dataset || (*dataset)->lost.empty()) continue;
    std::ranges::transform((*dataset)->tier_sources, std::back_inserter(found.sources),
                           &TierSource::life);
    found.restored_at = (*dataset)->lost.back().through;
    for (const auto& [after, through] : (*dataset)->lost) found.cuts_taken.push_back(after);
  }
  if (contents.unreadable_ && contents.datasets_.empty()) return fail(*contents.unreadable_);
  return contents;
}

// One gives way to another that was restored from its last cut, unless that may have been a trial.
// One that was dropped gives way to any that began after it, by their cluster's log or by their
// cuts, and to an original that has outlived it. Any others have run side by side.
// So have two open branches of one dataset, as far as anybody can tell, and neither gives way.
std::vector<Branch> TierContents::meant_by(const std::string& name) const {
  std::vector<Branch> branches;
  const auto reach_of = [this](const Branch& each) {
    return newest_of(datasets_.at(each).cuts).at;
  };
  for (const auto& [branch, found] : datasets_) {
    if (tier::label_of(found.cuts.name, branch) == name) return {branch};
    if (!found.is_given_up &&
        (found.cuts.name == name || with_life(found.cuts.name, branch.life) == name))
      branches.push_back(branch);
  }
  std::erase_if(branches, [&, all = branches](const Branch& branch) {
    return std::ranges::any_of(all, [&](const Branch& other) {
      const Found& heir = datasets_.at(other);
      return std::ranges::count(heir.sources, branch.life) > 0 &&
             !was_dropped_with_less(heir.cuts) &&
             std::ranges::count(heir.cuts_taken, reach_of(branch)) > 0;
    });
  });
  std::erase_if(branches, [&, all = branches](const Branch& branch) {
    const Found& own = datasets_.at(branch);
    return !own.cuts.latest && std::ranges::any_of(all, [&](const Branch& other) {
      const Found& next = datasets_.at(other);
      if (std::ranges::count(next.cuts.follows, branch.life) > 0) return true;
      return other.life != branch.life && reach_of(other) > reach_of(branch) &&
             (std::ranges::count(own.sources, other.life) > 0 ||
              next.cuts.first_at.value_or(next.sources.empty() ? end_of_time : next.restored_at) >=
                  reach_of(branch));
    });
  });
  return branches;
}

std::string TierContents::label_of(const Branch& branch) const {
  const std::string& name = datasets_.at(branch).cuts.name;
  if (!unreadable_ && meant_by(name) == std::vector{branch}) return name;
  const std::string label = with_life(name, branch.life);
  const bool is_enough =
      !unreadable_lives_.contains(branch.life) && meant_by(label) == std::vector{branch};
  return is_enough ? label : tier::label_of(name, branch);
}

// Gives the cut's instant. A running dataset lets each cut go soon after it has made the next, and
// then it is seeing to its own pieces.
Result<Instant> TierContents::check(const Branch& branch, std::optional<std::uint32_t> copy,
                                    const Effort& effort, Checked& seen) const {
  tier::Cut cut = *find_cut(datasets_.at(branch).cuts, copy);
  std::string last_flaw;
  for (int attempt = 0; attempt < attempts_max; ++attempt) {
    const Result<Checked> checked = check_cut(store_, branch, cut, effort);
    seen = checked.value_or(Checked{.saw_every_byte = false});
    if (checked) break;
    tier::Chain<tier::Cuts> cuts(store_, tier::cuts_of(branch));
    TRY(cuts.refresh());
    const tier::Cut* present = find_cut(cuts.latest(), copy);
    if (present == nullptr) break;
    if (present->at == cut.at ||
        std::exchange(last_flaw, checked.error().message) == checked.error().message)
      return fail(checked.error());
    cut = *present;
  }
  return cut.at;
}

Result<Outcome> TierContents::list(bool thorough) const {
  Outcome outcome{.failure = unreadable_};
  std::size_t count = 0;
  for (const auto& [branch, found] : datasets_) count += 1 + found.cuts.earlier.size();
  bool saw_every_byte = true;
  const auto reach_of = [&](const Branch& branch,
                            std::optional<std::uint32_t> copy) -> Result<std::optional<Instant>> {
    Checked seen;
    const Result<Instant> at =
        check(branch, copy, thorough ? Effort() : Effort::brief(count), seen);
    saw_every_byte = saw_every_byte && (!at || seen.saw_every_byte);
    if (thorough) outcome.bytes += seen.bytes;
    if (at) return *at;
    if (!tier::is_a_loss(at.error()))
      return fail(at.error().code, "the tier {}: {}", url_, at.error().message);
    outcome.warnings.push_back(fmt::format("{} of '{}' cannot be restored: {}.",
                                           copy ? fmt::format("Copy {}", *copy) : "The latest cut",
                                           label_of(branch), at.error().message));
    outcome.failure = {ErrorCode::mismatch, "the tier has lost a part of a cut"};
    return std::nullopt;
  };
  for (const auto& [branch, found] : datasets_) {
    const tier::Cuts& cuts = found.cuts;
    if (cuts.latest) {
      if (const auto at = TRY(reach_of(branch, {})))
        outcome.datasets.push_back({label_of(branch), *at});
    }
    for (const tier::Cuts::Earlier& earlier : cuts.earlier) {
      if (!TRY(reach_of(branch, earlier.number))) continue;
      outcome.earlier.push_back({.number = earlier.number,
                                 .cut = {label_of(branch), earlier.cut.at},
                                 .kept_since = earlier.kept_since,
                                 .dropped = !cuts.latest && &earlier == &cuts.earlier.back(),
                                 .spans = {{beginning_of_time, earlier.cut.at}}});
    }
  }
  if (!saw_every_byte) {
    outcome.warnings.push_back(fmt::format(
        "Only a part of the history was read. `freezeframe backup --check {}` reads all of it.",
        url_));
  }
  return outcome;
}

Result<TierContents::Point> TierContents::point_for(const std::string& name,
                                                    std::optional<std::uint32_t> copy) const {
  const std::vector<Branch> branches = meant_by(name);
  const std::string remedy = fmt::format("see `freezeframe backup --list {}`", url_);
  if (unreadable_ && !tier::branch_in_label(name) &&
      (branches.size() != 1 || label_of(branches.front()) != name)) {
    return fail(ErrorCode::mismatch,
                "{}, and that may be the dataset '{}'. Choose any other by --dataset NAME@ID; {}",
                unreadable_->message, name, remedy);
  }
  if (branches.empty())
    return fail(ErrorCode::not_found, "the tier has no dataset '{}'; {}", name, remedy);
  const Branch& last = branches.back();
  if (branches.size() > 1 && branches.front().life == last.life) {
    return fail(
        ErrorCode::usage,
        "'{}' has {} branches in the tier, and none is confirmed. A restart of all its nodes "
        "begins a branch, and so does a copy of their disks. If no copy has run, take the "
        "newest with --dataset {}; {}",
        name, branches.size(), label_of(last), remedy);
  }
  if (branches.size() > 1) {
    return fail(ErrorCode::usage,
                "the tier has {} datasets named '{}'. Choose one, as by --dataset {}; {}",
                branches.size(), name, label_of(branches.front()), remedy);
  }
  const tier::Cuts& cuts = datasets_.at(last).cuts;
  if (!copy && !cuts.latest) copy = cuts.earlier.back().number;
  if (find_cut(cuts, copy) != nullptr) return Point{cuts.name, last.life, last.number, copy};
  return fail(ErrorCode::not_found, "the tier has no copy {} of '{}'; {}", copy.value_or(0), name,
              remedy);
}

Result<std::vector<TierContents::Point>> TierContents::choose(const Choice& choice) const {
  std::set<std::string> names(choice.datasets.begin(), choice.datasets.end());
  for (const auto& [branch, found] : datasets_) {
    if (choice.datasets.empty() && found.cuts.latest && !found.is_given_up)
      names.insert(found.cuts.name);
  }
  if (names.empty())
    return fail(ErrorCode::usage, "every dataset of the tier was dropped; name one with --dataset");
  if (choice.copies.size() > 1 || (!choice.copies.empty() && names.size() > 1))
    return fail(ErrorCode::usage,
                "each dataset of a tier numbers its own copies: give one --dataset and one --copy");
  const auto copy = choice.copies.empty() ? std::nullopt : std::optional(choice.copies.front());
  std::vector<Point> points;
  points.reserve(names.size());
  for (const std::string& name : names) points.push_back(TRY(point_for(name, copy)));
  return points;
}

Result<Contents> TierContents::take(const Point& point, bool salvage) {
  for (int attempt = 1;; ++attempt) {
    Contents contents{.tier = url_, .source = {point.life, {}, random_seed()}};
    const Result<> filled = fill(contents, point, salvage);
    if (filled) return contents;
    give_back(contents.source);
    const ErrorCode code = filled.error().code;
    if (attempt == attempts_max || (code != ErrorCode::expired && code != ErrorCode::damaged))
      return fail(code, "the tier {}: {}", url_, filled.error().message);
  }
}

Result<> TierContents::fill(Contents& contents, const Point& point, bool salvage) {
  tier::Chain<tier::Cuts> cuts(store_, tier::cuts_of(point.branch()));
  TRY(cuts.refresh());
  const tier::Cut* found = find_cut(cuts.latest(), point.copy);
  if (found == nullptr) return fail(ErrorCode::not_found, "that cut of '{}' is gone", point.name);
  const tier::Cut cut =
      salvage ? TRY(cut_for_salvage(store_, point.branch(), cuts.latest(), contents.warnings))
              : *found;
  const Dataset& dataset = *TRY(read_entries(*store_, point.branch(), cut, contents));

  contents.source.groups = dataset.groups;
  contents.manifest.datasets = {{dataset.name, cut.at}};
  for (const tier::Cut::Part& part : cut.parts) contents.manifest.groups.push_back({part.group});
  if (!contents.is_consistent() || cut.parts.size() != dataset.groups.size())
    return fail(ErrorCode::mismatch, "the cut of '{}' does not match its catalogue", point.name);

  std::vector<tier::PinnedSnapshot> snapshots(cut.parts.size());
  TRY(in_parallel(cut.parts.size(), tier_threads_max, [&](std::size_t nth) -> Result<> {
    const auto& [group, snapshot, recovery] = cut.parts[nth];
    snapshots[nth] = TRY(tier::pin_snapshot(store_, {point.life, group, point.branch_number},
                                            snapshot, contents.source.pin));
    return {};
  }));
  for (const tier::PinnedSnapshot& each : snapshots)
    contents.uploaded_through = std::max(contents.uploaded_through, each.newest);
  const Result<Checked> checked =
      check_objects(*store_, point.branch(), dataset, cut, Effort::brief());
  if (!checked && tier::is_a_loss(checked.error())) {
    contents.warnings.push_back(
        fmt::format("Some reads of '{}' will fail until it is put back: {}.", point.name,
                    checked.error().message));
  }
  contents.folder = folder_over(store_, point.branch(), snapshots, contents.manifest.groups);
  return {};
}

std::optional<TiersTime> TierContents::time(const Point& point, const TierSource& source) const {
  constexpr std::size_t groups_max = 8;
  std::optional<TiersTime> latest;
  for (std::size_t nth = 0; nth < std::min(source.groups.size(), groups_max); ++nth) {
    const tier::Home home{point.life, source.groups[nth], point.branch_number};
    const Snapshots all = snapshots_of(store_, home).value_or(Snapshots());
    if (all.empty()) continue;
    const auto dates = store_->dates_of(tier::key_of(home.snapshots(), all.back().head));
    if (!dates) continue;
    TiersTime time{dates->now, all.back().through + (dates->now - dates->written), steady_now()};
    if (latest) time.old_clusters = std::max(time.old_clusters, latest->old_clusters);
    latest = time;
  }
  return latest;
}

void TierContents::give_back(const TierSource& source) const {
  const Result<tier::Branches> branches = tier::search_for_branches(*store_, source.life);
  for (const auto& [number, state] : branches.value_or(tier::Branches())) {
    for (const GroupId group : source.groups) {
      if (!tier::unpin(store_, {source.life, group, number}, source.pin)) return;
    }
  }
}

Result<std::size_t> confirm_branch(const std::string& url, const std::string& label,
                                   bool is_dropped) {
  const std::optional<Branch> branch = tier::branch_in_label(label);
  if (!branch)
    return fail(ErrorCode::usage, "name the branch as NAME@ID.NUMBER, as `status` does, not '{}'",
                label);
  const std::string place = TRY(StoreUrl::parse(url)).text();
  Result<std::size_t> count =
      tier::confirm_branch(*open_object_store(place), branch->life,
                           is_dropped ? std::nullopt : std::optional(branch->number));
  if (!count) return fail(count.error().code, "the tier {}: {}", place, count.error().message);
  return count;
}

}  // namespace freezeframe::backup
