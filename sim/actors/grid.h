// Sensors with every kind of clock, whose records come late, twice, out of order or with causes.
// They write through real gateways.
#pragma once

#include "actors/substation.h"
#include "actors/workload.h"

namespace freezeframe::sim {

class Grid final : public Workload {
 public:
  // If `only_storage_fails`, no record that is on time may be late, or go without a verdict (P10).
  Grid(Cluster& cluster, bool only_storage_fails);

  std::function<std::string()> expect_progress() override;
  void place_sensors(reads::Placement& placement) const override;

 private:
  struct Device {
    Key last;
    std::size_t site = 0;
    Duration period{};
    Timing timing;
    std::uint32_t flags = 0;
    Duration clock_offset{};
    double clock_drift = 0;
    std::uint64_t count = 0;  // Of its records, lost ones included.
    bool in_step = false;     // With the rest of its site, so that their records make frames.
  };

  void add_site(std::size_t site);
  Device draw_device(std::size_t site);
  void report(Device& device);
  std::vector<Token> draw_causes();
  void move_a_sensor();
  CatalogPtr catalog();
  Dataset& dataset() { return catalog_.datasets["live"]; }

  Cluster& cluster_;
  World& world_;
  Random& random_;
  bool only_storage_fails_;
  Samples samples_;
  Catalog catalog_;
  CatalogPtr published_;
  std::deque<Device> devices_;  // By sensor id.
  std::deque<Substation> sites_;
  std::uint64_t cause_odds_;
  std::uint64_t mishap_odds_;  // Of each thing that can go wrong with a record.
};

}  // namespace freezeframe::sim
