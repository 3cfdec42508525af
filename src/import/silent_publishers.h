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

  // The sensor's last state may have ended, unmarked, in this span.
  struct Doubt {
    std::string sensor;
    SensorTime from;
    SensorTime to;
  };

  void add(const formats::Contents& contents);
  std::vector<Silence> find() const;

  // An archive keeps no lifetimes, and cannot be read while it is open. So a silence between these
  // captures and its own, of the same network, gets no row, and the state before it is doubted.
  std::vector<Doubt> find_doubts(const Dataset& archive) const;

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
    SensorTime last;
    std::set<std::string> sensors;
    std::map<std::string, SensorTime> overdue_until;  // Those first heard over a lifetime into it.
  };

  struct Awaited {
    std::size_t part = 0;
    std::size_t capture = 0;
    Silence silence;
  };

  std::optional<SensorTime> overdue_at(const Awaited& awaited) const;
  void doubt_archived(const Dataset& archive, const Capture& capture,
                      std::vector<Doubt>& doubts) const;
  void doubt_added(const Dataset& archive, const Awaited& awaited,
                   std::vector<Doubt>& doubts) const;

  std::vector<Capture> captures_;  // Those with no GOOSE too.
  std::vector<Part> parts_;
  std::vector<Awaited> awaited_;
  std::multimap<std::string, std::pair<SensorTime, SensorTime>> heard_;  // By sensor.
};

}  // namespace freezeframe
