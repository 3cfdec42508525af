// The sequence numbers that a sensor's saved records have skipped, and where each may yet fit.
#pragma once

#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

#include "freezeframe/ids.h"
#include "freezeframe/time.h"

namespace freezeframe::gateway {

// Between two saved records. It is stored as it is, in notes.
struct Gap {
  std::uint32_t session = 0;
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  Stamp below;
  Stamp above;
  Instant base_below;
};

class Gaps {
 public:
  // Ten seconds of records at 200,000 a second with every other one overtaken, in 110 MB. Past it
  // the oldest is dropped, and a record from it is `out_of_order`.
  static constexpr std::size_t kept_max = 1 << 20;

  const Gap* find(const Key& key) const;
  const Gap* first() const { return by_last_.empty() ? nullptr : &by_last_.begin()->second; }
  bool any_past(Instant instant) const {
    return std::ranges::any_of(by_last_ | std::views::reverse, [&](const auto& each) {
      return each.second.above.instant > instant;
    });
  }
  std::vector<Gap> past(Instant instant) const;  // By key.

  void open(const Gap& gap);

  // The key is saved. Nothing happens if it is in no gap.
  void fill(const Key& key, Instant base, Stamp stamp);

  void forget_through(Instant seal);
  void forget_if(const auto& test) {
    std::erase_if(by_last_, [&](const auto& each) { return test(each.second); });
  }

 private:
  std::map<std::pair<std::uint32_t, std::uint64_t>, Gap> by_last_;
};

}  // namespace freezeframe::gateway
