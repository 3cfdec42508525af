// The sensors that a slot's runs have taken on, listed beside its spool. A stopped writer leaves a
// gap for each, which ends only when a run takes it on again. But a caller names a sensor only with
// its next record, and a breaker may have none for months. docs/stored-formats.md has the bytes.
#pragma once

#include <filesystem>
#include <mutex>
#include <set>

#include "freezeframe/gateway.h"

namespace freezeframe::gateway {

// Thread-safe. It does nothing unless the writer has a spool, and adopts on arrival.
class FormerSensors {
 public:
  FormerSensors(const GatewayOptions& options, std::string_view cluster);

  // Call these first, in this order: the second needs the catalogue of the first.
  std::vector<SensorId> listed() const;
  void recall(const Dataset& dataset);

  // A caller has taken these on.
  void add(const Dataset& dataset, std::span<const SensorId> sensors);

  // Of those recalled, the ones that no caller has taken on. Each is undecided until the writer
  // takes it on unasked, or forgets it.
  std::vector<SensorId> undecided() const;
  std::vector<SensorId> taken_unasked() const;
  void on_taken(std::span<const SensorId> sensors);
  void forget(std::span<const SensorId> sensors);

  // Call it every second. Until then, only a loss of power loses what was added.
  void sync(const Dataset& dataset);

 private:
  struct Entry {
    SensorId sensor{};
    std::uint32_t check = 0;
  };

  std::filesystem::path path_;
  mutable std::mutex mutex_;
  std::vector<Entry> found_;
  std::set<SensorId> all_;
  std::set<SensorId> undecided_;
  std::set<SensorId> taken_unasked_;
  bool is_synced_ = true;
  bool must_rewrite_ = false;
};

}  // namespace freezeframe::gateway
