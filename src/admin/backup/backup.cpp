#include "admin/backup/backup.h"

#include <thread>

#include "admin/admin.h"
#include "admin/backup/contents.h"
#include "admin/backup/group_copier.h"
#include "admin/timing.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe::backup {
namespace {

// All of a live dataset's groups must be copied at once, or the first would move on meanwhile.
constexpr std::size_t live_threads_max = 512;
constexpr std::size_t archive_threads_max = 8;

constexpr int rounds_max = 1500;  // Half a minute of waiting, however long the copying takes.

constexpr std::size_t entries_piece_bytes = 4 << 20;

class Backup {
 public:
  Backup(Admin& admin, NodeCalls& calls, BackupFolder& folder, Manifest last)
      : admin_(admin), calls_(calls), folder_(folder), last_(std::move(last)) {}

  // The catalogue must have each sensor of a live dataset, so it is taken after their records. It
  // must not call an import saved whose records are missing, so it is taken before an archive's.
  Result<Outcome> run() {
    CatalogPtr catalog = TRY(fetch_catalog());
    while (true) {
      for (const auto& [name, dataset] : catalog->datasets) {
        if (!dataset.archive && !covers(*catalog, dataset)) TRY(copy_live(*catalog, dataset));
      }
      catalog = TRY(fetch_catalog());
      const auto is_covered = [&](const auto& each) {
        return each.second.archive || covers(*catalog, each.second);
      };
      if (std::ranges::all_of(catalog->datasets, is_covered) && TRY(copy_archives(*catalog))) break;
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
    if (catalog->version < last_.entry_count) {
      return fail(ErrorCode::unsafe,
                  "the backup there has a later catalogue than the cluster; give another folder");
    }
    return catalog;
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
    return std::ranges::all_of(groups_of(catalog, dataset),
                               [&](const Group* group) { return copiers_.contains(group->id); });
  }

  GroupCopier& copier_for(const Group& group) {
    return copiers_.try_emplace(group.id, calls_, folder_, group, last_.find(group.id))
        .first->second;
  }

  // The instant must be one that every group has whole, and no base may reach past it.
  Result<> copy_live(const Catalog& catalog, const Dataset& dataset) {
    std::vector<GroupCopier*> copiers;
    for (const Group* group : groups_of(catalog, dataset)) copiers.push_back(&copier_for(*group));
    const auto each = [](const std::vector<GroupCopier*>& some, const auto& work) {
      return in_parallel(some.size(), live_threads_max,
                         [&](std::size_t i) { return work(*some[i]); });
    };
    TRY(each(copiers, [](GroupCopier& copier) { return copier.catch_up(true); }));
    const Uptime began = steady_now();
    for (int round = 0;; ++round, std::this_thread::sleep_for(timing::agreement_pause)) {
      Instant wanted =
          steady_now() - began < timing::frontier_patience ? started_ : beginning_of_time;
      for (const GroupCopier* copier : copiers) wanted = std::max(wanted, copier->copy().base_at);
      const GroupCopy& last = std::ranges::min(copiers, {}, [](const auto* one) {
                                return one->copy().whole_to;
                              })->copy();
      if (last.whole_to >= wanted) {
        instants_[dataset.name] = last.whole_to;
        return each(copiers,
                    [at = last.whole_to](GroupCopier& copier) { return copier.take_digest(at); });
      }
      if (round == rounds_max) {
        return fail(ErrorCode::unstable,
                    "{} is stable only up to {}, and the other groups of '{}' cannot be copied as "
                    "they were then; see `freezeframe status`",
                    describe_group(last.id), format_instant(last.whole_to), dataset.name);
      }
      std::vector<GroupCopier*> behind = copiers;
      std::erase_if(behind,
                    [&](const GroupCopier* copier) { return copier->copy().whole_to >= wanted; });
      TRY(each(behind, [](GroupCopier& copier) { return copier.catch_up(false); }));
    }
  }

  // Returns false if one has been finished since the catalogue, and may have sensors that it lacks.
  Result<bool> copy_archives(const Catalog& catalog) {
    std::vector<std::pair<GroupCopier*, const Dataset*>> wanted;
    for (const auto& [name, dataset] : catalog.datasets) {
      if (!dataset.archive) continue;
      instants_[name] = end_of_time;
      for (const Group* group : groups_of(catalog, dataset)) {
        if (!is_unchanged(*group)) wanted.emplace_back(&copier_for(*group), &dataset);
      }
    }
    std::atomic<bool> agrees = true;
    TRY(in_parallel(wanted.size(), archive_threads_max, [&](std::size_t i) -> Result<> {
      const auto [copier, dataset] = wanted[i];
      TRY(copier->catch_up(true));
      const bool finished = copier->copy().config.finished();
      if (finished != (dataset->state == Dataset::State::finished)) agrees = false;
      return finished ? copier->take_digest(end_of_time) : Result<>();
    }));
    return agrees.load();
  }

  bool is_unchanged(const Group& group) const {
    const GroupCopy* copy = last_.find(group.id);
    if (copy == nullptr || !copy->config.finished()) return false;
    const Result<storage::Base> base = folder_.load<storage::Base>(group.id, copy->base);
    const auto has = [&](FileName name) { return folder_.has(group.id, name); };
    return base &&
           std::ranges::all_of(copy->log,
                               [&](const LogPiece& piece) { return has(piece.file.name); }) &&
           folder_.walk(group.id, *base, [&](const storage::FileRef& file) -> Result<> {
             if (has(file.name)) return {};
             return fail(Error{ErrorCode::not_found, {}});
           });
  }

  // Pieces are cut from the start, so all but the last are the same each time.
  Result<std::vector<Piece>> save_entries(const std::vector<SharedBytes>& entries) {
    std::vector<Piece> pieces;
    for (auto next = entries.begin(); next != entries.end();) {
      std::vector<SharedBytes> some;
      for (std::size_t bytes = 0; next != entries.end() && bytes < entries_piece_bytes; ++next) {
        bytes += some.emplace_back(*next).size();
      }
      pieces.push_back(TRY(folder_.put(directory_group, serialize(some))));
    }
    return pieces;
  }

  Result<Outcome> commit(const Catalog& catalog) {
    Manifest manifest{.cluster = admin_.cluster().id,
                      .taken_at = started_,
                      .entries = TRY(save_entries(admin_.entries())),
                      .entry_count = catalog.version};
    std::map<GroupId, std::set<std::string>> needed;
    for (auto& [id, copier] : copiers_) needed[id] = TRY(copier.take_stock());
    for (const Piece& piece : manifest.entries)
      needed[directory_group].insert(storage::file_name(piece.name));
    for (const auto& [name, dataset] : catalog.datasets) {
      manifest.datasets.push_back(
          {name, instants_.contains(name) ? instants_.at(name) : beginning_of_time});
      for (const Group* group : groups_of(catalog, dataset)) {
        const auto copier = copiers_.find(group->id);
        manifest.groups.push_back(copier != copiers_.end() ? copier->second.copy()
                                                           : *last_.find(group->id));
      }
    }
    TRY(folder_.commit(manifest));
    for (const auto& [id, names] : needed) TRY(folder_.keep_only(id, names));
    Outcome outcome = outcome_of(manifest, catalog);
    outcome.new_bytes = folder_.bytes_written();
    return outcome;
  }

  Admin& admin_;
  NodeCalls& calls_;
  BackupFolder& folder_;
  const Manifest last_;
  const Instant started_ = wall_now();
  std::map<GroupId, GroupCopier> copiers_;
  std::map<std::string, Instant> instants_;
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
  return Backup(*admin, *calls, *folder, last.value_or(Manifest())).run();
}

}  // namespace freezeframe::backup
