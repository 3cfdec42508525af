// The delivered records of a dataset, and so the right answer to any question about it. It is
// plain on purpose, and shares no logic with the store.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "wire/query.h"

namespace freezeframe::sim {

class Truth {
 public:
  struct Entry {
    GroupId group{};
    std::uint32_t row = 0;
    Verdict verdict = Verdict::saved;
  };

  // Fails if a key is saved twice. `logged` is the logging stamp of the rejected records.
  void add(GroupId group, StreamId stream, Instant logged, const BatchContent& delivered);

  // Forgets every record, so that those which a forced recovery has kept can be added again.
  void clear() { *this = {}; }

  // K2. Saved records that a majority has reported, and that no term may cut off any more.
  std::map<Key, Stamp> assured;

  // Told of each batch once it is added.
  std::function<void(const BatchContent&)> on_added;

  // A key's verdict, or null if it has none yet. Of two rejections, it is the one logged first.
  const Entry* find(const Key& key) const;
  Record record(const Entry& entry) const { return records_[entry.row]; }

  // Each covers one group, or all of them. With a revision it is of the view with late records.
  Records picture(std::optional<GroupId> group, Instant at, const Selection& sensors,
                  Revision revision = {}) const;
  Records range(std::optional<GroupId> group, Instant from, Instant to, const Selection& sensors,
                Revision revision = {}) const;

  // The same for the groups of a class. Its pictures leave out the sensors that have left it.
  Records picture_of_class(const std::set<GroupId>& groups, Instant at,
                           const Selection& sensors) const;
  Records range_of_class(const std::set<GroupId>& groups, Instant from, Instant to,
                         const Selection& sensors) const;

 private:
  struct Move {
    SensorId sensor{};
    GroupId from{};
    GroupId to{};
    Instant through;  // Its instant, or the sensor's greatest stamp before it.
  };

  struct Logged {
    Instant at;
    StreamId stream{};
    Entry entry;
  };

  Records records_;
  std::vector<Move> moves_;
  std::map<Key, Entry> verdicts_;
  std::map<RangePosition, Entry> saved_;
  std::map<std::pair<Key, GroupId>, Logged> first_logged_;
};

std::string show(const Key& key);
std::string show(const Revision& revision);  // To follow the name of a read.
Records decoded(const SharedBytes& bytes);
Records latest_of_each_sensor(const Records& all);

// Fails, naming `what` and the first difference, unless the tables have the same encoding.
void require_same(const Records& got, const Records& expected, const std::string& what);

}  // namespace freezeframe::sim
