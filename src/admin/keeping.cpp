// Holds and retention: a command succeeds only once the replicas have said what they keep.
#include "admin/admin.h"
#include "admin/directory_link.h"
#include "admin/tiers.h"
#include "admin/timing.h"
#include "base/fail.h"
#include "base/object_store.h"
#include "directory/decide.h"
#include "directory/hold_margins.h"
#include "directory/placement.h"
#include "group/unfetched.h"
#include "history/upkeep/rollup_writer.h"
#include "log/spans.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

bool is_bound(const ReplicaStatus& replica, std::uint64_t version) {
  return replica.config && replica.intact && replica.keeping &&
         replica.keeping->settings_version >= version;
}

// Versions do not show it: a directory that was recovered from an old disk gives them out again.
bool keeps_as(const GroupStatus& status, const Dataset* dataset, GroupId group) {
  const ReplicaStatus* best = best_informed(status);
  if (best == nullptr || dataset == nullptr) return false;
  const Settings wanted = directory::settings_for(*dataset, group);
  const Settings& held = best->config->settings;
  return held.retention == wanted.retention && held.holds == wanted.holds &&
         directory::rollups_last(held) == directory::rollups_last(wanted);
}

// A replica that is away deletes only what had outlived the old settings when they ended, and gets
// any held span back from this majority (E4).
bool is_bound(const GroupStatus& status, bool awaits_all) {
  const ReplicaStatus* best = best_informed(status);
  if (best == nullptr) return false;
  Nodes bound;
  for (const auto& [node, replica] : status) {
    if (is_bound(replica, best->config->settings.version)) bound.push_back(node);
  }
  return best->config->is_majority(bound) && (!awaits_all || bound.size() == status.size());
}

// The instant after which every group's rollups have this step. Empty if no group had another.
std::optional<Instant> start_of_step(const Dataset& dataset, Duration step,
                                     const ClusterStatus& status) {
  std::optional<Instant> start;
  for (const auto& [group, replicas] : status) {
    const ReplicaStatus* best = best_informed(replicas);
    if (best == nullptr || std::ranges::count(dataset.groups, group) == 0) continue;
    for (const FormerRollup& former : storage::ends_of_former_steps(best->config->former_rollups)) {
      if (former.step != step) start = std::max(start, std::optional(former.due_through));
    }
  }
  return start;
}

storage::Spans not_held_by(const ReplicaStatus& replica) {
  return storage::either(replica.keeping.value_or(Keeping()).lacking, unfetched_by(replica));
}

// What none of the replicas that have the latest settings keeps of their holds. One that has yet to
// fetch a span shows neither that it is kept nor that it is gone.
storage::Spans gone_from(const GroupStatus& status) {
  storage::Spans on_none{{beginning_of_time, end_of_time}};
  storage::Spans deleted;
  for (const auto& [node, replica] : status) {
    if (!is_bound(replica, best_informed(status)->config->settings.version)) continue;
    on_none = storage::common(on_none, not_held_by(replica));
    deleted = storage::either(deleted, replica.keeping->lacking);
  }
  return storage::common(on_none, deleted);
}

storage::Spans parts_in(const Hold& hold, storage::Spans spans) {
  std::erase_if(spans, [&](const Hold& span) {
    return span.to <= hold.from || span.from >= std::max(hold.to, hold.from + 1ns);
  });
  return spans;
}

// E3. A span that only one replica still has is on its way to the others (E4).
bool is_kept_or_gone(const GroupStatus& status, const Hold& hold) {
  const Config& config = *best_informed(status)->config;
  Nodes keepers;
  for (const auto& [node, replica] : status) {
    if (is_bound(replica, config.settings.version) &&
        parts_in(hold, not_held_by(replica)).empty()) {
      keepers.push_back(node);
    }
  }
  return config.is_majority(keepers) || !parts_in(hold, gone_from(status)).empty();
}

// They need not be verified: full disks may prevent that, and this is the way to free them.
bool keeps_at_least(const GroupStatus& status, Duration retention) {
  Settings latest;
  for (const auto& [node, replica] : status) {
    if (replica.config && replica.config->settings.version >= latest.version)
      latest = replica.config->settings;
  }
  return status.size() > directory::roster_size / 2 &&
         latest.retention.value_or(Duration::max()) >= retention;
}

// S6. Release 0.8.0 would drop the setting.
Result<> check_all_can_trust_disks(Admin& admin) {
  for (const auto& [group, status] : admin.status())
    TRY(check_have_level(FeatureLevel::release_0_9, status));
  return {};
}

}  // namespace

// The catalogue does not show it: a group may never have heard that its retention was lengthened.
Result<> Admin::check_none_keeps_less(const Dataset& dataset, Duration retention) {
  if (dataset.least_retention >= retention) return {};
  std::map<GroupId, Nodes> unsure;
  for (const GroupId id : dataset.groups) unsure[id] = replicas_of(cached()->groups.at(id));
  const Result<> heard = await_catalog("asking the groups", [&](const Catalog& /*latest*/) {
    for (const auto& [id, status] :
         link_->poll(unsure, AskStatus{}, directory::timing::brief_wait)) {
      if (keeps_at_least(status, retention)) unsure.erase(id);
    }
    return unsure.empty();
  });
  if (heard) return {};
  return fail(
      ErrorCode::unavailable,
      "nothing was changed: {} does not show that it keeps {} at present, and so might go on "
      "deleting sooner; see `freezeframe status`",
      describe_group(unsure.begin()->first), describe_duration(retention));
}

Result<std::vector<Hold>> Admin::await_keeping(const std::string& dataset,
                                               const std::optional<Hold>& added) {
  const CatalogPtr catalog = cached();
  const Dataset& wanted = *TRY(catalog->dataset(dataset));
  std::map<GroupId, Nodes> unsure;
  for (const GroupId id : wanted.groups) unsure[id] = replicas_of(catalog->groups.at(id));
  TRY(await_settings(dataset));
  const Uptime stragglers_until = link_->now().steady + timing::answer_wait;
  std::vector<Hold> lacking;
  TRY(await_catalog(
      fmt::format("telling the replicas of '{}'", dataset), [&](const Catalog& latest) {
        for (const auto& [id, status] :
             link_->poll(unsure, AskStatus{}, directory::timing::brief_wait)) {
          if (!(keeps_as(status, &wanted, id) || keeps_as(status, latest.find(dataset), id)) ||
              !is_bound(status, link_->now().steady < stragglers_until) ||
              (added && !is_kept_or_gone(status, *added))) {
            continue;
          }
          unsure.erase(id);
          std::ranges::copy(gone_from(status), std::back_inserter(lacking));
        }
        return unsure.empty();
      }));
  return lacking;
}

Result<> Admin::set_dataset(const std::string& name, const DatasetOptions& options) {
  if (options.trusts_disks) {
    TRY(check_all_can_trust_disks(*this));
    DatasetOptions rest = options;
    rest.trusts_disks.reset();
    TRY(set_dataset(name, rest));
    TRY(set_options(name, {.trusts_disks = options.trusts_disks}));
    return await_catalog("telling the directory's replicas", [this](const Catalog& latest) {
      ClusterStatus status =
          link_->poll({{directory_group, replicas_of(*latest.find(directory_group))}}, AskStatus{},
                      directory::timing::brief_wait);
      const ReplicaStatus* best = best_informed(status[directory_group]);
      return best != nullptr &&
             best->config->settings.trusts_disks == directory_trusts_disks(latest);
    });
  }
  if (!options.tier && !options.local_retention) return set_options(name, options);
  const CatalogPtr before = TRY(catalog());
  const Dataset& dataset = *TRY(before->dataset(name));
  std::string url = options.tier.value_or(dataset.tier);
  if (!url.empty()) url = TRY(StoreUrl::parse(url)).text();
  DatasetOptions whole = options;
  const bool leaves = !dataset.tier.empty() && url != dataset.tier;
  if (leaves) {
    TRY(prepare_to_leave_tier(*this, dataset));
    if (!url.empty() && !whole.local_retention)
      whole.local_retention.emplace(dataset.local_retention);
  }
  if (Result<> done = set_options(name, whole); !done) {
    const Dataset* present = cached()->find(name);
    if (leaves && dataset.local_retention && present != nullptr && present->tier == dataset.tier)
      TRY(stay_with_tier(*this, dataset));
    return done;
  }
  return url.empty() ? Result<>() : try_tier(name);
}

Result<> Admin::try_tier(const std::string& dataset) {
  const std::string trouble = TRY(await_tier(*this, dataset));
  if (!trouble.empty()) notice_(fmt::format("The change is saved, but {}.", trouble));
  return {};
}

Result<> Admin::set_options(const std::string& name, const DatasetOptions& options) {
  if (!options.retention && !options.rollup && !options.rollup_retention) {
    TRY(change(SetDataset{name, options}));
    return await_settings(name);
  }
  const CatalogPtr before = TRY(catalog());
  const Dataset* dataset = before->find(name);
  const bool shortens =
      dataset != nullptr && options.retention &&
      options.retention->value_or(Duration::max()) < dataset->retention.value_or(Duration::max());
  if (shortens && !dataset->archive) TRY(check_none_keeps_less(*dataset, **options.retention));
  TRY(change(SetDataset{name, options}));
  if (shortens) {
    if (const Result<> told = await_settings(name); !told) {
      notice_(fmt::format("The change is saved, but {}.", told.error().message));
      return {};
    }
  } else if (const Result<std::vector<Hold>> told = await_keeping(name); !told) {
    return fail(told.error().code,
                "the change is saved, but the old retention may still delete: {}",
                told.error().message);
  }
  const std::optional<Duration> step = options.rollup.value_or(std::nullopt);
  if (dataset == nullptr || !step) return {};
  if (const std::optional<Instant> start = start_of_step(*dataset, *step, status())) {
    notice_(fmt::format(
        "The step of {} applies to records after {}. Earlier ones may have a former step.",
        format_duration(*step), format_instant(*start)));
  }
  return {};
}

Result<> Admin::add_trigger(const AddTrigger& adding, std::span<const std::string> classes) {
  TRY(change(adding));
  const CatalogPtr catalog = cached();
  const Dataset& dataset = *TRY(catalog->dataset(adding.dataset));
  std::set<GroupId> watched;
  for (const GroupId group : dataset.groups) {
    if (dataset.retention && dataset.is_in(classes, group)) watched.insert(group);
  }
  const Result<> told = await_settings(dataset.name, watched);
  if (told) return {};
  return fail(told.error().code,
              "the trigger is saved, but the retention may not yet wait for it: {}",
              told.error().message);
}

Result<std::uint32_t> Admin::add_hold(const AddHold& hold) {
  if (hold.to < hold.from) return fail(ErrorCode::usage, "the hold ends before it begins");
  EventHold kept;
  directory::set_span(kept, {hold.from, hold.to}, directory::hold_lead);
  TRY(change(AddHold{hold.dataset, kept.from, kept.to, hold.why, kept.lead, kept.trail}));
  const CatalogPtr catalog = cached();
  std::uint32_t id = 0;
  for (const EventHold& each : TRY(catalog->dataset(hold.dataset))->holds) {
    // The directory may have lengthened its margin already.
    if (each.from <= kept.from && each.to == kept.to && each.why == hold.why) id = each.id;
  }
  const Hold added{hold.from, hold.to};
  const storage::Spans gone = parts_in(added, TRY(await_keeping(hold.dataset, added)));
  if (!gone.empty()) {
    TRY(change(DropHold{hold.dataset, id}));
    return fail(ErrorCode::expired, "no hold was added, because its start is gone: {} has expired",
                format_instant(std::max(gone.front().from, hold.from)));
  }
  return id;
}

}  // namespace freezeframe
