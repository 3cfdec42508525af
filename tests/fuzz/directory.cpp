// Any change is refused with a reason, or comes to an entry that applies. Any entry is safe to try.
#include "base/check.h"
#include "directory/decide.h"
#include "directory/snapshot_items.h"
#include "directory/snapshot_loader.h"
#include "directory/snapshot_writer.h"
#include "forger.h"

using namespace freezeframe;
using namespace freezeframe::directory;

namespace {

constexpr std::size_t changes_max = 16;

void ask(Catalog& catalog, const Change& change) {
  Result<Edits> edits = decide(catalog, change, sim::start_of_run);
  if (!edits) return CHECK(!edits.error().message.empty(), "an error says why");
  const Result<Entry> entry = deserialize<Entry>(serialize(Entry{.edits = std::move(*edits)}));
  CHECK(entry && apply_entry(*entry, catalog), "a decided edit applies");
}

// What the reconciler does once the replicas answer.
void form(Catalog& catalog) {
  for (auto& [id, group] : catalog.groups) {
    const auto dataset = catalog.datasets.find(group.dataset);
    if (dataset == catalog.datasets.end()) continue;
    std::vector<GroupId>& groups = dataset->second.groups;
    if (std::ranges::count(groups, id) == 0) groups.push_back(id);
    dataset->second.state = std::max(dataset->second.state, Dataset::State::open);
    group.state = Group::State::ready;
  }
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Catalog catalog;
  PutNodes nodes;
  for (std::uint32_t id = 0; id < 5; ++id) nodes.nodes.push_back({NodeId{id}});
  ask(catalog, nodes);
  const Nodes roster{NodeId{0}, NodeId{1}, NodeId{2}};
  ask(catalog, CreateDataset{"\1", false, {}, {roster, roster}});  // A name that is soon forged.
  form(catalog);
  ask(catalog, RegisterSensors{"\1", {{"\1", {{"\1", field_of(ChannelType::float32)}}}}});

  sim::Forger forger({data, size});
  for (std::size_t asked = 0; asked < changes_max && !forger.done(); ++asked) {
    ask(catalog, forger.make<Change>());
    if (forger.byte() % 2 == 0) form(catalog);
  }
  const auto state = std::make_shared<const CatalogState>(CatalogState{catalog});
  SnapshotLoader loader;
  for (SnapshotWriter writer(state, forger.make<SnapshotOrder>(), 256); !writer.is_done();) {
    if (const auto piece = writer.step()) CHECK(loader.take(*piece), "any order's snapshot loads");
  }
  std::ignore = SnapshotLoader().take(
      SharedBytes(serialize(snapshot::piece_of(serialize(forger.make<snapshot::Item>()), 0))));
  std::ignore = SnapshotLoader().take(SharedBytes(serialize(snapshot::piece_of({data, size}, 0))));

  const auto forged = forger.make<Entry>();
  std::ignore = apply_entry(forged, catalog);

  Bytes stored = EntryChains().pack(forged, serialize(forged));
  const Result<SharedBytes> plain = EntryChains().unpack(SharedBytes(stored));
  CHECK(plain && std::ranges::equal(plain->span(), serialize(forged)), "an entry unpacks");
  for (std::size_t nth = 0; nth + 1 < std::min<std::size_t>(size, 8); nth += 2)
    stored[data[nth] % stored.size()] ^= data[nth + 1];
  std::ignore = EntryChains().unpack(SharedBytes(stored));
  return 0;
}
