// Any manifest and catalogue, with right checksums, open as a backup or get an error. So do any
// bytes as a manifest, or as a gateway's copy of the catalogue.
#include "admin/backup/contents.h"
#include "base/check.h"
#include "client/catalog_copy.h"
#include "forger.h"
#include "node/hosted_group.h"
#include "scratch_folder.h"

using namespace freezeframe;
using namespace freezeframe::backup;

namespace {

Files forge_backup(sim::Forger& forger) {
  // With a name and an id that are soon forged.
  directory::Entry first;
  first.edits.emplace_back(directory::PutGroup{{GroupId{1}, "\1"}});
  DatasetHead head;
  head.name = "\1";
  head.groups = {GroupId{1}};
  first.edits.emplace_back(directory::PutDataset{head});
  auto manifest = forger.make<Manifest>();
  const Bytes entries = serialize(std::vector{
      SharedBytes(serialize(first)), SharedBytes(serialize(forger.make<directory::Entry>()))});
  manifest.version = Manifest().version;
  manifest.entries = {{FileName{checksum(entries)}, entries.size()}};
  return {
      {"freezeframe-backup", {}},
      {"manifest", storage::wrap(serialize(manifest))},
      {folder_of(directory_group) + "/" + storage::file_name(manifest.entries[0].name), entries}};
}

void try_as_backup(const Files& files) {
  const ScratchFolder folder;
  folder.put(files);
  Result<Contents> contents = Contents::open(folder.path);
  if (!contents) return CHECK(!contents.error().message.empty(), "an error says why");
  CHECK(list(folder.path), "what opens can be listed");
  if (const auto& earlier = contents->manifest.earlier;
      !earlier.empty() && !contents->choose({.copies = {earlier.front().number}})) {
    return;
  }
  const Outcome outcome = outcome_of(*contents->folder, contents->manifest, contents->catalog);
  for (const GroupCopy& copy : contents->manifest.groups) {
    const Group* group = contents->catalog.find(copy.id);
    CHECK(group != nullptr &&
              std::ranges::count(outcome.datasets, group->dataset, &Outcome::Dataset::name) > 0,
          "a restore finds each group's dataset");
  }
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  sim::Forger forger({data, size});
  try_as_backup(forge_backup(forger));
  try_as_backup({{"freezeframe-backup", {}}, {"manifest", storage::wrap({data, size})}});

  const std::vector entries{SharedBytes(ByteSpan(data, size / 2)),
                            SharedBytes(ByteSpan(data, size))};
  Files copy{{"copy", gateway::encode_catalog_copy({nullptr, entries})}};
  harm(copy, {data, size});
  const auto read = gateway::decode_catalog_copy(copy["copy"]);
  CHECK(read ? serialize(read->entries) == serialize(entries) : size > 0,
        "a copy is right, or is not used");
  return 0;
}
