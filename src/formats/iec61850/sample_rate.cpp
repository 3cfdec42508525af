#include "formats/iec61850/sample_rate.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace freezeframe::formats::iec61850 {
namespace {

// Those of 9-2LE and IEC 61869-9. Neighbours differ by a sixteenth or more.
constexpr std::array<std::uint32_t, 7> usual_rates{4000,   4800,   5760,  12'800,
                                                   14'400, 15'360, 96'000};

// In seconds. It is less than the 62 ms that would let one usual rate pass for another.
constexpr double jitter_max = 0.03;

// In seconds. From a sample to its arrival, where both clocks are right.
constexpr double usual_delay_max = 0.005;

double seconds_between(Counted first, Counted last) {
  return std::chrono::duration<double>(last.arrival - first.arrival).count();
}

}  // namespace

// The last samples of a second may be lost, and a device that restarts counts from zero. So a usual
// rate must fit the time that the wrap took, and any other must show twice, a second apart.
std::uint32_t RateFinder::on_wrap(Counted before, Counted after) {
  const std::optional<Counted> earlier = std::exchange(last_wrap_, before);
  const auto fits = [&](std::uint32_t rate) {
    const double steps = rate - before.count + after.count;
    return std::abs(seconds_between(before, after) - steps / rate) < jitter_max;
  };
  for (const std::uint32_t rate : usual_rates) {
    if (before.count < rate && before.count >= rate - rate / 100 && fits(rate)) return rate;
  }
  const bool repeats = earlier && earlier->count == before.count &&
                       std::abs(seconds_between(*earlier, before) - 1) < jitter_max;
  return repeats && before.count < sample_rate_max && fits(before.count + 1) ? before.count + 1 : 0;
}

std::uint32_t rate_by_pace(Counted first, Counted last) {
  if (last.count <= first.count || last.arrival <= first.arrival) return 0;
  const double pace = (last.count - first.count) / seconds_between(first, last);
  for (const std::uint32_t rate : usual_rates) {
    if (last.count < rate && std::abs(pace / rate - 1) < jitter_max) return rate;
  }
  return 0;
}

std::uint32_t rate_by_promptest(std::span<const Counted> samples) {
  const double span = samples.empty() ? 0 : seconds_between(samples.front(), samples.back());
  if (span < 0.2) return 0;
  const std::size_t half = samples.size() / 2;
  for (const std::uint32_t rate : usual_rates) {
    const auto least_delay = [&](std::span<const Counted> some) {
      double least = 1;
      for (const Counted& each : some) {
        const double counted = (static_cast<double>(each.count) - samples.front().count) / rate;
        least =
            std::min(least, std::remainder(seconds_between(samples.front(), each) - counted, 1));
      }
      return least;
    };
    if (std::abs(least_delay(samples.first(half)) - least_delay(samples.subspan(half))) <
        span / 200)
      return rate;
  }
  return 0;
}

double usual_hertz_at(std::uint32_t rate) {
  if (rate == 4000 || rate == 12'800) return 50;
  return rate == 5760 || rate == 15'360 ? 60 : 0;
}

bool belies(std::uint32_t rate, Counted first, Counted last) {
  const std::uint32_t paced = rate_by_pace(first, last);
  const double steps = last.count - first.count;
  return paced != 0 && paced != rate &&
         (last.count >= rate || std::abs(steps / paced - steps / rate) > usual_delay_max / 5);
}

bool suggests_another_rate(std::uint32_t rate, std::uint32_t count, SensorTime came) {
  const std::chrono::duration<double> fraction = came.time_since_epoch() % std::chrono::seconds(1);
  const auto explains = [&](double each) {
    return count < each &&
           std::abs(std::remainder(fraction.count() - count / each, 1)) < usual_delay_max;
  };
  return !explains(rate) && std::ranges::any_of(usual_rates, explains);
}

}  // namespace freezeframe::formats::iec61850
