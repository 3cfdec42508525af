#include "admin/backup/contents.h"

#include "admin/backup/coverage.h"
#include "admin/backup/inventory.h"
#include "admin/backup/tier_contents.h"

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

Result<std::map<std::string, EarlierCopy>> chosen_copies(const Manifest& manifest,
                                                         const Choice& choice) {
  std::map<std::string, EarlierCopy> chosen;
  for (const std::uint32_t number : choice.copies) {
    const auto copy = std::ranges::find(manifest.earlier, number, &EarlierCopy::number);
    if (copy == manifest.earlier.end()) {
      return fail(ErrorCode::not_found,
                  "the backup has no copy {}; see `freezeframe backup --list`", number);
    }
    const EarlierCopy& first = chosen.try_emplace(copy->cut.name, *copy).first->second;
    if (first.number != number) {
      return fail(ErrorCode::usage,
                  "copies {} and {} are both of '{}'; restore each into a cluster of its own",
                  first.number, number, copy->cut.name);
    }
  }
  for (const std::string& name : choice.datasets) {
    if (chosen.contains(name) || std::ranges::count(manifest.datasets, name, &DatasetCut::name) > 0)
      continue;
    if (std::ranges::count(manifest.left_behind, name, &LeftBehind::name) > 0) {
      return fail(ErrorCode::not_found,
                  "the latest backup could not copy '{}'. Any earlier copy of that name is of "
                  "another dataset, and needs --copy",
                  name);
    }
    for (const EarlierCopy& copy : manifest.earlier) {
      if (copy.cut.name == name) chosen[name] = copy;
    }
    if (chosen.contains(name)) continue;
    return fail(ErrorCode::not_found,
                "the backup has no dataset '{}'; see `freezeframe backup --list`", name);
  }
  return chosen;
}

// Leaves of each dataset's edits only those in so many entries. Gives what they then come to.
Result<Catalog> cut_entries(std::vector<directory::Entry>& entries,
                            const std::function<std::uint64_t(const std::string&)>& count_for) {
  Catalog catalog;
  for (std::size_t place = 0; place < entries.size(); ++place) {
    const auto is_cut = [&](const std::string& name) {
      return !name.empty() && place >= count_for(name);
    };
    directory::Entry& entry = entries[place];
    std::erase_if(entry.edits, [&](const auto& edit) { return is_cut(dataset_in(edit)); });
    std::erase_if(entry.recovered, [&](GroupId id) {
      const Group* group = catalog.find(id);
      return group != nullptr ? is_cut(group->dataset) : id != directory_group;
    });
    TRY(directory::apply_entry(entry, catalog));
  }
  return catalog;
}

}  // namespace

Result<Contents> Contents::open(const std::filesystem::path& path, BackupFolder::Use use) {
  Contents contents{TRY(BackupFolder::open(path, use))};
  std::optional<Manifest> manifest = TRY(contents.folder->manifest());
  if (!manifest) {
    return fail(
        ErrorCode::invalid,
        "the backup in {} was interrupted, and is not whole; run `freezeframe backup` again",
        path.native());
  }
  contents.manifest = std::move(*manifest);
  for (const Piece& piece : contents.manifest.entries) {
    TRY(contents.add_entries(
        TRY(contents.folder->load<std::vector<SharedBytes>>(directory_group, piece))));
  }
  TRY(contents.trim());
  if (agree(contents.manifest, contents.catalog)) return contents;
  return fail(ErrorCode::mismatch, "the manifest in {} does not match the catalogue there",
              path.native());
}

Result<> Contents::add_entries(const std::vector<SharedBytes>& encoded) {
  for (const SharedBytes& each : encoded) {
    entries.push_back(TRY(deserialize<directory::Entry>(each.span())));
    TRY(directory::apply_entry(entries.back(), catalog));
  }
  return {};
}

std::size_t entries_before(const Dataset& dataset, const std::vector<directory::Entry>& entries) {
  return std::ranges::find(entries, RequestId{raw(dataset.life)}, &directory::Entry::request) -
         entries.begin();
}

Result<> Contents::trim() {
  std::map<std::string, std::uint64_t> counts;
  for (const auto& [name, count] : manifest.left_behind) counts[name] = count;
  for (const auto& each : catalog.datasets) {
    const Dataset& dataset = each.second;
    if (dataset.restoring == 0) continue;
    counts[dataset.name] = entries_before(dataset, entries);
    // Release 0.7.0 copied such a dataset.
    std::erase_if(manifest.datasets,
                  [&](const DatasetCut& cut) { return cut.name == dataset.name; });
    std::erase_if(manifest.groups, [&](const GroupCopy& copy) {
      return std::ranges::count(dataset.groups, copy.id) > 0;
    });
  }
  if (counts.empty()) return {};
  catalog = TRY(cut_entries(entries, [&](const std::string& name) {
    return counts.contains(name) ? counts.at(name) : entries.size();
  }));
  return {};
}

bool Contents::is_consistent() const { return agree(manifest, catalog); }

Result<std::vector<EarlierCopy>> Contents::choose(const Choice& choice) {
  if (choice.datasets.empty() && choice.copies.empty()) return {};
  const std::map<std::string, EarlierCopy> chosen = TRY(chosen_copies(manifest, choice));
  const auto takes_latest = [&](const std::string& name) {
    return !chosen.contains(name) &&
           (choice.datasets.empty() || std::ranges::count(choice.datasets, name) > 0);
  };
  std::erase_if(manifest.left_behind,
                [&](const LeftBehind& each) { return !takes_latest(each.name); });
  std::erase_if(manifest.datasets, [&](const DatasetCut& cut) { return !takes_latest(cut.name); });
  std::erase_if(manifest.groups, [&](const GroupCopy& group) {
    return !takes_latest(catalog.find(group.id)->dataset);
  });
  std::vector<EarlierCopy> copies;
  for (const auto& [name, copy] : chosen) {
    manifest.datasets.push_back(copy.cut);
    for (const EarlierCopy::Part& part : copy.parts)
      manifest.groups.push_back(TRY(folder->load<GroupCopy>(part.group, part.copy)));
    std::erase_if(manifest.earlier, [number = copy.number](const EarlierCopy& each) {
      return each.number == number;
    });
    copies.push_back(copy);
  }
  catalog = TRY(cut_entries(entries, [&](const std::string& name) -> std::uint64_t {
    if (takes_latest(name)) return entries.size();
    return chosen.contains(name) ? chosen.at(name).entry_count : 0;
  }));
  if (agree(manifest, catalog)) return copies;
  return fail(ErrorCode::mismatch, "an earlier copy does not match the backup's catalogue");
}

Outcome outcome_of(const BackupFolder& folder, const Manifest& manifest, const Catalog& catalog) {
  Outcome outcome{.earlier = manifest.earlier};
  for (const Piece& piece : manifest.entries) outcome.bytes += piece.size;
  for (const GroupCopy& group : manifest.groups) outcome.bytes += group.bytes;
  for (const DatasetCut& cut : manifest.datasets) {
    const auto records = count_records(folder, manifest, *catalog.find(cut.name), cut.at);
    outcome.datasets.push_back({cut.name,
                                cut.at,
                                records,
                                {},
                                cut.stalled_with_revision,
                                cut.rest_is_lost ? std::nullopt : cut.saved_through});
  }
  for (const LeftBehind& each : manifest.left_behind) {
    outcome.warnings.push_back(fmt::format(
        "The latest backup could not copy '{}', and has {}.", each.name,
        catalog.find(each.name) != nullptr ? "it as an earlier backup did" : "nothing of it"));
  }
  return outcome;
}

Result<Outcome> list(const std::filesystem::path& folder) {
  if (is_url(folder.native())) return TRY(TierContents::open(folder)).list(false);
  const Contents contents = TRY(Contents::open(folder));
  Outcome outcome = outcome_of(*contents.folder, contents.manifest, contents.catalog);
  const Inventory inventory(*contents.folder, contents.manifest);
  outcome.bytes = inventory.bytes();
  for (const auto& [number, flaw] : inventory.find_flaws()) {
    outcome.warnings.push_back(flaw);
    outcome.failure = {ErrorCode::mismatch, "not all that is listed can be restored"};
  }
  return outcome;
}

Result<Outcome> check(const std::filesystem::path& folder) {
  if (is_url(folder.native())) return TRY(TierContents::open(folder)).list(true);
  const Contents contents = TRY(Contents::open(folder));
  Outcome outcome = outcome_of(*contents.folder, contents.manifest, contents.catalog);
  TRY(contents.folder->check_twin());
  outcome.bytes = TRY(Inventory(*contents.folder, contents.manifest).read_through());
  return outcome;
}

}  // namespace freezeframe::backup
