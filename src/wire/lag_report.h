// How far a group's frontier has lately trailed the clock, and who held it back.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "base/host.h"

namespace freezeframe {

// In a hold on a seal: the gateway as a whole is the subject.
constexpr SensorId no_sensor{UINT32_MAX};

// A frontier that is this near the clock is held by nobody (P8).
constexpr Duration unheld_lag_max = 10ms;

constexpr Duration lag_kept_for = 1h;

// The upper bounds of a histogram's buckets. One more takes the rest.
constexpr std::array<Duration, 16> lag_bounds{1ms,  2ms,   5ms,   10ms,  15ms,  20ms, 30ms, 50ms,
                                              75ms, 100ms, 150ms, 250ms, 500ms, 1s,   5s,   30s};
constexpr std::size_t lag_buckets = lag_bounds.size() + 1;

// What kept a batch's seal back, as its gateway says.
struct SealHolder {
  static constexpr std::uint8_t untold = UINT8_MAX;  // As by release 0.8.0.
  static constexpr std::uint8_t nothing = UINT8_MAX - 1;

  std::uint8_t reason = untold;  // Otherwise a `gateway::HoldReason`.
  SensorId sensor = no_sensor;
  bool operator==(const SealHolder&) const = default;
};

struct Holder {
  enum class Kind : std::uint8_t {
    gateway,         // It is sending, and `seal` says the rest.
    silent_gateway,  // None of its batches is coming.
    replica,         // The batches are here, and `node` has yet to show that it holds them.
    no_writer,       // The group waits out its lateness.
  };

  Kind kind = Kind::gateway;
  std::string gateway;
  SealHolder seal;
  NodeId node{};
  bool operator==(const Holder&) const = default;
};

// Of samples that are taken at even steps.
struct LagSum {
  static LagSum of(Duration lag) { return {1, std::chrono::duration<double>(lag).count(), lag}; }

  std::uint64_t samples = 0;
  double seconds = 0;
  Duration greatest{};

  void add(const LagSum& more) {
    samples += more.samples;
    seconds += more.seconds;
    greatest = std::max(greatest, more.greatest);
  }
};

struct LagHistogram {
  LagSum all;
  std::vector<std::uint64_t> counts;  // By bucket. Those past its end are zero.

  std::uint64_t count(std::size_t bucket) const {
    return bucket < counts.size() ? counts[bucket] : 0;
  }

  void add(Duration lag) {
    all.add(LagSum::of(lag));
    counts.resize(lag_buckets);
    ++counts[std::ranges::lower_bound(lag_bounds, lag) - lag_bounds.begin()];
  }

  void add(const LagHistogram& more) {
    all.add(more.all);
    counts.resize(lag_buckets);
    for (std::size_t bucket = 0; bucket < lag_buckets; ++bucket)
      counts[bucket] += more.count(bucket);
  }
};

struct LagReport {
  struct Share {
    Holder holder;
    LagSum held;
  };

  Duration step{};  // Between two samples.
  LagHistogram lags;
  std::vector<Share> shares;
};

}  // namespace freezeframe
