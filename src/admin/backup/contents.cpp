#include "admin/backup/contents.h"

#include <thread>

#include "admin/backup/node_calls.h"

namespace freezeframe::backup {
namespace {

// Whether each has all the datasets and groups that the other needs.
bool agree(const Manifest& manifest, const Catalog& catalog) {
  const auto is_known = [&](const DatasetCut& cut) { return catalog.find(cut.name) != nullptr; };
  const auto has_dataset = [&](const auto& entry) {
    return entry.first == directory_group || catalog.find(entry.second.dataset) != nullptr;
  };
  const auto has_cut = [&](const GroupCopy& copy) {
    const Group* group = copy.id != directory_group ? catalog.find(copy.id) : nullptr;
    return group != nullptr &&
           std::ranges::count(manifest.datasets, group->dataset, &DatasetCut::name) > 0;
  };
  return std::ranges::all_of(manifest.datasets, is_known) &&
         std::ranges::all_of(catalog.groups, has_dataset) &&
         std::ranges::all_of(manifest.groups, has_cut);
}

}  // namespace

Result<Contents> Contents::open(const std::filesystem::path& path) {
  Contents contents{TRY(BackupFolder::open(path, BackupFolder::Use::read))};
  std::optional<Manifest> manifest = TRY(contents.folder->manifest());
  if (!manifest) {
    return fail(
        ErrorCode::invalid,
        "the backup in {} was interrupted, and is not whole; run `freezeframe backup` again",
        path.native());
  }
  contents.manifest = std::move(*manifest);
  for (const Piece& piece : contents.manifest.entries) {
    const auto entries =
        TRY(contents.folder->load<std::vector<SharedBytes>>(directory_group, piece));
    for (const SharedBytes& encoded : entries) {
      contents.entries.push_back(TRY(deserialize<directory::Entry>(encoded.span())));
      TRY(directory::apply_entry(contents.entries.back(), contents.catalog));
    }
  }
  if (agree(contents.manifest, contents.catalog)) return contents;
  return fail(ErrorCode::mismatch, "the manifest in {} does not match the catalogue there",
              path.native());
}

Outcome outcome_of(const Manifest& manifest, const Catalog& catalog) {
  Outcome outcome;
  for (const Piece& piece : manifest.entries) outcome.bytes += piece.size;
  for (const GroupCopy& group : manifest.groups) outcome.bytes += group.bytes;
  for (const auto& [name, at, stalled_with_revision, saved_through] : manifest.datasets) {
    std::optional<std::uint64_t> records = 0;
    for (const GroupId id : catalog.find(name)->groups) {
      const GroupCopy* group = manifest.find(id);
      records = records && group != nullptr && group->digest
                    ? std::optional(*records + group->digest->records)
                    : std::nullopt;
    }
    outcome.datasets.push_back({name, at, records, {}, stalled_with_revision, saved_through});
  }
  return outcome;
}

Result<Outcome> check(const std::filesystem::path& folder) {
  const Contents contents = TRY(Contents::open(folder));
  const BackupFolder& files = *contents.folder;
  const std::vector<GroupCopy>& groups = contents.manifest.groups;
  TRY(in_parallel(groups.size(), std::max(1U, std::thread::hardware_concurrency()),
                  [&](std::size_t number) -> Result<> {
                    const GroupCopy& group = groups[number];
                    for (const LogPiece& piece : group.log) TRY(files.get(group.id, piece.file));
                    return files.walk(group.id,
                                      TRY(files.load<storage::Base>(group.id, group.base)),
                                      [&](const storage::FileRef& file) -> Result<> {
                                        TRY(files.get(group.id, file));
                                        return {};
                                      });
                  }));
  return outcome_of(contents.manifest, contents.catalog);
}

}  // namespace freezeframe::backup
