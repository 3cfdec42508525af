// A read of some classes has the sensors that the catalogue gives them at its instant, wherever
// their records lie. So it leaves out some sensors of its own groups. And it asks a member's groups
// in other classes, unless its own groups show that those have nothing that it needs.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/id_table.h"
#include "reader/class_history.h"
#include "reader/question.h"

namespace freezeframe::reads {

// A question, and in time its answer.
struct Part {
  Question question;
  Answer answer;
};
using Parts = std::vector<Part>;

// How far a member is known to have come to the groups of the classes. A move out of them at or
// past `since` ends what it says.
struct Arrival {
  Instant since = end_of_time;  // No other class has a record of it past this.
  bool has_latest = false;      // No other class has its latest record from then on, either.
};

// Where one read looks for the sensors that have changed class.
struct Reach {
  std::shared_ptr<const ClassHistory::Roll> roll;  // Null if there are none.
  std::vector<Instant> arrived;       // For each member, the `since` that this attempt relies on.
  std::vector<SensorId> sought;       // In other classes too. Sorted.
  std::map<SensorId, Arrival> found;  // By this read's own questions.
  std::map<GroupId, Instant> frontiers;  // Of groups of other classes, as those questions found.
  bool has_all_arrived = false;          // All the sought had left those groups by then.

  // The query as a group of another class is asked it. That class may be far slower, so it is not
  // waited for past the records that it can have.
  Query for_other_class(GroupId group, Query query) const;
};

// Whether the read goes by the catalogue. A digest or a frontier is of the groups themselves.
bool goes_by_membership(const Query& query, const ReadTerms& terms);

// The instant from which the read needs a sensor's records, and its last.
Hold span_needed(const Query& query, const Classes& classes);

class Membership {
 public:
  void absorb(const Dataset& dataset);

  // For the next attempt. Gives those of the `sought` that the read has yet to ask about.
  std::vector<SensorId> prepare(const Query& query, const Classes& classes, Reach& reach);

  // `picture` is what the classes' own groups have of the sensors at the start of the span, if they
  // still have that. Gives those that are still sought.
  Result<std::vector<SensorId>> take_own_picture(const Classes& classes,
                                                 std::vector<SensorId> sensors,
                                                 const Parts* picture, Reach& reach);

  // `listed` has the moves of the sensors from all their groups, and those groups' frontiers.
  void take_moves(const Classes& classes, Instant end, std::span<const SensorId> sensors,
                  const Parts& listed, Reach& reach);

  // Whether the answers tell of no change of class that the catalogue lacks.
  bool is_new_enough(const Query& query, const Classes& classes, const Parts& parts) const;

  // False if the attempt went by other members, or if one had left for a group that was not asked
  // far enough.
  bool confirm(const Query& query, const Classes& classes, const Parts& parts, Reach& reach);

 private:
  // For one set of classes.
  struct Known {
    std::shared_ptr<const ClassHistory::Roll> roll;
    IdTable<std::optional<Arrival>> arrivals;
  };

  std::shared_ptr<const ClassHistory::Roll> roll_for(const Query& query, const Classes& classes);
  bool is_inside(const Classes& classes, GroupId group) const;
  Arrival arrival_at_birth(const Classes& classes, SensorId sensor) const;
  Arrival& remembered(Known& known, const Classes& classes, SensorId sensor) const;
  std::map<SensorId, Instant> last_exits(const Classes& classes, const Parts& parts) const;

  std::optional<Dataset> dataset_;
  ClassHistory history_;
  std::map<std::vector<std::string>, Known> known_;
};

}  // namespace freezeframe::reads
