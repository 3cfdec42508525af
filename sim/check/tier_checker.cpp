#include "check/tier_checker.h"

#include "tier/capture.h"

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

void TierChecker::make_cuts(const std::map<GroupId, GroupChecker>& groups) {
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
  std::ignore = cutter_.run(entries, {world_.now(), Uptime(world_.now() - start_of_run)});

  if (!cuts_.refresh()) return;
  const tier::Cuts& cuts = cuts_.latest();
  if (!cuts.latest) return;
  const bool is_new = std::exchange(last_cut_, cuts.latest->at) != cuts.latest->at;
  if (!world_.random().one_in(is_new ? 2 : 16)) return;
  check(*cuts.latest);
  for (const tier::Cuts::Earlier& earlier : cuts.earlier) check(earlier.cut);
}

std::string TierChecker::describe(GroupId group) const {
  tier::Chain<tier::Manifest> manifests(store_, tier::Home{life, group}.manifests());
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

void TierChecker::check(const tier::Cut& cut) const {
  for (const auto& [group, piece, branch] : cut.parts) {
    const tier::Home home{life, group};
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
        checkpoint.digest.records += std::ranges::count_if(content.saved.stamp, [&](Instant stamp) {
          return stamp > base.at() && stamp <= cut.at;
        });
      }
    }
    for (const Stream& stream : head.config.streams)
      REQUIRE(counts[stream.id] == stream.cut.count, "{} lacks batches of its config", what);
    const std::size_t count = truth_.range(group, beginning_of_time, cut.at, {}).size();
    REQUIRE(checkpoint.digest.records == count, "P4: {} has {} records for {}", what,
            checkpoint.digest.records, count);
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
