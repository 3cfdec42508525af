#include "bench/digest_book.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/bytes.h"
#include "base/fail.h"

namespace freezeframe::bench {
namespace {

constexpr std::size_t bytes_before_values = 40;

template <class... Fields>
void pack(std::uint8_t* to, Fields... fields) {
  static_assert((sizeof fields + ...) == bytes_before_values);
  ((store(to, fields), to += sizeof fields), ...);
}

}  // namespace

Digest HashSum::digest() const { return {records, fmt::format("{:032x}", sum)}; }

DigestBook::DigestBook(const Fleet& fleet, const Roll& roll) : fleet_(fleet), roll_(roll) {
  for (const SensorClass& kind : fleet.scenario().sensors) {
    std::uint64_t& seed = seeds_.emplace_back();
    for (const Channel& channel : channels_of(kind)) {
      const std::uint64_t word = channel.field.size * std::uint64_t{256} + raw(channel.field.type);
      seed = XXH3_64bits_withSeed(&word, sizeof word, seed);
    }
  }
}

HashSum DigestBook::hash(SensorIndex sensor, Number number, Lift lift) {
  const SimulatedSensor& model = fleet_[sensor];
  const Elapsed taken = model.taken(number);
  const SensorTime time = roll_.sensor_time(model.clock_at(taken));
  const Key key = roll_.key(sensor, number);
  bytes_.resize(bytes_before_values + model.kind().values_size());
  pack(bytes_.data(), key.sensor, key.session, key.seq, time + lift.span(), lift.logical(),
       model.flags_at(taken) | lift.flags(), time);
  model.values(number, &bytes_[bytes_before_values]);
  const std::uint64_t seed = seeds_[&model.kind() - fleet_.scenario().sensors.data()];
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes_.data(), bytes_.size(), seed);
  return {1, HashSum::Wide{hash.high64} << 64 | hash.low64};
}

void DigestBook::add(SensorIndex sensor, Number number, Lift lift) {
  const Elapsed stamp = fleet_[sensor].clock_at(fleet_[sensor].taken(number)) + lift.span();
  slots_[std::chrono::ceil<Slot>(stamp)] += hash(sensor, number, lift);
}

std::pair<Elapsed, HashSum> DigestBook::sum_up_to_about(Elapsed time) const {
  HashSum total;
  for (auto slot = slots_.begin(); slot != slots_.end() && slot->first <= time; ++slot) {
    total += slot->second;
  }
  return {std::chrono::floor<Slot>(time), total};
}

void DigestBook::merge_before(Elapsed time) {
  const auto [edge, total] = sum_up_to_about(time);
  slots_.erase(slots_.begin(), slots_.upper_bound(edge));
  slots_[edge] = total;
}

}  // namespace freezeframe::bench
