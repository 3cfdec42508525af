#include "directory/packing.h"

#include <gtest/gtest.h>

#include "catalog_rig.h"
#include "simulated_directory.h"

namespace freezeframe::directory {
namespace {

AddHold hold(int nth) {
  return {"live", Instant(10s * nth), Instant(10s * nth + 3s), fmt::format("fault {}", nth)};
}

bool are_same(const SharedBytes& one, const SharedBytes& other) {
  return std::ranges::equal(one.span(), other.span());
}

// Holds are added, with a sensor's registration between each few.
struct PackedLog : testing::Test {
  PackedLog() {
    CatalogRig rig(2, 0);
    EntryChains chains;
    for (int nth = 0; nth < 400; ++nth) {
      Change change = hold(nth);
      if (nth % 7 == 6) change = RegisterSensors{"live", make_specs(std::to_string(nth), 1, 1)};
      const Entry entry{.edits = decide(rig.catalog, change).value()};
      EXPECT_TRUE(apply_entry(entry, rig.catalog));
      plain.emplace_back(serialize(entry));
      stored.emplace_back(chains.pack(entry, serialize(entry)));
    }
  }

  std::vector<SharedBytes> plain;
  std::vector<SharedBytes> stored;
};

TEST_F(PackedLog, AnEditCostsLittleHoweverManyHoldsThereAre) {
  std::size_t size = 0;
  for (const SharedBytes& entry : stored) size += entry.size();
  EXPECT_LT(size / stored.size(), 300);
  EXPECT_TRUE(std::ranges::equal(unpacked(stored), plain, are_same));
  EXPECT_TRUE(std::ranges::equal(stored, plain, {}, checksum_of_entry, checksum_of_entry));
}

TEST_F(PackedLog, ItCanBeUnpackedFromAnyPlace) {
  for (std::size_t first = 0; first + 1 < stored.size(); first += 3) {
    Unpacking unpacking({stored[first], stored[first + 1]}, SIZE_MAX);
    for (std::size_t earlier = first; unpacking.needs_earlier();)
      unpacking.take_earlier(stored.at(--earlier));
    EXPECT_TRUE(
        std::ranges::equal(unpacking.finish(), std::span(plain).subspan(first, 2), are_same))
        << first;
  }
}

TEST_F(PackedLog, AnEntryOutOfItsTurnIsRefused) {
  EntryChains chains;
  ASSERT_TRUE(chains.unpack(stored[0]));
  EXPECT_FALSE(chains.unpack(stored[2]));
}

// A client that has recalled a plain log asks for plain entries, as one of release 0.8.0 does.
TEST(Packing, PlainAndPackedPagesAgreeAcrossWriters) {
  SimulatedDirectory directory(1, 2, 0);
  sim::Process& process = directory.add_client();
  const auto refresh = [&](sim::Process& each) {
    DirectoryClient& client = SimulatedDirectory::client_in(each);
    client.keep(Follower::Keeps::every_entry);
    client.refresh(each.now());
    each.post([] {});
    EXPECT_TRUE(directory.world().run_until([&] { return !client.busy(); }, 20s));
    EXPECT_FALSE(client.trouble());
    return client.kept().entries;
  };
  sim::Process& old = directory.add_client();
  SimulatedDirectory::client_in(old).keep(Follower::Keeps::every_entry);
  ASSERT_TRUE(SimulatedDirectory::client_in(old).recall({nullptr, unpacked(refresh(process))}));
  for (int nth = 0; nth < 12; ++nth) {
    ASSERT_TRUE(directory.change(hold(nth)));
    const std::vector<SharedBytes> stored = refresh(process);
    EXPECT_LT(stored.back().size(), unpacked(stored).back().size());
    EXPECT_TRUE(std::ranges::equal(refresh(old), unpacked(refresh(process)), are_same));
    if (nth % 4 != 1) continue;
    sim::Process& node = directory.node(static_cast<std::uint32_t>(nth / 4));
    node.kill();
    directory.world().run_for(2s);
    node.start();
    directory.world().run_for(2s);
  }
  EXPECT_EQ(directory.fetch()->find("live")->holds.size(), 12);
}

}  // namespace
}  // namespace freezeframe::directory
