// A history with bad data and angles, and nothing random. The files in old_data/ hold it, so it
// must never change.
#pragma once

#include "base/bytes.h"
#include "base/host.h"
#include "wire/batch.h"

namespace freezeframe::storage::flawed {

constexpr Instant start{Duration{1'800'000'000'000'000'000}};
constexpr StreamId stream{1};
constexpr std::uint32_t sensors = 20;

// Each sensor has a frequency and an angle near half a turn. One record in ten is filled with zeros
// and marked as bad. The frequency of sensor 3 sags from 71 ms to 76 ms.
inline Batch batch(std::int64_t number) {
  static const Layout layout{field_of(ChannelType::float32), field_of(ChannelType::float32)};
  const Instant seal = start + 1ms * number;
  BatchContent content;
  for (std::uint32_t id = 0; id < sensors; ++id) {
    const bool bad = number % 10 == 0;
    Bytes values(size_of(layout));
    if (!bad) {
      store(values.data(), id == 3 && number > 70 && number < 76 ? 59.0F : 60.0F);
      store(values.data() + 4, number % 10 < 7 ? 3.125F : -3.125F);
    }
    const Key key{SensorId{id}, 1, static_cast<std::uint64_t>(number)};
    content.saved.push_back({key, {seal}, {}, bad ? flag::bad_data : 0, &layout, values});
  }
  return encode_batch(stream, number, seal, content);
}

}  // namespace freezeframe::storage::flawed
