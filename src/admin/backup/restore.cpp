// The catalogue is replayed behind a mark that keeps everyone out. Then each replica gets its
// files, and starts from them as from its own disk. The mark goes once every digest is the
// backup's.
#include <thread>

#include "admin/admin.h"
#include "admin/backup/contents.h"
#include "admin/backup/node_calls.h"
#include "admin/backup/replica_files.h"
#include "admin/timing.h"
#include "base/overloaded.h"
#include "directory/decide.h"
#include "directory/placement.h"
#include "runtime/clock.h"

namespace freezeframe::backup {
namespace {

using directory::Edit;
using directory::Entry;

constexpr std::size_t threads_max = 48;
constexpr std::size_t chunk_bytes = 1 << 20;

// From the cut on, or from where its stream had stalled, every sensor that had a gateway is without
// one.
std::vector<Absence> absences_in(const Config& config, Instant cut) {
  std::vector<Absence> absences;
  std::set<SensorId> cut_off;
  for (const Stream& stream : config.streams) {
    const Instant sealed = std::max(config.bound, stream.cut.seal);
    if (sealed >= cut) {
      cut_off.insert(stream.claims.begin(), stream.claims.end());
    } else if (!stream.claims.empty()) {
      absences.push_back({stream.claims, sealed});
    }
  }
  for (const Absence& absence : config.absences) {
    if (absence.to > cut) cut_off.insert(absence.sensors.begin(), absence.sensors.end());
    if (absence.from < cut)
      absences.push_back({absence.sensors, absence.from, std::min(absence.to, cut)});
  }
  if (!cut_off.empty()) absences.push_back({{cut_off.begin(), cut_off.end()}, cut});
  return absences;
}

class Restore {
 public:
  Restore(Admin& admin, NodeCalls& calls, Contents backup)
      : admin_(admin), calls_(calls), backup_(std::move(backup)) {}

  Result<Outcome> run() {
    Outcome outcome = outcome_of(*backup_.folder, backup_.manifest, backup_.catalog);
    TRY(make_cuts());
    TRY(begin());
    for (Entry& entry : backup_.entries) TRY(replay(std::move(entry)));
    catalog_ = *admin_.cached();
    // The answer to the last change may come with later ones, which have dropped these datasets.
    if (catalog_.restoring != id_)
      return fail(ErrorCode::unsafe, "someone else is restoring the cluster");
    Entry last = TRY(hold_history(outcome));
    TRY(directory::apply_entry(last, catalog_));

    const std::vector<GroupCopy>& groups = backup_.manifest.groups;
    constexpr std::size_t copies = directory::roster_size;
    TRY(in_parallel(groups.size() * copies, threads_max, [&](std::size_t i) {
      return seed(groups[i / copies], rosters_.at(groups[i / copies].id)[i % copies]);
    }));
    TRY(in_parallel(groups.size(), threads_max / copies,
                    [&](std::size_t i) { return start(groups[i]); }));

    last.edits.emplace_back(directory::SetRestoring{});
    TRY(admin_.change(RestoreEntry{id_, SharedBytes(serialize(last))}));
    return outcome;
  }

 private:
  // The directory makes changes of its own, as when it has just started or dropped a dataset.
  Result<> begin() {
    const Uptime deadline = steady_now() + Admin::default_patience;
    for (CatalogPtr present = TRY(admin_.catalog(Admin::default_patience));;) {
      Result<> begun = begin_from(present);
      if (begun || begun.error().code != ErrorCode::unsafe || steady_now() > deadline) return begun;
      const std::uint64_t tried = present->version;
      present = TRY(admin_.catalog(Admin::default_patience));
      if (present->version == tried) return begun;
    }
  }

  Result<> begin_from(const CatalogPtr& present) {
    Entry entry{.edits{directory::SetRestoring{id_}}};
    for (const auto& [name, dataset] : present->datasets) {
      if (present->restoring == 0 && !dataset.sensors.empty()) {
        return fail(ErrorCode::unsafe,
                    "a restore needs a new cluster, and '{}' has sensors here. Drop it first, if "
                    "it is of no use",
                    name);
      }
      DatasetHead head = dataset;
      head.state = Dataset::State::dropped;
      entry.edits.emplace_back(directory::PutDataset{std::move(head)});
    }
    TRY(choose_rosters(*present));
    renumber_.offset = directory::next_group_id(*present);
    return admin_.change(RestoreEntry{id_, SharedBytes(serialize(entry)), present->version});
  }

  // Spares stay spare while other nodes are as far apart, and live groups choose first.
  Result<> choose_rosters(const Catalog& present) {
    const std::set<NodeId> running = admin_.running(directory::nodes_of(present));
    for (const NodeId node : running) TRY(calls_.status(node, directory_group));  // Its release.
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
    const std::vector<Nodes> rosters = directory::choose_rosters(
        {.racks = present.racks, .hosts = present.hosts}, running, groups.size(), in_use);
    for (std::size_t i = 0; i < groups.size(); ++i) rosters_[groups[i]] = rosters[i];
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
      Cut& cut = cuts_[name] = {cut_of(name).reach(), dataset.sensors.size()};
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

  // Returns false for what concerned only the old cluster's machines.
  bool translate(Edit& edit) {
    if (auto* put = std::get_if<directory::PutGroup>(&edit)) {
      Group& group = put->group;
      if (group.id == directory_group) return false;
      const Nodes& roster = rosters_[group.id];  // Empty for one that a later entry drops.
      group = {.id = renumber_(group.id),
               .dataset = group.dataset,
               .state = group.state,
               .roster{roster.begin(), roster.end()},
               .removed = group.removed};
    } else if (auto* dataset = std::get_if<directory::PutDataset>(&edit)) {
      for (GroupId& group : dataset->head.groups) group = renumber_(group);
      if (auto& known = dataset->labels_known) known->group = renumber_(known->group);
    } else if (auto* added = std::get_if<directory::AddSensors>(&edit)) {
      for (directory::SensorFacts& facts : added->sensors) facts.group = renumber_(facts.group);
    } else if (auto* sensor = std::get_if<directory::PutSensor>(&edit)) {
      sensor->facts.group = renumber_(sensor->facts.group);
    }
    return !is_one_of<PutNodes, directory::SetRestoring>(edit);
  }

  Result<> replay(Entry entry) {
    for (Edit& edit : std::exchange(entry.edits, {})) {
      if (translate(edit)) entry.edits.push_back(std::move(edit));
    }
    for (GroupId& group : entry.recovered) group = renumber_(group);
    if (entry.edits.empty() && entry.recovered.empty()) return {};
    return admin_.change(
        RestoreEntry{.restore = id_, .entry = SharedBytes(serialize(entry)), .is_history = true});
  }

  // The first span is from the least horizon, which an outage leaves further back than the
  // retention. Any other is of a hold that had been dropped, and had yet to expire.
  Result<storage::Spans> spans_to_hold(const DatasetHead& dataset) const {
    Hold recent{cut_of(dataset.name).at, cut_of(dataset.name).reach()};
    std::vector<Hold> kept;
    for (const GroupCopy& group : backup_.manifest.groups) {
      if (dataset_of(group.id).name != dataset.name) continue;
      const auto base = TRY(backup_.folder->load<storage::Base>(group.id, group.base));
      recent.from = std::min(recent.from, base.horizon);
      std::ranges::copy(base.kept, std::back_inserter(kept));
    }
    std::vector<Hold> held{{recent.from, end_of_time}};
    for (const EventHold& hold : dataset.holds) held.push_back({hold.from, hold.to});
    storage::Spans spans = storage::without(storage::merged(kept), storage::merged(held));
    // The end of a silence is kept for the sake of a hold, and needs none of its own.
    std::erase_if(spans, [](const Hold& span) { return span.to - span.from == 1ns; });
    spans.insert(spans.begin(), recent);
    return spans;
  }

  // An old backup would otherwise expire as soon as it was restored.
  Result<Entry> hold_history(Outcome& outcome) const {
    Entry entry;
    for (Outcome::Dataset& restored : outcome.datasets) {
      DatasetHead head = *catalog_.find(restored.name);
      if (!head.retention || cut_of(restored.name).reach() == beginning_of_time) continue;
      const storage::Spans spans = TRY(spans_to_hold(head));
      for (const Hold& span : spans) {
        restored.holds.push_back(++head.holds_made);
        head.holds.push_back({head.holds_made, span.from, span.to, "restored from a backup"});
      }
      ++head.settings_version;
      entry.edits.emplace_back(directory::PutDataset{std::move(head)});
    }
    return entry;
  }

  Result<> seed(const GroupCopy& group, NodeId node) {
    const Dataset& dataset = dataset_of(group.id);
    const auto send = [&](SeedFile file, ByteSpan bytes) -> Result<> {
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
    return make_replica_files(*backup_.folder, group, cuts_.at(dataset.name), renumber_, send);
  }

  Config first_config_of(const GroupCopy& group) const {
    const Dataset& dataset = *catalog_.find(dataset_of(group.id).name);
    Config config =
        first_config(rosters_.at(group.id), directory::settings_for(dataset, renumber_(group.id)),
                     dataset.archive ? group.config.bound : cut_of(dataset.name).reach());
    config.streams = group.config.streams;
    config.streams_opened = group.config.streams_opened;
    config.forgotten = group.config.forgotten;
    config.revisions_from = group.config.revisions_from;
    if (!dataset.archive) config.absences = absences_in(group.config, config.bound);
    for (Stream& stream : config.streams) stream.claims.clear();
    return config;
  }

  Result<> start(const GroupCopy& group) {
    const GroupId id = renumber_(group.id);
    const Create create{first_config_of(group)};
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
  const std::uint64_t id_ = random_seed() | 1U;
  Renumbering renumber_;
  std::map<std::string, Cut> cuts_;   // By dataset.
  std::map<GroupId, Nodes> rosters_;  // By each group's old id.
  Catalog catalog_;                   // As it will be.
};

}  // namespace

Result<Outcome> restore(const std::string& cluster_file, const std::filesystem::path& from,
                        const Choice& choice) {
  Contents backup = TRY(Contents::open(from));
  std::vector<EarlierCopy> copies = TRY(backup.choose(choice));
  const std::unique_ptr<Admin> admin = TRY(Admin::connect(cluster_file, Role::admin));
  const std::unique_ptr<NodeCalls> calls = TRY(NodeCalls::connect(admin->cluster()));
  Outcome outcome = TRY(Restore(*admin, *calls, std::move(backup)).run());
  outcome.changed = std::move(copies);
  return outcome;
}

}  // namespace freezeframe::backup
