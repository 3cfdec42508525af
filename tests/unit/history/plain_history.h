// A history with nothing random in it. The files in old_data/ hold it, so it must never change.
#pragma once

#include <fstream>

#include "base/codec.h"
#include "unit/history/rig.h"

namespace freezeframe::storage::plain {

constexpr Instant start{Duration{1'800'000'000'000'000'000}};
constexpr StreamId stream{1};

// Sensors 0 to 5 report every millisecond. These three are the odd ones.
constexpr SensorId busy{6};      // Four times as often.
constexpr SensorId quiet{7};     // Every 37 ms.
constexpr SensorId refitted{8};  // It has other channels after `refit`.
constexpr Instant refit = start + 101ms;

// Batch `number` has the millisecond that ends that far in.
inline Batch batch(std::int64_t number) {
  static const Layout usual{field_of(ChannelType::float32), field_of(ChannelType::uint16)};
  static const Layout other{field_of(ChannelType::int64)};
  const Instant seal = start + 1ms * number;
  BatchContent content;
  const auto add = [&](SensorId sensor, std::uint64_t seq, Instant stamp) {
    const Layout& layout = sensor == refitted && stamp > refit ? other : usual;
    Bytes values(size_of(layout), seq * 7 % 31);
    store(values.data(), static_cast<float>(seq * seq % 1009 + raw(sensor)) / 8);
    content.saved.push_back({{sensor, 1, seq}, {stamp}, {}, 0, &layout, values});
  };
  for (std::uint32_t id = 0; id < 6; ++id) add(SensorId{id}, number, seal);
  for (int i = 0; i < 4; ++i) add(busy, 4 * number + i, seal - 250us * (3 - i));
  if (number % 37 == 1) add(quiet, number, seal);
  add(refitted, number, seal);
  return encode_batch(stream, number, seal, content);
}

// Adds what the rig lacks, up to this batch.
inline void feed(Rig& rig, std::int64_t last, Batch (*batch_of)(std::int64_t) = batch) {
  Config config;
  config.streams_opened = 1;
  config.streams.push_back({stream});
  rig.configure(config);
  for (auto number = static_cast<std::int64_t>(rig->held(stream).count); number++ < last;) {
    ASSERT_TRUE(rig->append(batch_of(number)));
    rig.run();
    rig->deliver(stream, number);
    rig->settle(rig->held(stream).seal);
    rig.run(20ms);
  }
}

// A disk's files as one, to be kept in the repository.
struct PackedFile {
  std::string path;
  Bytes bytes;
};

// Starts the rig on the disk that has this name in old_data/.
inline void restore(Rig& rig, std::string_view name) {
  std::ifstream in(fmt::format("{}/{}", OLD_DATA, name), std::ios::binary);
  const Bytes packed(std::istreambuf_iterator<char>(in), {});
  const auto files = deserialize<std::vector<PackedFile>>(packed).value();
  rig.stop();
  for (const PackedFile& file : files) rig.disk.put(file.path, file.bytes);
  rig.restart();
}

}  // namespace freezeframe::storage::plain
