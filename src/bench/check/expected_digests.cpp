#include "bench/check/expected_digests.h"

#include <xxhash.h>

#include <cstring>

#include "base/fail.h"

namespace freezeframe::bench {
namespace {

using ValueWords = std::array<std::uint64_t, 4>;

ValueWords words_of(ByteSpan values) {
  ValueWords words{};
  if (values.size() <= sizeof words) {
    std::memcpy(words.data(), values.data(), values.size());
    return words;
  }
  const XXH128_hash_t hash = XXH3_128bits(values.data(), values.size());
  return {hash.low64, hash.high64};
}

std::uint64_t pair(std::uint32_t low, std::uint32_t high) {
  return std::uint64_t{high} << 32 | low;
}

}  // namespace

Digest HashSum::digest() const { return {records, fmt::format("{:032x}", sum)}; }

ExpectedDigests::ExpectedDigests(const Fleet& fleet, const FleetIds& ids)
    : fleet_(fleet), ids_(ids) {
  for (const SensorClass& kind : fleet.scenario().sensors) {
    std::uint64_t& seed = seeds_.emplace_back(1);
    for (const Channel& channel : channels_of(kind)) {
      seed = mix(seed + channel.field.size * std::uint64_t{256} + raw(channel.field.type));
    }
  }
}

HashSum ExpectedDigests::hash(SensorIndex sensor, Number number, Lift lift) {
  const SimulatedSensor& model = fleet_[sensor];
  const Elapsed taken = model.taken(number);
  const std::uint64_t time = ids_.sensor_time(model.clock_at(taken)).time_since_epoch().count();
  const Key key = ids_.key(sensor, number);
  bytes_.resize(model.kind().values_size());
  model.values(number, bytes_.data());
  const ValueWords values = words_of(bytes_);

  std::uint64_t low = seeds_[&model.kind() - fleet_.scenario().sensors.data()];
  std::uint64_t high = ~low;
  for (const std::uint64_t word :
       {pair(raw(key.sensor), key.session), key.seq, time + lift.span().count(),
        pair(lift.logical(), model.flags_at(taken) | lift.flags()), time, values[0], values[1],
        values[2], values[3]}) {
    low = mix(low + word);
    high = mix(high + word);
  }
  return {1, HashSum::Wide{high} << 64 | low};
}

void ExpectedDigests::add(SensorIndex sensor, Number number, Lift lift) {
  const Elapsed stamp = fleet_[sensor].clock_at(fleet_[sensor].taken(number)) + lift.span();
  slots_[std::chrono::ceil<Slot>(stamp)] += hash(sensor, number, lift);
}

std::pair<Elapsed, HashSum> ExpectedDigests::sum_up_to_about(Elapsed time) const {
  HashSum total;
  for (auto slot = slots_.begin(); slot != slots_.end() && slot->first <= time; ++slot) {
    total += slot->second;
  }
  return {std::chrono::floor<Slot>(time), total};
}

void ExpectedDigests::merge_before(Elapsed time) {
  const auto [edge, total] = sum_up_to_about(time);
  slots_.erase(slots_.begin(), slots_.upper_bound(edge));
  slots_[edge] = total;
}

}  // namespace freezeframe::bench
