#include "check/tier_checker.h"

#include "tier/capture.h"
#include "tier/restore_points.h"

namespace freezeframe::sim {
namespace {

// More than any workload has.
constexpr std::uint32_t sensors_listed = 256;

}  // namespace

void TierChecker::on_removed(const std::string& host, const std::string& path) {
  const std::string group = path.substr(0, path.find('/') + 1);
  const std::string name = path.substr(path.rfind('/') + 1);
  if (name.size() != storage::file_name({}).size()) return;
  const auto object = std::ranges::find_if(bucket_.objects, [&](const auto& each) {
    return each.first.ends_with(name) && each.first.find(group) != std::string::npos;
  });
  REQUIRE(object != bucket_.objects.end() && !object->second.damaged,
          "O2: {} evicts {}, of which the tier has no sound copy", host, path);
  REQUIRE(bucket_.objects.contains(tier::receipt_of(object->first, tier::Witness::another_host)) &&
              object->second.seen_by.size() > 1,
          "O1: {} evicts {}, which no other host has read back", host, path);
  evicted_.insert(object->first);
}

void TierChecker::harm_an_object() {
  std::vector<std::string> keys;
  for (const auto& [key, object] : bucket_.objects) {
    if (Bucket::is_file(key) && !evicted_.contains(key)) keys.push_back(key);
  }
  if (keys.empty()) return;
  const std::string& key = *harmed_.insert(world_.random().pick(keys)).first;
  world_.note("the object {} is harmed", key);
  if (world_.random().one_in(3)) {
    bucket_.objects.erase(key);
  } else {
    bucket_.damage(bucket_.objects.at(key));
  }
}

// One that hears no keeper begins a branch beside theirs, to which they must all move.
void TierChecker::restart_the_directory() {
  world_.note("the tier's directory starts");
  directory_.emplace(store_, life, NodeId{}, tier::Run{.id = ++runs_}, timing);
  heard_ = {};
  hears_keepers_ = runs_ == 1 || world_.random().one_in(2);
}

void TierChecker::make_cuts(const std::map<GroupId, GroupChecker>& groups,
                            const std::vector<std::pair<Voucher, TierStatus>>& replicas) {
  const Uptime now(world_.now() - start_of_run);
  if (!directory_ || world_.random().one_in(32)) restart_the_directory();
  heard_.vouchers.clear();
  for (const auto& [voucher, status] : replicas) {
    if (status.keeper_run && hears_keepers_) {
      heard_.vouchers.push_back(voucher);
      heard_.keeper_at = now;
    } else if (!status.failing) {
      heard_.seeker_at = now;
    }
  }

  tier::DatasetEntries entries;
  Dataset& dataset = entries.catalog.datasets[""];
  dataset.state = Dataset::State::open;
  dataset.settings_version = UINT64_MAX;
  for (const auto& [group, checker] : groups) {
    dataset.groups.push_back(group);
    dataset.retention = checker.latest().settings.retention;
  }
  for (std::uint32_t id = 0; id < sensors_listed; ++id) dataset.sensors.push_back({});
  entries.head = entries.when_tiered = static_cast<const DatasetHead&>(dataset);
  std::ignore = directory_->run(entries, heard_, {world_.now(), now});
  const std::optional<tier::BranchNumber> own = directory_->branch();
  if (!own) return;
  if (directory_->unconfirmed_branches() > 0 && world_.random().one_in(8))
    std::ignore = tier::confirm_branch(*store_, life, own);

  tier::Chain<tier::Cuts> cuts(store_, tier::cuts_of({life, *own}));
  if (!cuts.refresh() || !cuts.latest().latest) return;
  const Instant at = cuts.latest().latest->at;
  if (!world_.random().one_in(std::exchange(last_cut_, at) != at ? 2 : 16)) return;
  const auto listed = tier::list_datasets(store_);
  if (!listed) return;
  for (const auto& [branch, each] : *listed) {
    if (!each.cuts) continue;
    if (each.cuts->latest) check(branch, *each.cuts->latest);
    for (const tier::Cuts::Earlier& earlier : each.cuts->earlier) check(branch, earlier.cut);
  }
}

std::string TierChecker::describe(GroupId group) const {
  if (!directory_ || !directory_->branch()) return {};
  const tier::Home home{life, group, *directory_->branch()};
  tier::Chain<tier::Manifest> manifests(store_, home.manifests());
  if (!manifests.refresh() || !manifests.exists()) return {};
  const tier::Manifest& manifest = manifests.latest();
  std::string text =
      fmt::format("    tier: cut={} kept from {}, {} uploads, snapshots", show(manifest.cut),
                  show(manifest.kept.late_after), manifest.uploads.size());
  for (const tier::Manifest::Snapshot& each : manifest.snapshots) {
    text += fmt::format(" [{} {}]", show(each.base), show(each.through));
    for (const storage::FileRef& file : each.awaited)
      text += file.is_late() ? "L" : fmt::to_string(file.level);
  }
  return text + "\n";
}

template <class T>
T TierChecker::load(const std::string& key) const {
  const auto found = bucket_.objects.find(key);
  REQUIRE(found != bucket_.objects.end(), "O4: a cut needs {}, which is gone", key);
  return deserialize<T>(found->second.bytes).value();
}

void TierChecker::check(const tier::Branch& branch, const tier::Cut& cut) const {
  for (const auto& [group, piece, recovery] : cut.parts) {
    const tier::Home home{life, group, branch.number};
    tier::Chain<tier::Manifest> manifests(store_, home.manifests());
    if (!manifests.refresh()) return;
    const tier::Manifest::Snapshot* snapshot = manifests.latest().find(piece);
    const std::string what = fmt::format("the cut of group {} at {}", raw(group), show(cut.at));
    REQUIRE(snapshot != nullptr, "O4: {} has lost its snapshot", what);
    const auto head = load<tier::SnapshotHead>(key_of(home.snapshots(), piece));
    const storage::Base& base = head.base;
    check_files(home, base, base.all_roots());

    storage::Checkpoint checkpoint = storage::Checkpoint::from(base.checkpoint).value();
    std::map<StreamId, std::uint64_t> counts;
    for (const storage::StreamPrefix& each : base.streams) counts[each.stream] = each.prefix.count;
    for (const tier::Piece& log : snapshot->log) {
      for (const Batch& batch : load<std::vector<Batch>>(key_of(home.snapshots(), log))) {
        if (head.config.find(batch.stream) == nullptr || batch.number <= counts[batch.stream])
          continue;
        REQUIRE(batch.number == ++counts[batch.stream], "{} has a gap in its log", what);
        BatchContent content;
        REQUIRE(decode_batch(batch, content), "{} has a malformed batch", what);
        checkpoint.latest.offer(content.saved, cut.at);
        checkpoint.digest->records += std::ranges::count_if(
            content.saved.stamp,
            [&](Instant stamp) { return stamp > base.at() && stamp <= cut.at; });
      }
    }
    for (const Stream& stream : head.config.streams)
      REQUIRE(counts[stream.id] == stream.cut.count, "{} lacks batches of its config", what);
    const std::size_t count = truth_.range(group, beginning_of_time, cut.at, {}).size();
    REQUIRE(checkpoint.digest->records == count, "P4: {} has {} records for {}", what,
            checkpoint.digest->records, count);
    require_same(checkpoint.latest.rows(), truth_.picture(group, cut.at, {}), what);
  }
}

void TierChecker::check_files(const tier::Home& home, const storage::Base& base,
                              const std::vector<storage::FileRef>& files) const {
  for (const storage::FileRef& file : files) {
    const std::string key = home.key_of(file);
    if (!base.keeps(file) || harmed_.contains(key)) continue;
    const auto found = bucket_.objects.find(key);
    REQUIRE(found != bucket_.objects.end() && !found->second.damaged,
            "O3: a cut needs {}, of which the tier has no sound copy", key);
    const ByteSpan table = ByteSpan(found->second.bytes).first(file.size).last(file.contents_size);
    check_files(home, base, deserialize<storage::FileContents>(table).value().children);
  }
}

}  // namespace freezeframe::sim
