// When to try planes for the runs of one block. A try costs twenty times as much as packing, and
// planes that have lost on one run mostly lose on all that are like it, of whichever sensor.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "freezeframe/ids.h"

namespace freezeframe::storage {

class PlanesTrial {
 public:
  struct Run {
    SensorId sensor{};
    std::uint32_t layout = 0;
    std::size_t count = 0;
    std::size_t packed_size = 0;  // Of its values.
  };

  // Whether a run must be twice as long as usual to be tried.
  void set_longer(bool longer) { longer_ = longer; }

  bool is_due(const Run& run);
  void note(const Run& run, std::size_t planes_size);

 private:
  struct Rest {
    std::size_t length = 1;  // In runs, with the one that is tried.
    std::size_t left = 0;
  };

  // Runs are alike if they have one layout, and their records pack to nearly the same size.
  Rest& rest_of(const Run& run);

  bool longer_ = false;
  boost::unordered_flat_map<std::uint64_t, Rest> rests_;
  boost::unordered_flat_set<SensorId> winners_;  // Planes were no larger for their last long run.
};

}  // namespace freezeframe::storage
