#include "admin/backup/tier_objects.h"

#include "admin/backup/node_calls.h"
#include "directory/decide.h"
#include "runtime/clock.h"
#include "tier/pieces.h"

namespace freezeframe::backup {
namespace {

constexpr std::size_t objects_at_once = 16;

struct GroupInTier {
  storage::Base base;
  std::vector<tier::Home> homes;  // Its own, and then its sources'.
};

struct ObjectToCheck {
  const GroupInTier* group = nullptr;
  storage::FileRef file;
  bool reads_all = false;
  std::vector<storage::FileRef> children;
};

Result<> check_object(ObjectStore& store, ObjectToCheck& object) {
  const storage::FileRef& file = object.file;
  const std::uint64_t size = object.reads_all ? file.size : file.contents_size;
  for (const tier::Home& home : object.group->homes) {
    const Result<Bytes> bytes = store.get(home.key_of(file), {{file.size - size, size}});
    if (!bytes && bytes.error().code == ErrorCode::not_found) continue;
    if (!bytes) return fail(bytes.error());
    const ByteSpan table =
        ByteSpan(*bytes).last(std::min<std::size_t>(file.contents_size, bytes->size()));
    if (FileName{checksum(table)} != file.name ||
        (object.reads_all && !storage::TreeFile::check(file, *bytes)))
      return fail(ErrorCode::damaged, "the object {} is damaged", home.key_of(file));
    object.children = TRY(deserialize<storage::FileContents>(table)).children;
    return {};
  }
  return fail(ErrorCode::damaged, "the object {} is missing",
              object.group->homes.front().key_of(file));
}

}  // namespace

Effort Effort::brief(std::size_t cuts) {
  constexpr std::uint64_t bytes_max = 512 << 20;
  constexpr Duration time_max = 10s;
  return {bytes_max / cuts, steady_now() + time_max / static_cast<std::int64_t>(cuts)};
}

Result<Checked> check_objects(ObjectStore& store, const tier::Branch& branch,
                              const Dataset& dataset, const tier::Cut& cut, const Effort& effort) {
  std::vector<GroupInTier> groups(cut.parts.size());
  TRY(in_parallel(groups.size(), objects_at_once, [&](std::size_t nth) -> Result<> {
    const tier::Home home{branch.life, cut.parts[nth].group, branch.number};
    const auto head =
        TRY(tier::load_piece<tier::SnapshotHead>(store, home.snapshots(), cut.parts[nth].snapshot));
    groups[nth] = {head.base, {home}};
    const Settings settings = directory::settings_for(dataset, home.group);
    for (const TierSettings::Source& source : settings.tier.sources)
      groups[nth].homes.push_back({source.life, source.group});
    return {};
  }));

  std::vector<ObjectToCheck> left;
  const auto add = [&](const GroupInTier& group, const std::vector<storage::FileRef>& files) {
    for (const storage::FileRef& file : files) {
      if (file.is_late() || group.base.keeps(file)) left.push_back({&group, file});
    }
  };
  for (const GroupInTier& group : groups) add(group, group.base.all_roots());
  Checked checked;
  while (!left.empty() && steady_now() < effort.until) {
    std::vector<ObjectToCheck> some;
    for (; !left.empty() && some.size() < objects_at_once; left.pop_back()) {
      ObjectToCheck& object = some.emplace_back(left.back());
      object.reads_all = checked.saw_every_byte = checked.bytes < effort.bytes;
      if (object.reads_all) checked.bytes += object.file.size;
    }
    TRY(in_parallel(some.size(), some.size(),
                    [&](std::size_t nth) { return check_object(store, some[nth]); }));
    for (const ObjectToCheck& object : some) add(*object.group, object.children);
  }
  checked.saw_every_byte = checked.saw_every_byte && left.empty();
  return checked;
}

}  // namespace freezeframe::backup
