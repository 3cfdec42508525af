// Works out gaps from each group's stretches. docs/read-rules.md defines a gap.
#pragma once

#include <set>

#include "freezeframe/catalog.h"
#include "freezeframe/gaps.h"
#include "reader/placement.h"

namespace freezeframe::reads {

// A list longer than this is refused: 130 MB.
constexpr std::size_t gaps_max = 1 << 22;

// Two of its records that are further apart have a gap between them.
Duration step_max_of(const Sensor& sensor);

// A time in which a sensor with no rate had no gateway, as its group remembers it. It is not cut to
// any span. It begins at the gateway's last seal, which the sensor's records can be far ahead of.
struct Silence {
  enum class Kind : std::uint8_t {
    of_a_gateway,
    until_record,     // A script had the sensor from `from`, so its first record ends it.
    ended_by_record,  // Such a one, once that record has been found at `to`.
  };

  SensorId sensor{};
  Instant from;
  Instant to;
  Instant latest = beginning_of_time;  // The sensor's last record that any answer showed.
  GroupId group{};
  Instant ended_there = end_of_time;  // Past `to`, if the sensor left that group first.
  bool in_doubt = false;  // Records that it may have had are gone, so its gap may begin later.
  Kind kind = Kind::of_a_gateway;

  // Its records are known once this is stable.
  Instant settled_at() const { return to == end_of_time ? latest : to; }
};

class GapFinder {
 public:
  // `sensors` are sorted, and the dataset has them. It must outlive this.
  // If only some `classes` are asked, the time that a sensor's records were in others is no gap,
  // unless the catalogue has it in those classes at `to`.
  GapFinder(const Dataset& dataset, std::vector<SensorId> sensors, Instant from, Instant to,
            std::vector<std::string> classes = {});

  const RangeQuery& query() const { return query_; }

  // Before the query is asked. `silences` may then be given so early a start.
  void look_back_to(Instant from) { query_.absences_from = from; }

  // Whether a group has forgotten silences that may meet the span.
  bool may_lack_silences() const { return may_lack_silences_; }

  // The picture at the start of the span, which shows who had been reporting.
  void add_start(const Records& picture);

  // A page of the query. Gives where the next starts. A node that knows nothing of stretches sends
  // the records themselves, which serves as well.
  Result<std::optional<RangePosition>> add_page(GroupId group, const Answer& answer);

  // The sensors that had moved out of the classes by the span's end, once every page has been
  // added.
  std::set<SensorId> left_classes() const;

  // Those that meet (from, to], once every page has been added.
  std::vector<Silence> silences(Instant from, Instant to,
                                Silence::Kind kind = Silence::Kind::of_a_gateway);

  // By sensor, then by time. No gap is open past `end`, where an archive's records end.
  //
  // The time before a sensor's first record is among them, as not `final`: it is a gap only if it
  // turns out to have late records.
  std::vector<Gap> finish(Instant end, std::vector<Silence> silences);

 private:
  struct Absent {
    Stretch stretch;
    GroupId group{};
    Silence::Kind kind = Silence::Kind::of_a_gateway;
  };

  void find_retirements();
  std::vector<Hold> in_service(SensorId sensor, Hold span) const;
  Instant left_classes_at(SensorId sensor, Instant stamp) const;
  void add_absent(const Sensor& sensor, const Absent& absent, std::vector<Silence>& silences) const;
  void add_missed(const Sensor& sensor, std::span<const Stretch> stretches, Instant end,
                  std::vector<Gap>& gaps) const;

  const Dataset& dataset_;
  std::vector<std::string> classes_;
  ClassHistory::Roll roll_;  // Its members' records are read in any class.
  RangeQuery query_;
  Stretches stretches_{query_.steps};
  std::vector<Absent> absences_;
  std::map<SensorId, Instant> latest_;  // Of the sensors with no rate.
  std::vector<MovedSensor> moves_;
  std::vector<Stretch> retirements_;  // Those that have ended, by sensor and then by time.
  bool may_lack_silences_ = false;
};

// Counts each of these records of the late log in its gap, if it has one. `gaps` are as `finish`
// gives them. One before a sensor's first saved record begins where its late ones do.
void count_late(const Dataset& dataset, const Records& late, std::span<const Verdict> reasons,
                std::span<Gap> gaps, bool counts_future = false);

// A few spans that cover the gaps, in order, each with the sensors that have a gap in it. Reading
// only those passes over most of the saved records between the gaps.
struct GapSpan {
  Hold span;
  std::vector<SensorId> sensors;
};
std::vector<GapSpan> spans_around(std::vector<Gap> gaps);

// Leaves out what turned out to be no gap, and sorts by time.
void conclude_gaps(const Dataset& dataset, std::vector<Gap>& gaps);

}  // namespace freezeframe::reads
