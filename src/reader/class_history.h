// Which class the catalogue gives a sensor at each instant.
#pragma once

#include <map>

#include "freezeframe/catalog.h"

namespace freezeframe::reads {

// Up to release 0.8.0 a change of class had no instant. Until its first change that has one, a
// sensor with such a past is in whichever class has its records, so that old answers stay the same.
class ClassHistory {
 public:
  // The sensors whose class at one instant is known from a change.
  struct Roll {
    Instant from = Instant::min();  // It is right for the instants in (from, to].
    Instant to = Instant::max();
    std::vector<SensorId> members;  // Of the classes. Sorted.
    std::vector<SensorId> others;   // Sorted.

    bool is_member(SensorId sensor) const;
    bool is_other(SensorId sensor) const;
    bool lists(SensorId sensor) const { return is_member(sensor) || is_other(sensor); }
  };

  ClassHistory() = default;
  explicit ClassHistory(const Dataset& dataset);

  // It lists nobody if no class is given.
  Roll roll(std::span<const std::string> classes, Instant at) const;

  // Whether a change up to this version, into or out of the classes, has no instant yet. Only
  // the sensors `among` count, if there is a list.
  bool awaits_an_instant(std::span<const std::string> classes, std::uint64_t version,
                         const std::optional<std::vector<SensorId>>& among) const;

 private:
  struct Change {
    SensorId sensor{};
    std::uint64_t version = 0;
    Instant after;
    std::string from;
    std::string to;
  };
  struct Past {
    std::vector<Change> changes;  // Oldest first.
    bool has_undated = false;
  };

  std::map<SensorId, Past> pasts_;
  std::vector<Change> unfixed_;
};

}  // namespace freezeframe::reads
