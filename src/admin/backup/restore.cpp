// The catalogue is replayed behind a mark that keeps everyone out. Then each replica gets its
// files, and starts from them as from its own disk. The mark goes once every digest is the
// backup's. The mark is on the whole cluster, or on the one dataset that is restored beside others.
#include <thread>

#include "admin/admin.h"
#include "admin/backup/contents.h"
#include "admin/backup/lost_span.h"
#include "admin/backup/node_calls.h"
#include "admin/backup/replica_files.h"
#include "admin/backup/restored_settings.h"
#include "admin/backup/tier_contents.h"
#include "admin/timing.h"
#include "base/check.h"
#include "base/overloaded.h"
#include "directory/decide.h"
#include "directory/placement.h"
#include "group/absences.h"
#include "history/shape.h"
#include "runtime/clock.h"

namespace freezeframe::backup {
namespace {

using directory::Edit;
using directory::Entry;

constexpr std::size_t threads_max = 48;
constexpr std::size_t chunk_bytes = 1 << 20;
// A lost cluster's frontier may have been ahead by its `max_skew`. No more than this is waited out.
constexpr Duration lead_max = 60s;

// From the cut on, or from where its stream had stalled, every sensor that had a gateway is without
// one.
std::vector<Absence> absences_in(const Config& config, Instant cut, Instant records_end,
                                 const FirstStamps& left_out) {
  std::vector<Absence> absences;
  std::set<SensorId> cut_off;
  // An absence is stored from a seal, and readers move its start to the sensor's last record in it.
  // If the restore leaves that record out, the sensor was still heard when its records end.
  const auto add = [&](const std::vector<SensorId>& sensors, const Hold& span) {
    Absence silent{{}, span.from, std::min(span.to, cut)};
    Absence heard{{}, std::max(span.from, records_end), silent.to};
    for (const SensorId sensor : sensors) {
      const auto first = left_out.find(sensor);
      (first != left_out.end() && first->second <= span.to ? heard : silent)
          .sensors.push_back(sensor);
    }
    for (Absence* each : {&silent, &heard}) {
      if (!each->sensors.empty() && each->from < each->to) absences.push_back(std::move(*each));
    }
    if (span.to > cut) cut_off.insert(sensors.begin(), sensors.end());
  };
  for (const Stream& stream : config.streams) {
    const Instant sealed = std::max(config.bound, stream.cut.seal);
    if (sealed >= cut) {
      cut_off.insert(stream.claims.begin(), stream.claims.end());
    } else if (!stream.claims.empty()) {
      absences.push_back({stream.claims, sealed});
    }
  }
  protocol::for_each_absence(config, add);
  const auto add_until_record = [&](const std::vector<SensorId>& sensors, const Hold& span) {
    if (span.from < cut)
      absences.push_back({sensors, span.from, span.to > cut ? end_of_time : span.to, true});
  };
  protocol::for_each_absence(config, add_until_record, true);
  if (!cut_off.empty()) absences.push_back({{cut_off.begin(), cut_off.end()}, cut});
  return absences;
}

void rename_dataset(Edit& edit, const std::string& name) {
  const Overloaded rename{[&](directory::PutDataset& put) { put.head.name = name; },
                          [&](directory::PutGroup& put) { put.group.dataset = name; },
                          [&](auto& other) {
                            if constexpr (requires { other.dataset; }) other.dataset = name;
                          }};
  std::visit(rename, edit);
}

// One with no sensors, such as a new cluster's `live`, gives way.
Result<> check_name_is_free(const Catalog& present, const std::string& name) {
  TRY(present.check_not_restoring());
  const Dataset* dataset = present.find(name);
  if (dataset == nullptr || dataset->restoring != 0 || dataset->sensors.empty()) return {};
  return fail(
      ErrorCode::unsafe,
      "'{0}' has sensors here. Restore beside it with `--dataset {0} --as NEW`, or drop it first",
      name);
}

// The datasets that were made behind the mark of a restore which has not ended.
Result<std::set<Life>> lives_of_open_restore(const std::vector<SharedBytes>& log) {
  std::set<Life> lives;
  bool is_open = false;
  for (const SharedBytes& encoded : log) {
    const Entry entry = TRY(deserialize<Entry>(encoded.span()));
    for (const Edit& edit : entry.edits) {
      if (const auto* mark = std::get_if<directory::SetRestoring>(&edit))
        is_open = mark->restore != 0;
    }
    lives.insert(Life{raw(entry.request)});
    if (!is_open) lives.clear();
  }
  return lives;
}

// The directory may have lost a group that the nodes still have, or that its anchor lists.
std::uint32_t id_above_all_in(const ClusterStatus& status) {
  std::uint32_t id = 0;
  for (const auto& [group, replicas] : status) {
    for (const auto& [node, replica] : replicas) {
      id = std::max(id, replica.free_group_id);
      if (!replica.config) continue;
      for (const GroupId listed : replica.config->settings.groups)
        id = std::max(id, raw(listed) + 1);
    }
  }
  return id;
}

// Likewise it may have lost all the sensors of a dataset, which would then be taken for unused.
Result<> check_none_hides_sensors(const Catalog& catalog, const ClusterStatus& status) {
  for (const auto& [id, replicas] : status) {
    const Group* group = catalog.find(id);
    const Dataset* dataset = group != nullptr ? catalog.find(group->dataset) : nullptr;
    const ReplicaStatus* best = best_informed(replicas);
    if (dataset == nullptr || catalog.is_restoring(*group) || !dataset->sensors.empty() ||
        best == nullptr || best->config->sensors_claimed == 0)
      continue;
    return fail(ErrorCode::unsafe,
                "'{}' has sensors that the catalogue does not show; see `freezeframe status`",
                dataset->name);
  }
  return {};
}

Edit drop_of(DatasetHead head) {
  head.state = Dataset::State::dropped;
  return directory::PutDataset{std::move(head)};
}

class Restore {
 public:
  // Given a name, it restores the backup's only dataset under that, beside the cluster's others.
  Restore(Admin& admin, NodeCalls& calls, Contents backup, std::string beside = {},
          bool loses = false, std::optional<TiersTime> tiers_time = {})
      : admin_(admin),
        calls_(calls),
        backup_(std::move(backup)),
        beside_(std::move(beside)),
        loses_(loses),
        tiers_time_(tiers_time) {}

  // The directory may have an entry of it.
  bool has_begun() const { return has_begun_; }

  // A record from before then would be late.
  Uptime lost_span_ends() const { return lost_span_ends_; }

  Result<Outcome> run() {
    Outcome outcome = outcome_of(*backup_.folder, backup_.manifest, backup_.catalog);
    std::ranges::copy(backup_.warnings, std::back_inserter(outcome.warnings));
    TRY(make_cuts());
    TRY(beside_.empty() ? at_one_version(&Restore::begin) : begin_beside());
    for (const Entry& entry : backup_.entries) TRY(replay(entry));
    catalog_ = *admin_.cached();
    // The answer to the last change may come with later ones, which have dropped these datasets.
    const Dataset* restored = catalog_.find(beside_);
    if ((restored != nullptr ? restored->restoring : catalog_.restoring) != id_)
      return fail(ErrorCode::unsafe, "someone else is restoring the cluster");
    if (loses_) TRY(mark_lost_span(outcome.datasets.front()));
    Entry last = TRY(keep_history(outcome));
    TRY(directory::apply_entry(last, catalog_));

    const std::vector<GroupCopy>& groups = backup_.manifest.groups;
    constexpr std::size_t copies = directory::roster_size;
    TRY(in_parallel(groups.size(), threads_max / copies,
                    [&](std::size_t i) { return seed(groups[i]); }));
    TRY(in_parallel(groups.size(), threads_max / copies,
                    [&](std::size_t i) { return start(groups[i]); }));

    if (beside_.empty()) {
      last.edits.emplace_back(directory::SetRestoring{});
    } else {
      DatasetHead head = catalog_.datasets.at(beside_);
      head.restoring = 0;
      last.edits = {directory::PutDataset{std::move(head)}};
      outcome.datasets.front().name = beside_;
    }
    TRY(submit(
        RestoreEntry{.restore = id_, .entry = SharedBytes(serialize(last)), .beside = beside_}));
    await_labels(outcome);
    return outcome;
  }

 private:
  Result<> submit(RestoreEntry change) {
    change.level = own_level;
    return admin_.change(std::move(change));
  }

  // A change of labels that the backup's groups had not heard of gets its instant only now, and
  // reads wait for that. The restore is whole even if this gives up.
  void await_labels(const Outcome& outcome) {
    for (const Outcome::Dataset& restored : outcome.datasets) {
      const CatalogPtr catalog = admin_.cached();
      const Dataset* dataset = catalog->find(restored.name);
      if (dataset == nullptr || dataset->unfixed_changes.empty()) continue;
      std::vector<SensorId> sensors;
      sensors.reserve(dataset->unfixed_changes.size());
      for (const std::size_t place : dataset->unfixed_changes)
        sensors.push_back(dataset->label_changes[place].sensor);
      std::ranges::sort(sensors);
      std::ignore = admin_.await_labels(restored.name, sensors);
    }
  }

  // `step` checks a catalogue, and asks for an entry that the directory takes only at that version.
  // So nothing can come between the two, such as a writer's first sensor.
  Result<> at_one_version(Result<> (Restore::*step)(const Catalog&)) {
    const Uptime deadline = steady_now() + Admin::default_patience;
    for (CatalogPtr present = TRY(admin_.catalog(Admin::default_patience));;) {
      Result<> begun = (this->*step)(*present);
      if (begun || begun.error().code != ErrorCode::unsafe || steady_now() > deadline) return begun;
      const std::uint64_t tried = present->version;
      present = TRY(admin_.catalog(Admin::default_patience));
      if (present->version == tried) return begun;
    }
  }

  // Only a dataset that the backup has gives way; and a new cluster's `live`, unless the operator
  // has chosen other datasets.
  bool replaces(const std::string& name) const {
    const auto is_of_it = [&](const Edit& edit) { return dataset_in(edit) == name; };
    return backup_.catalog.find(name) != nullptr ||
           (name == "live" && std::ranges::any_of(backup_.entries, [&](const Entry& entry) {
              return std::ranges::any_of(entry.edits, is_of_it);
            }));
  }

  Result<> begin(const Catalog& present) {
    const std::set<Life> unfinished = TRY(lives_of_open_restore(admin_.entries()));
    Entry entry{.edits{directory::SetRestoring{id_}}};
    staying_.clear();
    for (const auto& [name, dataset] : present.datasets) {
      if (present.restoring == 0 && !dataset.sensors.empty()) {
        return fail(ErrorCode::unsafe,
                    "a restore needs a new cluster, and '{}' has sensors here. Drop it first, if "
                    "it is of no use, or restore one --dataset beside it",
                    name);
      }
      if (unfinished.contains(dataset.life) || replaces(name)) {
        entry.edits.push_back(drop_of(dataset));
      } else {
        staying_.insert(name);
      }
    }
    const ClusterStatus status = admin_.status();
    TRY(check_none_hides_sensors(present, status));
    TRY(choose_rosters(present, status));
    renumber_.offset = std::max(directory::next_group_id(present), free_group_id_);
    return submit(RestoreEntry{id_, SharedBytes(serialize(entry)), present.version});
  }

  // The first entry of a restore that was killed may yet arrive, and take the name first.
  Result<> take_the_name(const Catalog& present) {
    TRY(check_name_is_free(present, beside_));
    if (present.find(beside_) != nullptr) {
      const Entry entry{.edits{drop_of(*TRY(directory::dataset_to_drop(present, beside_)))}};
      TRY(submit(RestoreEntry{id_, SharedBytes(serialize(entry)), present.version}));
    }
    renumber_.offset = std::max(directory::next_group_id(*admin_.cached()), free_group_id_) -
                       raw(rosters_.begin()->first);
    Result<> begun = replay(backup_.entries.front());
    has_begun_ = begun || begun.error().code != ErrorCode::unsafe;
    return begun;
  }

  // Its first entry has all its groups, so that nobody else takes their ids meanwhile.
  Result<> begin_beside() {
    const CatalogPtr present = TRY(admin_.catalog(Admin::default_patience));
    TRY(check_name_is_free(*present, beside_));
    const Dataset& dataset = backup_.catalog.datasets.begin()->second;
    const Instant own_clock = wall_now();
    time_told_ = steady_now();
    const ClusterStatus status = admin_.status();
    if (loses_)
      time_ = TRY(latest_present(status, own_clock, backup_.uploaded_through - dataset.max_skew));
    if (loses_ && tiers_time_)
      lead_ = TRY(checked_against(*tiers_time_, time_, time_told_)) - time_;
    TRY(choose_rosters(*present, status));
    ClusterStatus replaced = status;
    std::erase_if(replaced, [&](const auto& each) {
      return present->find(each.first) == nullptr || present->find(each.first)->dataset != beside_;
    });
    TRY(check_none_hides_sensors(*present, replaced));

    std::vector<Entry>& entries = backup_.entries;
    entries.erase(entries.begin(),
                  entries.begin() + static_cast<std::ptrdiff_t>(entries_before(dataset, entries)));
    for (Entry& entry : entries) {
      std::erase_if(entry.edits,
                    [&](const Edit& edit) { return dataset_in(edit) != dataset.name; });
      std::erase_if(entry.recovered, [&](GroupId group) { return !rosters_.contains(group); });
    }
    CHECK(!entries.empty(), "a dataset's life is the id of its first entry");
    directory::Edits& first = entries.front().edits;
    for (const auto& [id, roster] : rosters_)
      first.insert(first.begin(), directory::PutGroup{{id, dataset.name}});
    TRY(at_one_version(&Restore::take_the_name));
    entries.erase(entries.begin());
    return {};
  }

  Result<> mark_lost_span(Outcome::Dataset& restored) {
    DatasetHead head = catalog_.datasets.at(beside_);
    restored.lost_through = time_ + (steady_now() - time_told_) + lead_ + head.max_skew;
    lost_span_ends_ =
        steady_now() + lead_ + std::min(head.max_skew, lead_max) + timing::answer_wait;
    head.lost.push_back({restored.at, *restored.lost_through});
    ++head.settings_version;
    return directory::apply_entry({.edits{directory::PutDataset{std::move(head)}}}, catalog_);
  }

  const Dataset& restored_as(const std::string& old_name) const {
    return catalog_.datasets.at(beside_.empty() ? old_name : beside_);
  }

  // Spares stay spare while other nodes are as far apart, and live groups choose first.
  Result<> choose_rosters(const Catalog& present, const ClusterStatus& status) {
    const std::set<NodeId> running = admin_.running(directory::nodes_of(present));
    GroupStatus releases;
    for (const NodeId node : running)
      releases[node] = TRY(calls_.status(node, directory_group, AskStatus{.measures_room = true}));
    // U1. The files may have any format that their group's level allowed.
    FeatureLevel needed{};
    for (const GroupCopy& group : backup_.manifest.groups)
      needed = std::max(needed, group.config.level);
    TRY(check_have_level(needed, releases));
    free_group_id_ =
        std::max(id_above_all_in(status), id_above_all_in({{directory_group, releases}}));
    if (running.size() < directory::roster_size) {
      return fail(ErrorCode::unavailable, "a restore needs three running nodes");
    }
    const std::set<NodeId> in_use =
        present.restoring == 0 ? directory::nodes_in_use(present) : running;
    std::vector<GroupId> groups;
    for (const auto& [id, group] : backup_.catalog.groups) {
      if (id != directory_group) groups.push_back(id);
    }
    std::stable_partition(groups.begin(), groups.end(),
                          [&](GroupId id) { return !dataset_of(id).archive; });
    Catalog staying{.racks = present.racks, .hosts = present.hosts};
    for (const auto& [id, group] : present.groups) {
      if (beside_.empty() || id == directory_group || group.dataset == beside_) continue;
      staying.groups.emplace(id, group);
      staying.datasets.insert(*present.datasets.find(group.dataset));
    }
    const std::vector<Nodes> rosters =
        directory::choose_rosters(staying, running, groups.size(), in_use);
    for (std::size_t i = 0; i < groups.size(); ++i) rosters_[groups[i]] = rosters[i];
    // The files of an interrupted restore are about to go. The nodes still keep some room back.
    const Dataset* namesake = present.find(beside_);
    if (present.restoring != 0 || (namesake != nullptr && namesake->restoring != 0)) return {};
    return check_room(releases);
  }

  Result<> check_room(const GroupStatus& nodes) const {
    if (!backup_.folder->has_history_files()) return {};
    std::map<NodeId, std::uint64_t> needed;
    for (const GroupCopy& group : backup_.manifest.groups) {
      for (const NodeId node : rosters_.at(group.id))
        needed.try_emplace(node, 2 * HistoryShape().reserve_bytes).first->second += group.bytes;
    }
    for (const auto& [node, bytes] : needed) {
      const std::optional<NodeFacts>& facts = nodes.at(node).node;
      if (!facts || facts->free_bytes >= bytes) continue;
      return fail(ErrorCode::unsafe, "{} has {} MB free, and the restore needs {} MB there",
                  name_of(node), facts->free_bytes >> 20, (bytes >> 20) + 1);
    }
    return {};
  }

  const Dataset& dataset_of(GroupId old) const {
    return *backup_.catalog.find(backup_.catalog.find(old)->dataset);
  }

  const DatasetCut& cut_of(const std::string& dataset) const {
    return *std::ranges::find(backup_.manifest.datasets, dataset, &DatasetCut::name);
  }

  Result<> make_cuts() {
    for (const auto& [name, dataset] : backup_.catalog.datasets) {
      const DatasetCut& taken = cut_of(name);
      Cut& cut =
          cuts_[name] = {taken.rest_is_lost ? taken.at : taken.reach(), dataset.sensors.size()};
      for (const Sensor& sensor : dataset.sensors) {
        if (!dataset.archive && !sensor.former_groups.empty()) cut.moved[sensor.id];
      }
      std::vector<const GroupCopy*> groups;
      for (const GroupId id : dataset.groups) {
        if (const GroupCopy* group = backup_.manifest.find(id)) groups.push_back(group);
      }
      TRY(count_moved(*backup_.folder, groups, cut));
    }
    return {};
  }

  // A backup has all the files, and the pins at its dataset's sources are not this one's.
  void translate(DatasetHead& head) const {
    for (GroupId& group : head.groups) group = renumber_(group);
    head.restoring = beside_.empty() ? 0 : id_;
    head.tier_sources.clear();
    if (backup_.tier.empty()) return;
    head.tier = backup_.tier;
    head.tier_sources = backup_.catalog.datasets.begin()->second.tier_sources;
    head.tier_sources.insert(head.tier_sources.begin(), backup_.source);
  }

  // Returns false for what concerned only the old cluster's machines.
  bool translate(Edit& edit) {
    if (staying_.contains(dataset_in(edit))) return false;  // The backup's namesake was dropped.
    if (auto* put = std::get_if<directory::PutGroup>(&edit)) {
      Group& group = put->group;
      if (group.id == directory_group) return false;
      const Nodes& roster = rosters_[group.id];  // Empty for one that a later entry drops.
      group = {.id = renumber_(group.id),
               .dataset = group.dataset,
               .state = group.state,
               .roster{roster.begin(), roster.end()},
               .removed = group.removed,
               .sensor_class = group.sensor_class};
    } else if (auto* dataset = std::get_if<directory::PutDataset>(&edit)) {
      translate(dataset->head);
      if (auto& known = dataset->labels_known) known->group = renumber_(known->group);
    } else if (auto* added = std::get_if<directory::AddSensors>(&edit)) {
      for (directory::SensorFacts& facts : added->sensors) facts.group = renumber_(facts.group);
    } else if (auto* sensor = std::get_if<directory::PutSensor>(&edit)) {
      sensor->facts.group = renumber_(sensor->facts.group);
    }
    if (!beside_.empty()) rename_dataset(edit, beside_);
    return !is_one_of<PutNodes, directory::SetRestoring>(edit);
  }

  Result<> replay(Entry entry) {
    for (Edit& edit : std::exchange(entry.edits, {})) {
      if (translate(edit)) entry.edits.push_back(std::move(edit));
    }
    for (GroupId& group : entry.recovered) group = renumber_(group);
    if (entry.edits.empty() && entry.recovered.empty()) return {};
    RestoreEntry change{id_, SharedBytes(serialize(entry)), {}, true, beside_};
    if (!std::exchange(has_begun_, true) && !beside_.empty())
      change.begins_at = admin_.cached()->version;
    return submit(std::move(change));
  }

  Result<Entry> keep_history(Outcome& outcome) const {
    Entry entry;
    for (Outcome::Dataset& restored : outcome.datasets) {
      const DatasetHead& before = restored_as(restored.name);
      DatasetHead head = TRY(settings_that_keep(backup_, before, restored));
      if (serialize(head) == serialize(before)) continue;
      ++head.settings_version;
      entry.edits.emplace_back(directory::PutDataset{std::move(head)});
    }
    return entry;
  }

  Result<> seed(const GroupCopy& group) {
    const Dataset& dataset = dataset_of(group.id);
    const auto send = [&](NodeId node, SeedFile file, ByteSpan bytes) -> Result<> {
      for (std::size_t offset = 0; offset < bytes.size(); offset += chunk_bytes) {
        const ByteSpan part = bytes.subspan(offset, std::min(chunk_bytes, bytes.size() - offset));
        const Seed chunk{calls_.next_serial(), file, offset, bytes.size(), SharedBytes(part)};
        const Seeded seeded = TRY(calls_.call<CopyMessage, Seeded>(
            node, {renumber_(group.id), chunk}, timing::disk_patience,
            [&](const Seeded& each) { return each.serial == chunk.serial; }));
        if (seeded.error)
          return fail(seeded.error->code, "{}: {}", name_of(node), seeded.error->message);
      }
      return {};
    };
    const Nodes& roster = rosters_.at(group.id);
    const auto send_to_all = [&](SeedFile file, ByteSpan bytes) {
      return in_parallel(roster.size(), roster.size(),
                         [&](std::size_t i) { return send(roster[i], file, bytes); });
    };
    return make_replica_files(*backup_.folder, group, cuts_.at(dataset.name), renumber_,
                              send_to_all);
  }

  Result<Config> first_config_of(const GroupCopy& group) const {
    const Dataset& dataset = restored_as(dataset_of(group.id).name);
    Config config = first_config(
        rosters_.at(group.id), directory::settings_for(dataset, renumber_(group.id)),
        dataset.archive ? group.config.bound : cut_of(dataset_of(group.id).name).reach());
    config.streams = group.config.streams;
    config.streams_opened = group.config.streams_opened;
    config.forgotten = group.config.forgotten;
    config.revisions_from = group.config.revisions_from;
    config.given_up = group.config.given_up;
    if (!dataset.archive) {
      const Cut& cut = cuts_.at(dataset_of(group.id).name);
      config.absences = absences_in(group.config, config.bound, cut.at,
                                    TRY(first_left_out(*backup_.folder, group, cut)));
    }
    config.absences_unknown = group.config.absences_unknown;
    protocol::pack_absences(config);
    if (loses_) config.bound = dataset.lost.back().through;
    for (const GivenUp& span : config.given_up) config.bound = std::max(config.bound, span.through);
    for (Stream& stream : config.streams) stream.claims.clear();
    return config;
  }

  Result<> start(const GroupCopy& group) {
    const GroupId id = renumber_(group.id);
    const Create create{TRY(first_config_of(group))};
    const Uptime deadline = steady_now() + timing::disk_patience;
    for (Nodes waiting = create.config.roster; !waiting.empty();
         std::this_thread::sleep_for(timing::poll_pause)) {
      for (const NodeId node : std::exchange(waiting, {})) {
        const Result<ReplicaStatus> status = calls_.status(node, id, create);
        if (status && is_verified(*status)) continue;
        waiting.push_back(node);
        if (steady_now() < deadline) continue;
        return fail(ErrorCode::unavailable, "{} does not start on {}: {}", describe_group(id),
                    name_of(node), status ? status->trouble : status.error().message);
      }
    }
    if (!group.digest) return {};
    const std::string& name = dataset_of(group.id).name;
    for (const NodeId node : create.config.roster) {
      const DigestSum digest = TRY(calls_.digest(node, id, cut_of(name).at));
      if (digest == *group.digest) continue;
      return fail(
          ErrorCode::mismatch,
          "{} of '{}' has another digest on {} than when it was backed up: {} records, for {}",
          describe_group(id), name, name_of(node), digest.records, group.digest->records);
    }
    return {};
  }

  Admin& admin_;
  NodeCalls& calls_;
  Contents backup_;
  const std::string beside_;
  const bool loses_;  // The instants from the cut to the present become `lost`.
  const std::optional<TiersTime> tiers_time_;
  Duration lead_{};  // Of the old cluster's clocks.
  bool has_begun_ = false;
  Instant time_;  // The present, as of `time_told_`.
  Uptime time_told_;
  Uptime lost_span_ends_ = steady_now();
  std::set<std::string> staying_;  // Datasets that a restore of the whole cluster leaves alone.
  const std::uint64_t id_ = random_seed() | 1U;
  std::uint32_t free_group_id_ = 0;
  Renumbering renumber_;
  std::map<std::string, Cut> cuts_;   // By dataset.
  std::map<GroupId, Nodes> rosters_;  // By each group's old id.
  Catalog catalog_;                   // As it will be.
};

struct Links {
  std::unique_ptr<Admin> admin;
  std::unique_ptr<NodeCalls> calls;
  CatalogPtr present;

  static Result<Links> to(const std::string& cluster_file) {
    Links links;
    links.admin = TRY(Admin::connect(cluster_file, Role::admin));
    links.admin->keep_entries();
    links.calls = TRY(NodeCalls::connect(links.admin->cluster()));
    links.present = TRY(links.admin->catalog(Admin::default_patience));
    return links;
  }
};

Result<Outcome> restore_backup(const std::string& cluster_file, const std::filesystem::path& from,
                               const Choice& choice) {
  Contents backup = TRY(Contents::open(from));
  std::vector<EarlierCopy> copies = TRY(backup.choose(choice));
  const auto [admin, calls, present] = TRY(Links::to(cluster_file));
  std::string beside = choice.new_name;
  if (beside.empty() && choice.datasets.size() == 1 && backup.catalog.datasets.size() == 1 &&
      present->restoring == 0) {
    beside = choice.datasets.front();
  }
  if (!beside.empty() && backup.catalog.datasets.size() != 1)
    return fail(ErrorCode::usage, "only one dataset at a time can be restored beside others");
  Outcome outcome = TRY(Restore(*admin, *calls, std::move(backup), beside).run());
  outcome.changed = std::move(copies);
  return outcome;
}

Result<Outcome> restore_tier(const std::string& cluster_file, const std::string& url,
                             const Choice& choice) {
  TierContents tier = TRY(TierContents::open(url));
  std::vector<TierContents::Point> points = TRY(tier.choose(choice));
  const Links links = TRY(Links::to(cluster_file));
  const auto name_for = [&](const auto& point) {
    return choice.new_name.empty() ? point.name : choice.new_name;
  };
  // An interrupted restore of several goes on with those that are left.
  const auto is_done = [&](const TierContents::Point& point) {
    const Dataset* dataset = links.present->find(name_for(point));
    return dataset != nullptr && dataset->restoring == 0 && !dataset->tier_sources.empty() &&
           (dataset->life == point.life || dataset->tier_sources.front().life == point.life);
  };
  if (!std::ranges::all_of(points, is_done)) std::erase_if(points, is_done);
  for (const TierContents::Point& point : points)
    TRY(check_name_is_free(*links.present, name_for(point)));

  Outcome outcome;
  Uptime writable_at = steady_now();
  for (const TierContents::Point& point : points) {
    Result<Contents> contents = tier.take(point, choice.salvage);
    if (!contents) {
      if (points.size() == 1 || !tier::is_a_loss(contents.error())) return fail(contents.error());
      outcome.warnings.push_back(
          fmt::format("'{}' is not restored: {}.", point.name, contents.error().message));
      outcome.failure = {ErrorCode::mismatch, "the tier has lost a part of a cut"};
      continue;
    }
    const TierSource source = contents->source;
    Restore restore(*links.admin, *links.calls, std::move(*contents), name_for(point),
                    !choice.salvage, tier.time(point, source));
    Result<Outcome> one = restore.run();
    if (!one && !restore.has_begun()) tier.give_back(source);
    if (!one) return one;
    outcome.datasets.push_back(std::move(one->datasets.front()));
    outcome.bytes += one->bytes;
    std::ranges::move(one->warnings, std::back_inserter(outcome.warnings));
    writable_at = std::max(writable_at, restore.lost_span_ends());
  }
  std::this_thread::sleep_for(writable_at - steady_now());
  return outcome;
}

}  // namespace

Result<Outcome> restore(const std::string& cluster_file, const std::filesystem::path& from,
                        const Choice& choice) {
  if (!choice.new_name.empty() && choice.datasets.size() != 1)
    return fail(ErrorCode::usage, "--as needs exactly one --dataset");
  if (choice.salvage &&
      (choice.new_name.empty() || !is_url(from.native()) || !choice.copies.empty()))
    return fail(ErrorCode::usage, "--salvage needs a tier and --as, and takes no --copy");
  return is_url(from.native()) ? restore_tier(cluster_file, from, choice)
                               : restore_backup(cluster_file, from, choice);
}

}  // namespace freezeframe::backup
