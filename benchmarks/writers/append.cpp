// Appends records from C++, for time_writers.py: append-bench CLUSTER SENSORS RECORDS AT_ONCE KEYS
// With KEYS `counted` they have numbers and times of their own. Otherwise they have neither.
#include <array>
#include <string>
#include <vector>

#include "freezeframe/gateway.h"

using namespace freezeframe;

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  const std::vector<std::string> args(argv, argv + argc);
  const std::size_t records = std::stoul(args.at(3));
  const std::size_t at_once = std::stoul(args.at(4));
  const bool counted = args.at(5) == "counted";
  std::vector<SensorSpec> specs(std::stoul(args.at(2)));
  for (std::size_t nth = 0; nth < specs.size(); ++nth) {
    specs[nth].name = args[5] + "-" + std::to_string(nth);
    for (const char* name : {"va", "vb", "vc", "hz"})
      specs[nth].channels.push_back({name, field_of(ChannelType::float32)});
  }
  const auto gateway = Gateway::open(args[1], {.slot = counted ? "append" : ""}).value();
  const std::vector<SensorId> ids = gateway->declare(specs).value();
  gateway->wait_until_ready().value();
  const auto now = [] { return std::chrono::system_clock::now().time_since_epoch(); };
  const auto session = static_cast<std::uint32_t>(now() / std::chrono::milliseconds(10));
  std::vector<std::uint64_t> seqs(ids.size());
  const std::array<std::uint8_t, 16> values{1, 2, 3};
  std::vector<Offer> offers;
  SensorTime time;
  for (std::size_t row = 0; row < records; ++row) {
    // A few sensors are far busier than the rest.
    const std::size_t nth = (row * 7919) % (row % 3 == 0 ? ids.size() / 20 + 1 : ids.size());
    time = std::max(time + Duration{1}, offers.empty() ? SensorTime{now()} : time);
    offers.push_back(counted ? Offer{{ids[nth], session, ++seqs[nth]}, time, 0, values}
                             : Offer{gateway->next_key(ids[nth]), {}, flag::untimed, values});
    if (offers.size() < at_once && row + 1 < records) continue;
    gateway->append(offers).value();
    offers.clear();
  }
  gateway->finish().value();
  return gateway->status().saved == records ? 0 : 1;
}
