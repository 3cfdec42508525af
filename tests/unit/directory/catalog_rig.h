// A catalogue that takes changes directly, with no writer and no groups behind it.
#pragma once

#include <gtest/gtest.h>

#include "base/codec.h"
#include "directory/decide.h"
#include "directory/placement.h"

namespace freezeframe::directory {

inline std::vector<SensorSpec> make_specs(const std::string& prefix, std::size_t count,
                                          double rate) {
  std::vector<SensorSpec> specs;
  specs.reserve(count);
  for (std::size_t i = 0; i < count; ++i) {
    specs.push_back(
        {fmt::format("{}-{}", prefix, i), {{"volts", field_of(ChannelType::float32)}}, {}, {rate}});
  }
  return specs;
}

struct CatalogRig {
  // Node N is in rack N % 3. `live` has the first nodes, and is open.
  CatalogRig(std::uint32_t groups, std::uint32_t spares) {
    PutNodes nodes;
    std::set<NodeId> used;
    for (std::uint32_t i = 0; i < 3 * groups + spares; ++i) {
      nodes.nodes.push_back({NodeId{i}, fmt::format("rack-{}", i % 3)});
      if (i < 3 * groups) used.insert(NodeId{i});
    }
    EXPECT_TRUE(change(nodes));
    EXPECT_TRUE(change(CreateDataset{"live", false, {}, choose_rosters(catalog, used, groups)}));
    form();
  }

  // Through the encoding, as every reader of the log gets it.
  Result<> change(const Change& change) {
    const Entry entry{.edits = TRY(decide(catalog, change))};
    return apply_entry(TRY(deserialize<Entry>(serialize(entry))), catalog);
  }

  Error refusal_of(const Change& refused) {
    const Result<> result = change(refused);
    EXPECT_FALSE(result);
    return result ? Error{} : result.error();
  }

  // What the reconciler does once the replicas answer.
  void form() {
    for (auto& [id, group] : catalog.groups) {
      Dataset& dataset = catalog.datasets.at(group.dataset);
      if (std::ranges::count(dataset.groups, id) == 0) dataset.groups.push_back(id);
      dataset.state = std::max(dataset.state, Dataset::State::open);
      group.state = Group::State::ready;
    }
  }

  const Dataset& live() const { return catalog.datasets.at("live"); }

  Catalog catalog;
};

}  // namespace freezeframe::directory
