// What can be asked of one group's history, and what it answers. Tables of records travel in
// their canonical encoding (wire/records_encoding.h).
#pragma once

#include <optional>
#include <variant>

#include "freezeframe/integer_bounds.h"
#include "wire/aggregate.h"
#include "wire/batch.h"
#include "wire/channel_plan.h"
#include "wire/counts.h"
#include "wire/key_runs.h"
#include "wire/stretches.h"

namespace freezeframe {

// Sorted, distinct ids; or nothing, for every sensor.
using Selection = std::optional<std::vector<SensorId>>;

// A record's place in a range, or in the late log. Both are in this order.
struct RangePosition {
  Stamp stamp;
  Key key;
  auto operator<=>(const RangePosition&) const = default;
};

inline RangePosition position_of(const Records& records, std::size_t row) {
  return {{records.stamp[row], records.logical[row]},
          {records.sensor[row], records.session[row], records.seq[row]}};
}

// A page holds at most this many records, and stops at the record that passes this many bytes of
// values.
constexpr std::uint32_t page_records_max = 1 << 17;
constexpr std::size_t page_values_max = 4 << 20;

// A larger part of a picture comes in pages of about this size.
constexpr std::size_t picture_page_bytes = 8 << 20;

// ---- Queries ----

// With one, a query is of the view with late records, as they had been logged by that instant.
using Revision = std::optional<Instant>;

// The sensors from `first` to `last` have no row in a picture, unless it is stamped after
// `through`.
struct Omission {
  SensorId first{};
  SensorId last{};
  Instant through;
  bool operator==(const Omission&) const = default;
};

// A row that a file added, and that gives way across groups.
struct FileRow {
  RangePosition position;
  SensorTime time;
};

// One sensor's such rows from `first` to `last` have given way, at the query's revision.
struct GivenWay {
  RangePosition first;
  RangePosition last;
  // In place of those: nobody can tell which of the sensor's have, since part of the span is past
  // the retention. A summary that would have any is refused.
  bool is_unknown = false;
};

// The order of a query's list of them.
inline auto sensor_then_position(const RangePosition& position) {
  return std::pair(position.key.sensor, position);
}

struct PictureQuery {
  Instant at;
  Selection sensors;
  // Gives only the row of the greatest id, perhaps as of a later instant. Ids have no gaps, so a
  // catalogue that has that sensor has every one that the picture would show.
  bool last_only = false;
  Revision revision;
  ChannelPlan channels;
  std::vector<Omission> omissions;  // By sensor.
  bool may_compress = false;
  bool takes_pages = false;       // Otherwise a part that is too large for a message is refused.
  std::optional<SensorId> after;  // The previous page's `next`, from any replica.
  std::vector<GivenWay> given_way;
  // With any, the answer has no picture, and says only which of them this group has a rival of.
  std::vector<FileRow> doubted;
  // The asker has the picture of this instant, so rows stamped at or before it may be left out.
  std::optional<Instant> since;
  bool lists_arrivals = false;  // Of the sensors that it selects.
};

// One page of the saved records stamped in (from, to].
struct RangeQuery {
  Instant from;
  Instant to;
  Selection sensors;
  std::optional<RangePosition> after;  // The previous page's `next`, from any replica.
  std::uint32_t records_max = 1 << 14;
  Revision revision;
  ChannelPlan channels;
  StepPlan steps;  // With any, and a selection, the answer may have stretches in place of records.
  std::vector<GivenWay> given_way;
  bool file_rows_only = false;          // Of the view, only the rows that give way across groups.
  Instant absences_from = end_of_time;  // Those are also wanted that end between this and `from`.
  bool lists_expired = false;
  // Unless this is zero, the answer may have about so many bytes of runs in place of records.
  std::uint32_t run_bytes_max = 0;
  bool is_piece = false;       // The reader's span goes on past `to`.
  std::vector<Hold> left_out;  // Lost spans that it passes over, each as (from, to]. Rising.
  bool is_of_a_feed = false;   // It does not queue behind other reads of history.
};

struct DigestQuery {
  Instant at;
};

// One page of the rejected records whose base time is in (from, to], among delivered batches.
// The late log is part of no snapshot: any span may be asked for, and it may gain records later.
struct LateQuery {
  // All but the first and the last are notices beside a final answer.
  enum class Want : std::uint8_t {
    entries,
    sensors_in_span,     // Those for which the view with late records has more in (from, to].
    sensors_in_picture,  // Those for which it has another picture at `to`.
    revision,            // One that has every entry so far with a base time up to `to`.
    // The entries that the view gained in `logged`. Release 0.8.0 takes this for a notice, so it
    // cannot give all its entries in their place.
    logged_entries,
  };

  // A replica of that group waits until it knows the fate of all that was logged by then.
  struct Logged {
    GroupId group{};
    Instant through;
  };

  RangeQuery range;
  Want want = Want::entries;
  std::vector<Logged> awaited;
  Hold logged;
};

// Aggregates of (from, to], cut into `points` windows.
struct SummaryQuery {
  Instant from;
  Instant to;
  std::uint32_t points = 1;
  Selection sensors;
  std::optional<SensorId> after;  // The previous page's `next`.
  Revision revision;
  ChannelPlan channels;
  std::vector<GivenWay> given_way;
  bool takes_parts = false;    // Of the answer.
  std::vector<Hold> left_out;  // As in a RangeQuery.

  // Window i is (edge(i), edge(i + 1)]. Lengths differ by a nanosecond at most.
  Instant edge(std::uint32_t window) const;
  std::uint32_t window_of(Instant stamp) const;
};

// The most windows times channels for one sensor. More is refused as `usage`.
constexpr std::size_t summary_cells_max = 1 << 18;

using Query = std::variant<PictureQuery, RangeQuery, DigestQuery, LateQuery, SummaryQuery>;

// The instant that must be stable for the answer to be final. For most of the late log, minus
// infinity.
Instant instant_needed(const Query& query);

// Empty for a query of the final view.
Revision revision_of(const Query& query);

// Empty for a digest.
const ChannelPlan& channels_of(const Query& query);

// Null for a kind of query that has none.
template <class MaybeConstQuery>
auto given_way_of(MaybeConstQuery& query) -> decltype(&std::get<PictureQuery>(query).given_way) {
  if (auto* picture = std::get_if<PictureQuery>(&query)) return &picture->given_way;
  if (auto* range = std::get_if<RangeQuery>(&query)) return &range->given_way;
  if (auto* summary = std::get_if<SummaryQuery>(&query)) return &summary->given_way;
  return nullptr;
}

// Null for a kind of query that has none.
template <class MaybeConstQuery>
auto left_out_of(MaybeConstQuery& query) -> decltype(&std::get<RangeQuery>(query).left_out) {
  if (auto* range = std::get_if<RangeQuery>(&query)) return &range->left_out;
  if (auto* summary = std::get_if<SummaryQuery>(&query)) return &summary->left_out;
  return nullptr;
}

// Whether it names rows that have given way in another group, or asks which have in this one.
bool tells_of_rivals(const Query& query);

// About how much memory its lists take.
std::size_t bytes_in(const Query& query);

// ---- Answers ----

struct PictureAnswer {
  SharedBytes records;           // By sensor.
  std::uint32_t row_bytes = 0;   // Unless this is zero, they are compressed: see picture_part.h.
  std::optional<SensorId> next;  // All up to here have been given. Empty on the last page.
};

// Runs of blocks, as they are stored, but without the pages of channels that were not picked. Each
// sensor's are in order. They may have records outside their page, which the reader must leave out.
struct StoredRuns {
  // Consecutive runs. If it has only one layout, they all have that, whatever they say.
  struct Section {
    std::uint32_t size = 0;
    std::vector<Layout> layouts;
    bool has_checksums = false;  // Its runs are of the second format.
  };

  SharedBytes bytes;
  std::vector<Section> sections;
  // Where the next pages are likely to end, so that they can be asked for together. Rising.
  std::vector<Instant> cuts;
};

// A page may be short, or even empty, and yet not the last.
struct RangeAnswer {
  SharedBytes records;
  std::optional<RangePosition> next;   // All up to here has been given. Empty on the last page.
  std::vector<Verdict> reasons;        // In the late log, one for each record.
  std::vector<Stretch> stretches;      // They may reach outside the page, and overlap.
  std::vector<Stretch> absences;       // With stretches: when a sensor had no gateway.
  std::vector<Hold> absences_unknown;  // Spans that may have had more of those.
  std::vector<Hold> expired;           // If asked for: all that the replica no longer keeps.
  std::vector<Stretch> until_record;   // Absences that go on until the sensor's next record.
  std::optional<StoredRuns> runs;      // In place of `records`.
};

// The sum of a 128-bit hash of each record, so that order and grouping do not matter. A dataset's
// is the sum of its groups'.
struct DigestSum {
  std::uint64_t records = 0;
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  DigestSum& operator+=(const DigestSum& other) {
    records += other.records;
    low += other.low;
    high += other.high + (low < other.low ? 1 : 0);
    return *this;
  }
  bool operator==(const DigestSum&) const = default;
};

struct SensorSummary {
  SensorId sensor{};
  Layout layout;
  std::vector<std::uint32_t> windows;   // Those that hold a record, rising.
  std::vector<Aggregate> cells;         // For each of those windows, one for each channel.
  std::vector<std::uint64_t> bad;       // For each of those windows, the records with bad data.
  std::vector<IntegerBounds> integers;  // For each cell, if any channel is an int64.
  // For each cell, if any channel has its own quality: its good values among those records.
  std::vector<std::uint64_t> spared;
  bool lacks_partly_bad = false;  // As in a Summary.
};

struct SummaryAnswer {
  std::vector<SensorSummary> sensors;  // By id. Only those with a record in the span.
  std::optional<SensorId> next;        // All up to here have been given. Empty on the last page.
  // In place of `sensors`: encoded ones, end to end, by id. A sensor may have several, each with
  // later windows. Workers encode them, and the reader decodes one sensor's at a time.
  SharedBytes parts;
};

// Some of the sensor's records stamped after `after` may be in `group`.
struct MovedSensor {
  SensorId sensor{};
  GroupId group{};
  Instant after;
  Instant last = beginning_of_time;  // Its greatest stamp before it. 0.6.0 leaves it out.
  auto operator<=>(const MovedSensor&) const = default;
};

struct QueryAnswer {
  std::variant<PictureAnswer, RangeAnswer, DigestSum, SummaryAnswer> body;

  // Every move away from this group, of a sensor asked for, before the query's last instant. One
  // that the sensor has since come back from stays listed. Before an instant that is not stable, as
  // for the late log, replicas may differ by moves that never take effect.
  std::vector<MovedSensor> moves;

  std::uint64_t labels_version = 0;     // From the group's settings.
  Revision revision;                    // As asked.
  bool follows_plan = false;            // Always set, for release 0.8.0.
  std::vector<SensorId> late_sensors;   // For a LateQuery that wants them. Rising.
  std::uint64_t omissions_version = 0;  // From the group's settings.
  // For `sensors_in_picture`: their latest late records, since another group may have later ones.
  std::vector<RangePosition> late_latest;
  std::uint64_t batches_held = 0;  // For the late log of an open archive, which has no revisions.
  bool knows_given_way = false;    // As `follows_plan`.
  std::vector<std::uint32_t> rivalled;  // Places in the query's `doubted`. Rising.
  bool judges_channels = false;         // As `follows_plan`.
  std::vector<MovedSensor> arrivals;    // If asked: each one's last move here, or `end_of_time`.
};

// ---- For a sensor's next writer. These cover every delivered batch, stable or not ----

struct SensorTail {
  struct Saved {
    Key key;
    Stamp stamp;
    SensorTime time;
    std::uint32_t flags = 0;
  };

  SensorId sensor{};
  std::optional<Key> last_key;  // The greatest, whether saved or rejected.
  std::optional<Saved> latest;
  std::optional<SensorNote::Move> move;
  std::optional<Bytes> clock;
  std::uint64_t last_of_session_0 =
      UINT64_MAX;  // Saved or rejected. An earlier release did not say.
  Counts counts;   // Of its saved records, where `latest` does not show how far they have got.
};

// A key that is in none of these has no verdict in this group.
struct FoundKeys {
  Records saved;
  Records rejected;  // Only of keys that are not in `saved`, each once.
  std::vector<Verdict> reasons;
  std::vector<Key> expired;  // Not found, but they may have had a verdict past retention.
  Retained retained;
  std::vector<Instant> logged;  // Of each that is rejected.
};

}  // namespace freezeframe
