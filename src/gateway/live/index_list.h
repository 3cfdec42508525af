// Indexes of sensors, each at most once. Taking one out costs the same however many there are.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace freezeframe::gateway {

class IndexList {
 public:
  std::span<const std::uint32_t> all() const { return indexes_; }

  void add(std::uint32_t index) {
    if (index >= places_.size()) places_.resize(index + 1UL, absent);
    if (places_[index] != absent) return;
    places_[index] = static_cast<std::uint32_t>(indexes_.size());
    indexes_.push_back(index);
  }

  // The last takes its place.
  void remove(std::uint32_t index) {
    if (index >= places_.size() || places_[index] == absent) return;
    indexes_[places_[index]] = indexes_.back();
    places_[indexes_.back()] = places_[index];
    places_[index] = absent;
    indexes_.pop_back();
  }

  // The rest keep their order.
  template <class Test>
  void remove_if(Test goes) {
    std::uint32_t kept = 0;
    for (const std::uint32_t index : indexes_) {
      places_[index] = goes(index) ? absent : kept;
      if (places_[index] != absent) indexes_[kept++] = index;
    }
    indexes_.resize(kept);
  }

 private:
  static constexpr std::uint32_t absent = UINT32_MAX;

  std::vector<std::uint32_t> indexes_;
  std::vector<std::uint32_t> places_;  // By index.
};

}  // namespace freezeframe::gateway
