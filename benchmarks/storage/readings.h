// One group's share of the grid: sensors that each report six noisy channels every millisecond.
// Any record can be worked out from its sensor and number, so every answer can be checked.
#pragma once

#include <algorithm>
#include <numeric>
#include <random>

#include "lone_replica.h"

namespace freezeframe::storage_bench {

class Readings {
 public:
  static constexpr Instant start{Duration{1'800'000'000'000'000'000}};
  static constexpr std::size_t channels = 6;

  // Sensors that are not in step have phases of their own, and arrive in the order of those.
  // Paths differ in delay by up to `spread_ms`, so a batch's stamps reach that far past its seal.
  Readings(std::uint32_t sensors, bool in_step, std::uint32_t spread_ms)
      : spread_ms_(spread_ms), phases_(sensors), arrivals_(sensors) {
    std::mt19937_64 random(sensors);
    for (Duration& phase : phases_) phase = in_step ? 0ns : Duration(random() % 1'000'000);
    std::iota(arrivals_.begin(), arrivals_.end(), 0);
    std::ranges::stable_sort(arrivals_, std::greater(), [&](auto id) { return phases_[id]; });
  }

  std::uint32_t sensors() const { return phases_.size(); }

  Instant stamp(std::uint32_t sensor, std::uint64_t number) const {
    return start + 1ms * static_cast<std::int64_t>(number) - phases_[sensor];
  }
  std::uint64_t count_by(std::uint32_t sensor, Instant at) const {
    return (at - start + phases_[sensor]) / 1ms;
  }

  // A level with 16 bits of noise, which compresses about as well as real phasors do.
  static std::array<float, channels> values(std::uint32_t sensor, std::uint64_t number) {
    std::array<float, channels> values{};
    std::uint64_t state = (number << 20 | sensor) * 0x9E3779B97F4A7C15;
    for (std::size_t i = 0; i < channels; ++i) {
      state = (state ^ state >> 29) * 0xBF58476D1CE4E5B9;
      values.at(i) = 130.0F + static_cast<float>(i * 10) + static_cast<float>(state >> 48) / 65536;
    }
    if (sags(sensor, number)) values[1] -= 100;
    return values;
  }

  // The second channel of one sensor in a hundred drops by 100 for 50 ms in each quarter of an
  // hour.
  static bool sags(std::uint32_t sensor, std::uint64_t number) {
    return sensor % 100 == 7 && (number + 10 * sensor) % 900'000 - 4000 < 50;
  }

  // Each batch has `period` milliseconds.
  Batch batch(std::uint64_t number, std::uint64_t period = 1) {
    content_.clear();
    for (std::uint64_t ms = (number - 1) * period + 1; ms <= number * period; ++ms) add_all(ms);
    const Instant seal = start + 1ms * static_cast<std::int64_t>(number * period);
    return encode_batch(LoneReplica::stream, number, seal, content_);
  }

  void check(const Records& records) const {
    for (std::size_t row = 0; row < records.size(); ++row) {
      const std::uint32_t sensor = raw(records.sensor[row]);
      const auto floats = values(sensor, records.seq[row]);
      CHECK(records.stamp[row] == stamp(sensor, records.seq[row]) &&
                std::ranges::equal(std::as_bytes(records.values_of(row)),
                                   std::as_bytes(std::span(floats))),
            "a wrong record");
    }
  }

 private:
  void add_all(std::uint64_t ms) {
    for (const std::uint32_t sensor : arrivals_) {
      const std::uint64_t last = ms + sensor * 7 % (spread_ms_ + 1);
      for (std::uint64_t seq = ms == 1 ? 1 : last; seq <= last; ++seq) add(sensor, seq);
    }
  }

  void add(std::uint32_t sensor, std::uint64_t seq) {
    const auto floats = values(sensor, seq);
    const Instant at = stamp(sensor, seq);
    const ByteSpan bytes(reinterpret_cast<const std::uint8_t*>(&floats), sizeof floats);
    content_.saved.push_back({{SensorId{sensor}, 1, seq},
                              {at, 0},
                              SensorTime{at.time_since_epoch()},
                              0,
                              &layout_,
                              bytes});
  }

  const Layout layout_ = Layout(channels, field_of(ChannelType::float32));
  std::uint32_t spread_ms_;
  std::vector<Duration> phases_;
  std::vector<std::uint32_t> arrivals_;
  BatchContent content_;
};

}  // namespace freezeframe::storage_bench
