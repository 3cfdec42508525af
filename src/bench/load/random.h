// Randomness as a pure function of a seed, so that every process of a run draws the same.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace freezeframe::bench {

// The finaliser of SplitMix64.
constexpr std::uint64_t mix(std::uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xBF58'476D'1CE4'E5B9;
  bits = (bits ^ (bits >> 27)) * 0x94D0'49BB'1331'11EB;
  return bits ^ (bits >> 31);
}

// The `index`th number of the sequence that `seed` names.
constexpr std::uint64_t nth(std::uint64_t seed, std::uint64_t index) {
  return mix(seed + (index + 1) * 0x9E37'79B9'7F4A'7C15);
}

// Uniform in [0, 1).
constexpr double fraction(std::uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

// Each use of the scenario's seed has a sequence of its own.
enum class Purpose : std::uint8_t { sensors, poisson, chains, readers, faults, clocks };

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : seed_(seed) {}
  Dice(std::uint64_t seed, Purpose purpose, std::uint64_t index = 0)
      : seed_(nth(nth(seed, static_cast<std::uint64_t>(purpose)), index)) {}

  std::uint64_t bits() { return nth(seed_, draws_++); }
  void skip(std::uint64_t draws) { draws_ += draws; }
  double uniform() { return fraction(bits()); }
  std::size_t below(std::size_t bound) { return bits() % bound; }

  template <class T>
  void shuffle(std::vector<T>& items) {
    for (std::size_t left = items.size(); left > 1; --left) {
      std::swap(items[left - 1], items[below(left)]);
    }
  }

 private:
  std::uint64_t seed_;
  std::uint64_t draws_ = 0;
};

// Ranks 0 to count - 1, with weights of (rank + 1) to the power of minus `exponent`.
class Zipf {
 public:
  Zipf(std::size_t count, double exponent);

  // The rank at which the weights so far pass `share` of the whole.
  std::size_t rank_at(double share) const;

 private:
  std::vector<double> running_total_;
};

}  // namespace freezeframe::bench
