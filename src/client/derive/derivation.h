// The derived channels of one read: which sensors get which, and the records that have them.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>

#include "client/derive/expression.h"
#include "client/derive/program.h"
#include "reader/unrecorded.h"

namespace freezeframe::derive {

struct Wanted {
  Definition definition;
  bool is_for_a_condition = false;  // It is then kept whatever channels are asked for.
  Type type_max = Type::phasor;
};

// What need not fail a read.
struct Latitude {
  reads::Unrecorded unrecorded;  // As in a Choice. These are left out if they do not fit.
  // The sensors change as the read goes on. A definition may fit none of them, and `of` may name a
  // sensor by a name that it has given up, and that no other has taken.
  bool follows = false;
  bool leaves_out_misfits = false;
  bool allows_unused = false;  // A definition or a glob may fit none of the sensors.
};

// It never changes, so threads may share it.
struct Derivation {
  // For sensors that are alike.
  struct Plan {
    Program program;
    Layout given;
    std::vector<std::pair<std::size_t, std::size_t>> kept;  // Offsets and sizes in those records.
    std::shared_ptr<const Schema> schema;  // The channels that are kept, and then the derived ones.
    bool is_wanted = false;
    // Of the channels that are kept. The words lie in the given records, or else in the results:
    std::vector<Quality> qualities;
    std::vector<std::size_t> words;  // those at these offsets are copied to one last blob.
  };

  // A sensor gets each definition that it has the channels for. It fails if one fits no sensor.
  // `globs` choose among the stored channels, and leave out sensors with no channel that matches.
  static Result<std::shared_ptr<const Derivation>> of(
      const Dataset& given, std::span<const SensorId> chosen,
      const std::vector<Wanted>& definitions, const std::vector<std::string>& globs,
      const std::optional<std::vector<SensorId>>& referable = {}, const Latitude& latitude = {});

  // One whose records can be judged by their plans' `qualities`, whichever channels they keep.
  std::shared_ptr<const Derivation> with_quality_words() const;

  // Those sensors, which are sorted, with the ones that they refer to.
  std::vector<SensorId> with_references(std::vector<SensorId> some) const;

  // Those that are referred to and are slow or have no rate, so that their latest record may be
  // older than what is read.
  std::vector<SensorId> states() const;

  std::shared_ptr<const Dataset> dataset;
  std::vector<SensorId> sensors;
  boost::unordered_flat_map<SensorId, std::shared_ptr<const Plan>> plans;
  std::vector<Reference> references;
  boost::unordered_flat_map<SensorId, Layout> referred_layouts;
  Duration looks_back{};
  std::size_t operations = 0;  // About the most that one record takes.
  bool fits_a_condition = false;
  // What would have failed it, but for its latitude:
  std::optional<Error> misfit;
  std::optional<Error> unused;
};

using DerivationPtr = std::shared_ptr<const Derivation>;

// Adds the derived channels to records that come in the order of a range, with all their channels.
class Deriver {
 public:
  // Records stamped up to `after` only bear on later ones.
  Deriver(DerivationPtr derivation, Instant after);

  // Appends to `out`. The last stamp's records wait for the next page, unless this is the last.
  Result<> add(const Records& page, bool is_last, Records& out);

  // Takes the latest records of the sensors that are referred to, in the order of their stamps.
  Result<> learn(const Records& latest);

 private:
  struct Track {
    const Derivation::Plan* plan = nullptr;
    Machine machine;
  };

  Result<> add_rows(const Records& page, std::size_t first, std::size_t end, Records& out);
  Result<> add_leap_second(const Records& page, std::size_t first, std::size_t end, Records& out);
  Result<> follow_references(const Record& record);
  Result<> derive(Record record, Records& out);

  DerivationPtr derivation_;
  Instant after_;
  boost::unordered_flat_map<SensorId, Track> tracks_;
  std::vector<Machine> reference_machines_;
  std::vector<Referred> referred_;
  Records waiting_;
  Bytes values_;
};

}  // namespace freezeframe::derive
