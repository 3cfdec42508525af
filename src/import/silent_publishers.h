// A GOOSE publisher may be last heard in one part of a capture, and be overdue only in a later
// part. Neither part shows that by itself.
#pragma once

#include <map>
#include <set>

#include "formats/recording.h"

namespace freezeframe {

// For the captures of one import, in any order.
class SilentPublishers {
 public:
  struct Silence {
    SensorTime heard_until;
    formats::Recording row;  // Its last state again, with `bad_data`.
  };

  void add(const formats::Contents& contents);
  std::vector<Silence> find() const;

  // Names the publishers that may have fallen silent with no record of that, since they are in one
  // capture and not in another. `archive` may be null.
  void note_unsettled(const Dataset* archive, std::vector<std::string>& notes) const;

 private:
  struct Part {
    SensorTime first;
    SensorTime last;
    std::set<std::string> publishers;
  };

  struct Capture {
    std::string origin;
    SensorTime first;
    std::set<std::string> sensors;
  };

  struct Awaited {
    std::size_t part = 0;
    Silence silence;
  };

  std::optional<SensorTime> overdue_at(const Awaited& awaited) const;

  std::vector<Capture> captures_;  // Those with no GOOSE too.
  std::vector<Part> parts_;
  std::vector<Awaited> awaited_;
  std::multimap<std::string, std::pair<SensorTime, SensorTime>> heard_;  // By sensor.
};

}  // namespace freezeframe
