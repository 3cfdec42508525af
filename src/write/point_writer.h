// Writes whole bodies of line protocol, for many requests at once.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <shared_mutex>

#include "write/line_protocol.h"
#include "write/shared_gateway.h"

namespace freezeframe {

// What became of a body. Each value is saved, late, spooled or refused.
struct PointsOutcome {
  std::uint64_t saved = 0;
  std::uint64_t late = 0;
  std::uint64_t spooled = 0;
  std::uint64_t refused = 0;
  std::uint64_t unreadable_lines = 0;
  bool is_worth_retrying = false;              // Some value was refused for a reason that passes.
  std::map<std::size_t, std::string> reasons;  // For the first few lines that lost anything.
};

// Thread-safe.
class PointWriter {
 public:
  // A few bytes of a body make a value or a sensor, so its size alone would not bound the memory.
  static constexpr std::size_t values_max = 1'000'000;
  static constexpr std::size_t new_sensors_max = 100'000;

  explicit PointWriter(std::unique_ptr<SharedGateway> shared) : shared_(std::move(shared)) {}

  SharedGateway& shared() { return *shared_; }

  // Returns once each value has its verdict, or is synced in the spool. A bad line costs no other.
  // Past a limit above it fails with `usage`, and writes nothing. New sensors go in `sensor_class`,
  // unless that is empty.
  Result<PointsOutcome> write(std::string_view body, Duration precision,
                              const std::string& sensor_class);

 private:
  class Body;

  struct Hash {
    using is_transparent = void;
    using is_avalanching = void;
    std::size_t operator()(std::string_view text) const;
  };

  template <class T>
  using ByText = boost::unordered_flat_map<std::string, T, Hash, std::equal_to<>>;

  struct Target {
    std::string key;
    SensorId sensor{};
    Field field;  // Of its one channel.
  };

  // One series' fields, in the order in which they first came. Lines mostly keep to that order.
  struct Targets {
    std::vector<Target> in_order;
    ByText<std::uint32_t> places;

    // `next` is the place that is tried first, and is left just past the one found.
    const Target* find(std::string_view key, std::size_t& next) const;
  };

  std::shared_lock<std::shared_mutex> lock_to_read();
  std::unique_lock<std::shared_mutex> lock_to_change();

  std::unique_ptr<SharedGateway> shared_;
  std::mutex turnstile_;  // Without it, requests that overlap would keep a change out for ever.
  std::shared_mutex mutex_;
  // The sensors that are taken on, by series and field as senders spell them. So a usual line is
  // neither unescaped nor sorted.
  ByText<Targets> targets_;
  std::size_t target_count_ = 0;
  std::size_t label_changes_ = 0;  // That the catalogue had when those were found.
};

}  // namespace freezeframe
