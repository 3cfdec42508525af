#include "check/proxy_checker.h"

#include "world/describe.h"
#include "world/world.h"

namespace freezeframe::sim {

std::map<StreamId, std::uint64_t> ProxyChecker::on_proxy(const Row& row, ProxyToken asker,
                                                         const Config& config) {
  auto& given = given_[row.epoch];
  auto& [holder, latest] = given.try_emplace(row.from, asker, row).first->second;
  REQUIRE(holder == asker, "V7: {} gives two askers its proxy in one epoch", show(row.from));
  // A reply that was long in the making has an older row than one that went before it.
  for (Row::Entry& entry : latest.entries)
    entry.held = std::max(entry.held, row.held(entry.stream));

  const auto cover_marks = [](const Row::Entry& one, const Row::Entry& other) {
    return std::min(one.held, other.held) >= std::max(one.mark, other.mark);
  };
  std::map<StreamId, std::uint64_t> counts;
  for (const auto& [node, proxy] : given) {
    const auto& [its_holder, other] = proxy;
    if (node == row.from || its_holder != asker) continue;
    REQUIRE(config.is_majority({node, row.from}), "V7: two proxies are no majority");
    if (!std::ranges::equal(row.entries, other.entries, cover_marks)) continue;
    for (const Row::Entry& entry : row.entries) {
      counts[entry.stream] =
          std::max(counts[entry.stream], std::min(entry.held, other.held(entry.stream)));
    }
  }
  return counts;
}

}  // namespace freezeframe::sim
