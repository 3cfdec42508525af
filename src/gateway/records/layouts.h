// The distinct layouts of a gateway's sensors, numbered so that a record need only carry a number.
#pragma once

#include <algorithm>

#include "freezeframe/records.h"

namespace freezeframe::gateway {

class Layouts {
 public:
  std::uint32_t intern(const Layout& layout) {
    const auto number = std::ranges::find(all_, layout) - all_.begin();
    if (number == std::ssize(all_)) {
      all_.push_back(layout);
      sizes_.push_back(static_cast<std::uint32_t>(size_of(layout)));
      widest_ = std::max(widest_, sizes_.back());
    }
    return static_cast<std::uint32_t>(number);
  }

  const std::vector<Layout>& all() const { return all_; }
  std::uint32_t values_size(std::uint32_t number) const { return sizes_[number]; }
  std::uint32_t widest() const { return widest_; }

 private:
  std::vector<Layout> all_;
  std::vector<std::uint32_t> sizes_;
  std::uint32_t widest_ = 0;
};

}  // namespace freezeframe::gateway
