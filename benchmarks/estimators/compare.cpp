// Compares estimators of a free-running clock on simulated arrivals. From the repository's root:
//
//   g++ -O2 -std=c++20 -DFMT_HEADER_ONLY -Iinclude -Isrc benchmarks/estimators/compare.cpp \
//     build/libcore.a -o build/estimators && build/estimators
#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <random>

#include "base/host.h"
#include "gateway/clock/clock_tracker.h"

namespace freezeframe {
namespace {

constexpr Duration lateness = 2ms;
constexpr int sensors = 40;
constexpr Duration warm_up = 3s;
constexpr Duration length = 30s;
constexpr Duration event_at = 10s;

struct Arrival {
  SensorTime time;
  std::uint64_t seq = 0;
  Instant at;
  Instant taken;  // In true time, which no estimator sees.
};

using Estimator = std::function<Instant(const Arrival&)>;

Instant as_given(const Arrival& arrival) { return Instant{arrival.time.time_since_epoch()}; }

Estimator moving_mean(double rate) {
  return [rate, mean = std::optional<double>()](const Arrival& arrival) mutable {
    const auto sample = static_cast<double>((arrival.at - as_given(arrival)).count());
    const Duration correction{static_cast<std::int64_t>(mean.value_or(sample))};
    mean = mean.value_or(sample) + (sample - mean.value_or(sample)) / rate;
    return as_given(arrival) + correction;
  };
}

Estimator least_of_a_second(double /*rate*/) {
  return [least = std::deque<std::pair<Instant, Duration>>()](const Arrival& arrival) mutable {
    const Duration sample = arrival.at - as_given(arrival);
    const Duration correction = least.empty() ? sample : least.front().second;
    while (!least.empty() && least.back().second >= sample) least.pop_back();
    least.emplace_back(arrival.at, sample);
    while (least.front().first < arrival.at - 1s) least.pop_front();
    return as_given(arrival) + correction;
  };
}

Estimator tracker(double rate, double declared_rate) {
  const auto state = std::make_shared<gateway::ClockTracker>(Timing{declared_rate * rate}, 0);
  return [state](const Arrival& arrival) {
    return state->observe(arrival.time, arrival.seq, gateway::ClockClaim(flag::unlocked),
                          arrival.at, {lateness, 100ms});
  };
}

struct Path {
  const char* name;
  double rate = 1000;
  Duration jitter = 1ms;
  Duration step{};    // Of the clock, at the event.
  Duration slower{};  // The path, for 3 s from the event.
  Duration held{};    // Records wait this long from the event, and then arrive at once.
};

std::vector<Arrival> arrivals_on(const Path& path, std::mt19937_64& random) {
  const auto between = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  const double offset_ns = between(-10e6, 10e6);
  const double drift = between(-100e-6, 100e-6);
  std::vector<Arrival> arrivals;
  for (std::uint64_t seq = 0; static_cast<double>(seq) < path.rate * (length / 1s); ++seq) {
    const double ns = static_cast<double>(seq) * 1e9 / path.rate;
    const Duration taken{static_cast<std::int64_t>(ns)};
    Duration time = taken + Duration{static_cast<std::int64_t>(offset_ns + drift * ns)};
    Duration at = taken + std::chrono::duration_cast<Duration>(path.jitter * between(0, 1));
    if (taken >= event_at) {
      time += path.step;
      at = std::max(at + (taken < event_at + 3s ? path.slower : 0s), event_at + path.held);
    }
    arrivals.push_back({SensorTime{time + 24h}, seq, Instant{at + 24h}, Instant{taken + 24h}});
  }
  std::ranges::stable_sort(arrivals, {}, &Arrival::at);
  return arrivals;
}

// Error p99 in microseconds / on-time records called late / late records called on time.
std::string score(const Path& path, const std::function<Estimator(double)>& make) {
  std::mt19937_64 random(7);
  std::vector<Duration> errors;
  int rejected = 0;
  int admitted = 0;
  for (int sensor = 0; sensor < sensors; ++sensor) {
    const Estimator estimate = make(path.rate);
    for (const Arrival& arrival : arrivals_on(path, random)) {
      const Instant base = estimate(arrival);
      if (arrival.taken < Instant{warm_up + 24h}) continue;
      const bool on_time = arrival.at - arrival.taken <= lateness;
      const bool taken_in = arrival.at - base <= lateness;
      rejected += on_time && !taken_in ? 1 : 0;
      admitted += !on_time && taken_in ? 1 : 0;
      if (taken_in) errors.push_back(std::chrono::abs(base - arrival.taken));
    }
  }
  std::ranges::sort(errors);
  return fmt::format("{} / {} / {}", errors[errors.size() * 99 / 100] / 1us, rejected, admitted);
}

}  // namespace
}  // namespace freezeframe

int main() {
  using namespace freezeframe;
  fmt::print("| Path | Mean | Least | Envelope | Envelope and rhythm |\n|---|---|---|---|---|\n");
  for (const Path& path :
       {Path{"jitter 1 ms"}, Path{"30 records/s", 30}, Path{.name = "step -10 ms", .step = -10ms},
        Path{.name = "step +10 ms", .step = 10ms}, Path{.name = "20 ms slower", .slower = 20ms},
        Path{.name = "held 5 s", .held = 5s}}) {
    fmt::print("| {} | {} | {} | {} | {} |\n", path.name, score(path, moving_mean),
               score(path, least_of_a_second),
               score(path, [](double rate) { return tracker(rate, 0); }),
               score(path, [](double rate) { return tracker(rate, 1); }));
  }
}
