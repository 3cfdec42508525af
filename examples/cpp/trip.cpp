// Saves a relay's trip, then reads the picture at that instant.   Usage: trip CLUSTER_FILE
#include <freezeframe/gateway.h>
#include <freezeframe/reader.h>

#include <bit>
#include <cstring>
#include <iostream>

namespace ff = freezeframe;

template <class T>
ff::Result<T> checked(ff::Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return result;
}

ff::Instant save_trip(const std::string& cluster_file, double amperes) {
  std::optional<ff::Instant> saved_at;
  const auto on_verdicts = [&](const ff::Verdicts& answer) {
    if (answer.verdicts[0] == ff::Verdict::saved) saved_at = answer.records.stamp[0];
  };
  const auto gateway = *checked(ff::Gateway::open(cluster_file, {.on_verdicts = on_verdicts}));
  const ff::SensorSpec spec{.name = "feeder-3/relay",
                            .channels = {{.name = "current", .unit = "A"}}};
  const ff::SensorId relay = checked(gateway->declare({spec}))->front();
  const auto values = std::bit_cast<std::array<std::uint8_t, sizeof amperes>>(amperes);
  *checked(gateway->append(
      {.key = gateway->next_key(relay), .flags = ff::flag::untimed, .values = values}));
  if (!checked(gateway->finish()) || !saved_at) throw std::runtime_error("the trip was rejected");
  return *saved_at;
}

void print_picture(const std::string& cluster_file, ff::Instant at) {
  const auto reader = *checked(ff::Reader::connect(cluster_file));
  const ff::Picture picture = *checked(reader->at(at, {.filter = {.globs = {"feeder-3/relay"}}}));
  const auto dataset = reader->dataset();
  for (std::size_t row = 0; row < picture.records->size(); ++row) {
    const ff::Record record = (*picture.records)[row];
    double amperes = 0;
    std::memcpy(&amperes, record.values.data(), sizeof amperes);
    std::cout << dataset->find(record.key.sensor)->name << ' ' << amperes << '\n';
  }
}

int main(int argc, char** argv) try {
  if (argc != 2) throw std::runtime_error("usage: trip CLUSTER_FILE");
  print_picture(argv[1], save_trip(argv[1], 812.5));
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
