// Reading the late log: files beneath the base, and sections of the log above it.
//
// A key may be logged twice, as by both of a pair of gateways. Its first entry decides, in order of
// logging stamp, stream and place in the stream, and no read shows another. The files have no
// others. A conflict is nobody's first entry, and is never a repeat.
//
// A row that a file added gives way to the sensor's own record of its time, once that is logged.
// If the record is in another group, the query says so.
#pragma once

#include "history/late/late_file.h"
#include "history/late/rivals.h"
#include "history/reading/sources.h"

namespace freezeframe::storage {

// For one job. If the reader must stay in memory and cannot, calls fail as `overloaded`.
class LateLog {
 public:
  // Gives rows of a table that lasts only for the call.
  using Take = std::function<Result<>(const LateEntries&, std::span<const std::uint32_t> rows)>;

  // `tree` may be a copy of that of the sources, for a thread of its own.
  LateLog(const Sources& sources, Tree& tree, BatchReader& reader)
      : sections_(sources.rejected),
        caches_(*sources.caches),
        late_frontier_(sources.late_frontier),
        given_way_(sources.given_way),
        tree_(tree),
        reader_(reader) {}

  // Every entry of these keys with a base time in the span, conflicts and repeats too. Those of
  // each key come in the order in which they were logged, but for conflicts.
  Result<> find(const KeySet& keys, TimeSpan span, const Take& take);

  struct Scan {
    Instant after;
    Instant through;
    const Selection& sensors;
    // Only what the view shows at this revision; or else every entry that is no repeat.
    Revision revision;
    // Whether an entry with this base time is still of use. Parts are read in order of their least.
    std::function<bool(Instant)> wants = [](Instant) { return true; };
    bool skips_parts_without_rows = false;     // Those to which no file has added any.
    Instant logged_after = beginning_of_time;  // With a revision: only what was logged since.
  };
  Result<> scan(const Scan& scan, const Take& take);

  // Leaves out the amendments that have given way by that revision. They may be another group's.
  Result<std::vector<std::uint32_t>> rows_that_stand(const Records& records,
                                                     std::span<const std::uint32_t> rows,
                                                     Instant revision);

  // For each selected sensor, the latest entry by `at` that the view shows, if it is later than the
  // sensor's record in `picture`. By sensor.
  Result<Records> latest(const Records& picture, Instant at, const Selection& sensors,
                         Instant revision);

  // The selected sensors that have an entry in (after, through] for the view to show, rising.
  Result<std::vector<SensorId>> sensors_in(Instant after, Instant through,
                                           const Selection& sensors);

  // An instant in (after, through] by which the files have about this many entries for the view.
  Result<Instant> end_of_first(std::uint64_t entries, Instant after, Instant through,
                               Instant revision);

  // The greatest id that the view may show, if there is any.
  Result<std::vector<SensorId>> last_sensor();

 private:
  // A file, an index or a section.
  struct Part {
    TimeSpan times;
    const LateRef* file = nullptr;
    const Section* section = nullptr;

    bool is_index() const { return file != nullptr && file->is_index(); }
    Instant last_logged() const {
      return file != nullptr ? file->logged.greatest : section->members().back().logged;
    }
  };
  class LatestSearch;
  class Parts;

  Result<std::shared_ptr<const Outline>> outline_of(const Part& part);
  using TakeFrom =
      std::function<Result<>(const Section*, const LateEntries&, std::span<const std::uint32_t>)>;
  Result<> find_with_origin(const KeySet& keys, TimeSpan span, const TakeFrom& take);
  Result<> walk_blocks(Instant after, Instant through, const LateFile::Take& take);
  Result<std::shared_ptr<const FirstEntries>> first_entries(const Section& section);
  Result<> scan_parts(const Scan& scan, const Take& take);
  Result<std::vector<std::uint32_t>> rows_that_stand(Rivals rivals, Instant revision);
  Result<Records> latest_entries(const Records& picture, Instant at, const Selection& sensors,
                                 Instant revision);
  Result<> scan_file(const LateRef& file, const Scan& scan, const Take& take);
  Result<> scan_part(const Part& part, const Scan& scan, const Take& take);
  Result<> offer_file(const LateRef& file, const Selection& sensors, LatestSearch& search);

  const SectionList& sections_;
  Caches& caches_;
  const Instant late_frontier_;
  const std::span<const GivenWay> given_way_;
  Tree& tree_;
  BatchReader& reader_;
};

}  // namespace freezeframe::storage
