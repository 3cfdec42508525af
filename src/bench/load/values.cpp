#include "bench/load/values.h"

#include <algorithm>
#include <utility>

#include "base/fail.h"
#include "base/vectorised.h"
#include "bench/load/random.h"

namespace freezeframe::bench {
namespace {

VECTORISED void fill_exactly(const SensorClass& kind, std::uint64_t draw, std::uint8_t* into) {
  for (std::size_t done = 0; done < kind.channels; done += channels_at_once, draw = mix(draw)) {
    const std::size_t size = std::min(kind.channels - done, channels_at_once) * sizeof(float);
    fill_channels(draw, done, std::exchange(into, into + size), size);
  }
  for (std::size_t done = 0; done < kind.blob; done += sizeof draw) {
    const std::uint64_t word = nth(draw, done);
    std::memcpy(into + done, &word, std::min(sizeof word, kind.blob - done));
  }
}

}  // namespace

std::vector<Channel> channels_of(const SensorClass& kind) {
  std::vector<Channel> channels;
  for (std::size_t index = 0; index < kind.channels; ++index) {
    const Quantity& quantity = phases[index % phases.size()];
    const std::size_t circuit = index / phases.size();
    channels.push_back(
        {circuit == 0 ? quantity.name : fmt::format("{}{}", quantity.name, circuit + 1),
         field_of(ChannelType::float32), quantity.unit});
  }
  if (kind.blob > 0) channels.push_back({"blob", field_of(ChannelType::blob, kind.blob)});
  return channels;
}

void fill_values(const SensorClass& kind, std::uint64_t draw, std::uint8_t* into) {
  fill_exactly(kind, draw, into);
}

}  // namespace freezeframe::bench
