#include "admin/backup/backup.h"

#include <thread>

#include "admin/admin.h"
#include "admin/backup/archive_cut.h"
#include "admin/backup/contents.h"
#include "admin/backup/earlier_copies.h"
#include "admin/backup/inventory.h"
#include "admin/backup/live_cut.h"
#include "admin/backup/lone_spans.h"
#include "admin/backup/lost_span.h"
#include "admin/backup/mending.h"
#include "admin/timing.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe::backup {
namespace {

constexpr std::size_t archive_threads_max = 8;

constexpr std::size_t entries_piece_bytes = 4 << 20;

// Of the first `count` entries. They are cut from the start, so all but the last stay the same.
std::vector<Bytes> pieces_of(const std::vector<SharedBytes>& entries, std::size_t count) {
  std::vector<Bytes> pieces;
  count = std::min(count, entries.size());
  for (std::size_t next = 0; next < count;) {
    std::vector<SharedBytes> some;
    for (std::size_t bytes = 0; next < count && bytes < entries_piece_bytes; ++next) {
      bytes += some.emplace_back(entries[next]).size();
    }
    pieces.push_back(serialize(some));
  }
  return pieces;
}

std::size_t imports_noted(const Dataset& dataset) {
  std::size_t count = 0;
  for (const auto& [sensor, imports] : dataset.imports) count += imports.size();
  return count;
}

// Whether an archive that was open may have rows by now of an import, or of a sensor, that `before`
// does not show.
bool archive_has_grown(const Catalog& before, const Catalog& after) {
  return std::ranges::any_of(before.datasets, [&](const auto& each) {
    const Dataset& was = each.second;
    const Dataset* now = after.find(each.first);
    return was.archive && was.restoring == 0 && now != nullptr &&
           (now->state != was.state || now->sensors.size() != was.sensors.size() ||
            imports_noted(*now) != imports_noted(was));
  });
}

class Backup {
 public:
  Backup(Admin& admin, NodeCalls& calls, BackupFolder& folder, Manifest last)
      : admin_(admin), calls_(calls), folder_(folder), last_(std::move(last)) {}

  // The catalogue must have each sensor of a live dataset, so it is taken after their records. It
  // must not call an import saved whose records are missing, so it is taken before an archive's.
  // And it must show every import that has some there, so it must still be current afterwards.
  Result<Outcome> run() {
    CatalogPtr catalog = TRY(fetch_catalog());
    TRY(check_same_life());
    last_ = TRY(contents_of(last_)).manifest;
    for (const GroupCopy& group : last_.groups) TRY(folder_.keep_twice(group.id, group.base));
    TRY(folder_.renew_twin());
    const Inventory kept(folder_, last_);
    TRY(folder_.drop_groups([&](GroupId id) { return kept.has(id) || catalog->find(id); }));
    while (true) {
      moved_.clear();
      for (const auto& [name, dataset] : catalog->datasets) {
        if (!dataset.archive && !covers(*catalog, dataset))
          TRY(go_on_without(dataset, copy_live(*catalog, dataset)));
      }
      catalog = TRY(fetch_catalog());
      const auto is_covered = [&](const auto& each) {
        return each.second.archive || covers(*catalog, each.second);
      };
      if (std::ranges::all_of(catalog->datasets, is_covered) && TRY(has_labels(*catalog))) {
        const bool agrees = TRY(copy_archives(*catalog));
        const CatalogPtr after = TRY(fetch_catalog());
        TRY(check_nothing_lost(*after));
        if (agrees && moved_.empty() && !archive_has_grown(*catalog, *after)) break;
        catalog = after;
      }
      std::this_thread::sleep_for(timing::agreement_pause);
    }
    return commit(*catalog);
  }

 private:
  Result<CatalogPtr> fetch_catalog() {
    CatalogPtr catalog = TRY(admin_.catalog(Admin::default_patience));
    if (admin_.stale()) {
      return fail(ErrorCode::unavailable,
                  "the directory is down, so its catalogue may be old; see `freezeframe status`");
    }
    TRY(catalog->check_not_restoring());
    return catalog;
  }

  // One that is being restored is not whole, and its source has all of it.
  bool is_wanted(const Dataset& dataset) const {
    return dataset.restoring == 0 && !failures_.contains(dataset.life) &&
           !moved_.contains(dataset.life);
  }

  // A dataset whose groups cannot be copied at present does not keep the others from being copied.
  Result<> go_on_without(const Dataset& dataset, const Result<>& copied) {
    if (copied || !is_wanted(dataset)) return {};
    const ErrorCode code = copied.error().code;
    if (code != ErrorCode::unavailable && code != ErrorCode::unstable && code != ErrorCode::lost &&
        code != ErrorCode::overloaded)
      return copied;
    // One whose group has moved to other nodes meanwhile is tried again.
    const CatalogPtr present = TRY(fetch_catalog());
    bool has_moved = false;
    for (const GroupId id : dataset.groups) {
      const auto copier = copiers_.extract(id);
      const Group* group = present->find(id);
      has_moved =
          has_moved || (copier && group != nullptr &&
                        !std::ranges::is_permutation(copier.mapped().roster(), group->roster));
    }
    (has_moved ? moved_ : failures_).try_emplace(dataset.life, copied.error());
    return {};
  }

  // A cluster that has started again keeps its id, and gives its groups' ids to other data.
  Result<> check_same_life() {
    const auto name_of = [](const Bytes& piece) { return FileName{checksum(piece)}; };
    if (admin_.entries().size() >= last_.entry_count &&
        std::ranges::equal(pieces_of(admin_.entries(), last_.entry_count), last_.entries, {},
                           name_of, &Piece::name)) {
      return {};
    }
    return fail(ErrorCode::unsafe,
                "the backup there is of a former life of this cluster, which has since started "
                "again, been restored or lost a part of its catalogue. Keep that backup, and give "
                "another folder");
  }

  // A catalogue that was taken after the copies shows all that they do, unless it has lost changes.
  // A restore would then lack records.
  Result<> check_nothing_lost(const Catalog& catalog) const {
    for (const auto& [id, copier] : copiers_) {
      const Group* group = catalog.find(id);
      if (group == nullptr) continue;
      const Dataset& dataset = *catalog.find(group->dataset);
      const Config& config = copier.copy().config;
      const auto lost = [&](std::string_view what, std::string_view remedy) {
        return fail(ErrorCode::unsafe, "the directory has lost {} of '{}'; {}", what, dataset.name,
                    remedy);
      };
      if (config.settings.groups.size() > dataset.groups.size())
        return lost("a group", "start that group's nodes");
      if (config.sensors_claimed > dataset.sensors.size()) {
        return lost("sensors", dataset.archive ? "drop that archive, and import its files again"
                                               : "run `freezeframe recover --trust-disks`");
      }
      if (config.finished() && dataset.state == Dataset::State::open)
        return lost("the finish", "run `freezeframe dataset finish` again");
    }
    return {};
  }

  // One that is still being made has no records.
  static std::vector<const Group*> groups_of(const Catalog& catalog, const Dataset& dataset) {
    std::vector<const Group*> groups;
    for (const GroupId id : dataset.groups) {
      if (const Group* group = catalog.find(id); group->state != Group::State::forming)
        groups.push_back(group);
    }
    return groups;
  }

  bool covers(const Catalog& catalog, const Dataset& dataset) const {
    return !is_wanted(dataset) ||
           std::ranges::all_of(groups_of(catalog, dataset),
                               [&](const Group* group) { return copiers_.contains(group->id); });
  }

  // A change of a name that a group has heard of may be in force before the cut. Until the
  // directory has logged its instant, a restored cluster would give it another.
  Result<bool> has_labels(const Catalog& catalog) {
    for (const auto& [name, dataset] : catalog.datasets) {
      for (const std::size_t place : dataset.unfixed_changes) {
        const LabelChange& change = dataset.label_changes[place];
        const auto copier = copiers_.find(dataset.find(change.sensor)->home());
        if (copier == copiers_.end() ||
            copier->second.copy().config.settings.labels_version < change.version)
          continue;
        labels_due_ = std::min(labels_due_, steady_now() + timing::replica_patience);
        if (steady_now() < labels_due_) return false;
        TRY(go_on_without(
            dataset, fail(ErrorCode::unavailable,
                          "a change of sensor '{}' has no instant yet; see `freezeframe status`",
                          dataset.find(change.sensor)->name)));
      }
    }
    labels_due_ = never;
    return true;
  }

  GroupCopier& copier_for(const Group& group) {
    return copiers_
        .try_emplace(group.id, calls_, folder_, group, admin_.cached()->life_of(group.id),
                     last_.find(group.id))
        .first->second;
  }

  Result<> copy_live(const Catalog& catalog, const Dataset& dataset) {
    std::vector<GroupCopier*> copiers;
    for (const Group* group : groups_of(catalog, dataset)) copiers.push_back(&copier_for(*group));
    const auto last = std::ranges::find(last_.datasets, dataset.name, &DatasetCut::name);
    const bool is_same = last != last_.datasets.end() && last_.find(dataset.groups.front());
    const DatasetCut none{dataset.name, beginning_of_time};
    const DatasetCut& before = is_same ? *last : none;
    DatasetCut cut = TRY(backup::copy_live(dataset, copiers, before));
    std::vector<FurtherCopy>& further = further_[dataset.life];
    // A replica that is copied alone cannot show what a stalled group has acknowledged.
    if (!cut.stalled_with_revision)
      further = TRY(copy_lone_spans(dataset, copiers, folder_, last_));
    // The checks of the catalogue go by this copy, so it must be the latest.
    if (!further.empty()) cut = TRY(backup::copy_live(dataset, copiers, before));
    cuts_[dataset.groups.front()] = std::move(cut);
    return {};
  }

  // Returns false if one has been finished since the catalogue, and may have sensors that it lacks.
  Result<bool> copy_archives(const Catalog& catalog) {
    std::vector<std::pair<GroupCopier*, const Dataset*>> wanted;
    for (const auto& [name, dataset] : catalog.datasets) {
      if (!dataset.archive || !is_wanted(dataset)) continue;
      cuts_[dataset.groups.front()] = {name, end_of_time};
      for (const Group* group : groups_of(catalog, dataset)) {
        if (!is_unchanged(*group)) wanted.emplace_back(&copier_for(*group), &dataset);
      }
    }
    std::atomic<bool> agrees = true;
    const auto copy_group = [&](std::size_t i) -> Result<> {
      const auto [copier, dataset] = wanted[i];
      if (dataset->state != Dataset::State::finished) copier->survey();
      TRY(copier->catch_up(true));
      const bool finished = copier->copy().config.finished();
      if (finished != (dataset->state == Dataset::State::finished)) agrees = false;
      if (!finished) return {};
      TRY(copier->check_keeps_last(end_of_time));
      return copier->take_digest(end_of_time);
    };
    std::vector<Result<>> copied(wanted.size());
    std::ignore = in_parallel(wanted.size(), archive_threads_max, [&](std::size_t i) -> Result<> {
      copied[i] = copy_group(i);
      return {};
    });
    for (std::size_t i = 0; i < wanted.size(); ++i)
      TRY(go_on_without(*wanted[i].second, copied[i]));
    for (const auto& [name, dataset] : catalog.datasets) {
      if (!dataset.archive || !is_wanted(dataset) || dataset.state == Dataset::State::finished)
        continue;
      std::vector<GroupCopier*> copiers;
      for (const auto& [copier, own] : wanted) {
        if (own == &dataset) copiers.push_back(copier);
      }
      TRY(go_on_without(dataset, copy_causes(dataset, copiers)));
    }
    return agrees.load();
  }

  bool is_unchanged(const Group& group) const {
    const GroupCopy* copy = last_.find(group.id);
    if (copy == nullptr || !copy->config.finished()) return false;
    const Result<storage::Base> base = folder_.load<storage::Base>(group.id, copy->base);
    const auto has = [&](const Piece& file) { return folder_.has(group.id, file); };
    return base &&
           std::ranges::all_of(copy->log, [&](const LogPiece& piece) { return has(piece.file); }) &&
           folder_.walk(group.id, *base, [&](const storage::FileRef& file) -> Result<> {
             if (has({file.name, file.size})) return {};
             return fail(Error{ErrorCode::not_found, {}});
           });
  }

  Result<std::vector<Piece>> save_entries(std::uint64_t count) {
    std::vector<Piece> pieces;
    for (const Bytes& bytes : pieces_of(admin_.entries(), count)) {
      pieces.push_back(TRY(folder_.put(directory_group, bytes)));
    }
    return pieces;
  }

  // The folder's own copy of these entries may be damaged.
  Result<Contents> contents_of(const Manifest& manifest) const {
    Contents contents{.manifest = manifest};
    std::vector<SharedBytes> entries = admin_.entries();
    entries.resize(manifest.entry_count);
    TRY(contents.add_entries(entries));
    TRY(contents.trim());
    return contents;
  }

  // It stays as the last backup had it, with the catalogue that it had then.
  Result<> leave_behind(const Dataset& dataset, Manifest& manifest) const {
    const auto cut = std::ranges::find(last_.datasets, dataset.name, &DatasetCut::name);
    if (cut == last_.datasets.end() || last_.find(dataset.groups.front()) == nullptr) {
      const Contents all = TRY(contents_of({.entry_count = manifest.entry_count}));
      manifest.left_behind.push_back({dataset.name, entries_before(dataset, all.entries)});
      return {};
    }
    manifest.left_behind.push_back({dataset.name, last_.entry_count_of(dataset.name)});
    manifest.datasets.push_back(*cut);
    for (const GroupId id : dataset.groups) {
      if (const GroupCopy* group = last_.find(id)) manifest.groups.push_back(*group);
    }
    return {};
  }

  Result<> keep_further_copies(const Catalog& catalog, Manifest& manifest) {
    for (const auto& [name, dataset] : catalog.datasets) {
      if (!is_wanted(dataset)) continue;
      for (const FurtherCopy& further : further_[dataset.life]) {
        EarlierCopy copy{.number = ++manifest.copies_numbered,
                         .cut = further.cut,
                         .entry_count = manifest.entry_count,
                         .kept_since = manifest.taken_at,
                         .spans = {{beginning_of_time, end_of_time}}};
        for (const GroupCopy& group : further.groups) TRY(add_part(folder_, group, copy));
        manifest.earlier.push_back(std::move(copy));
      }
    }
    return {};
  }

  // A prune goes by these dates, so this machine's slow clock must not make a copy seem old.
  void date_new_copies(Manifest& manifest) {
    if (manifest.copies_numbered == last_.copies_numbered) return;
    const Instant present =
        latest_present(admin_.status(), started_, beginning_of_time).value_or(started_);
    for (EarlierCopy& copy : manifest.earlier) {
      if (copy.number > last_.copies_numbered) copy.kept_since = std::max(started_, present);
    }
  }

  Result<Outcome> commit(const Catalog& catalog) {
    Manifest manifest{.cluster = admin_.cluster().id,
                      .taken_at = started_,
                      .entries = TRY(save_entries(catalog.version)),
                      .entry_count = catalog.version};
    for (auto& [id, copier] : copiers_) TRY(copier.take_stock());
    std::optional<Error> failure;
    std::set<GroupId> unfinished;  // The next backup goes on from their files.
    for (const auto& [name, dataset] : catalog.datasets) {
      if (failures_.contains(dataset.life)) {
        if (!failure) failure = failures_.at(dataset.life);
        unfinished.insert(dataset.groups.begin(), dataset.groups.end());
        TRY(leave_behind(dataset, manifest));
      }
      if (!is_wanted(dataset)) continue;
      const DatasetCut uncopied{name, beginning_of_time};
      manifest.datasets.push_back(
          cuts_.try_emplace(dataset.groups.front(), uncopied).first->second);
      for (const Group* group : groups_of(catalog, dataset)) {
        const auto copier = copiers_.find(group->id);
        manifest.groups.push_back(copier != copiers_.end() ? copier->second.copy()
                                                           : *last_.find(group->id));
      }
    }
    if (failure && manifest.left_behind.size() == catalog.datasets.size()) return fail(*failure);
    TRY(check_same_life());
    for (const GroupCopy& group : manifest.groups) TRY(folder_.keep_twice(group.id, group.base));
    TRY(keep_earlier_copies(folder_, last_, TRY(contents_of(last_)).catalog, manifest));
    TRY(keep_further_copies(catalog, manifest));
    date_new_copies(manifest);
    const std::vector<std::string> flaws = TRY(mend_earlier_copies(folder_, manifest, copiers_));
    Outcome outcome = outcome_of(folder_, manifest, TRY(contents_of(manifest)).catalog);
    TRY(folder_.commit(manifest));
    std::ranges::copy(flaws, std::back_inserter(outcome.warnings));
    for (const auto& [id, copier] : copiers_) {
      if (const std::optional<Instant> through = copier.lacks_rollups_through()) {
        outcome.warnings.push_back(fmt::format(
            "This backup lacks the rollups of {} up to {}, which its replicas have yet to fetch. "
            "Start a node that had them, and back up again.",
            describe_group(id), format_instant(*through)));
      }
    }
    outcome.failure = failure;
    std::ranges::copy_if(
        manifest.earlier, std::back_inserter(outcome.changed),
        [&](const EarlierCopy& copy) { return copy.number > last_.copies_numbered; });
    outcome.bytes = TRY(Inventory(folder_, manifest).delete_the_rest(unfinished));
    outcome.new_bytes = folder_.bytes_written();
    return outcome;
  }

  Admin& admin_;
  NodeCalls& calls_;
  BackupFolder& folder_;
  Manifest last_;
  const Instant started_ = wall_now();
  Uptime labels_due_ = never;
  std::map<GroupId, GroupCopier> copiers_;
  std::map<Life, std::vector<FurtherCopy>> further_;
  std::map<Life, Error> failures_;
  std::map<Life, Error> moved_;         // Likewise, but only until the next pass.
  std::map<GroupId, DatasetCut> cuts_;  // By anchor, since a name may pass to another dataset.
};

}  // namespace

Result<Outcome> back_up(const std::string& cluster_file, const std::filesystem::path& to) {
  const std::unique_ptr<Admin> admin = TRY(Admin::connect(cluster_file, Role::admin));
  admin->keep_entries();
  const std::unique_ptr<NodeCalls> calls = TRY(NodeCalls::connect(admin->cluster()));
  const std::unique_ptr<BackupFolder> folder =
      TRY(BackupFolder::open(to, BackupFolder::Use::write));
  const std::optional<Manifest> last = TRY(folder->manifest());
  if (last && last->cluster != admin->cluster().id) {
    return fail(ErrorCode::unsafe,
                "{} holds a backup of cluster {}, and this is {}; give another folder", to.native(),
                last->cluster, admin->cluster().id);
  }
  Result<Outcome> outcome = Backup(*admin, *calls, *folder, last.value_or(Manifest())).run();
  if (outcome || outcome.error().code != ErrorCode::no_space) return outcome;
  // What it has copied would keep the disk full, even once the cluster has less to copy.
  const Manifest standing = TRY(folder->manifest()).value_or(Manifest());
  std::ignore = Inventory(*folder, standing).delete_the_rest();
  if (!standing.earlier.empty())
    outcome.error().message += "; `freezeframe backup --prune` deletes earlier copies";
  return outcome;
}

}  // namespace freezeframe::backup
