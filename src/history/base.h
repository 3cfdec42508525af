// The base: the one small file that says what a replica keeps beneath its log. Replacing it is the
// commit point of retention, of rewriting and of a copy.
#pragma once

#include "history/blocks/tree_file.h"
#include "history/keys/sensor_tails.h"
#include "history/reading/outline.h"
#include "history/upkeep/ages.h"
#include "log/spans.h"
#include "wire/key_runs.h"

namespace freezeframe::storage {

// An entry that no view shows is kept for its own time too, unless that was over this far ahead.
// Otherwise a clock that is years ahead would fill the disk, whatever the retention.
constexpr Duration hidden_lead_max = std::chrono::minutes(1);

constexpr std::string_view base_name = "base";

// The folder of the files beneath the base. It is apart so that a start need not list them.
constexpr std::string_view tree_name = "history";

inline Hold span_of(const FileRef& file) { return {file.from, file.to}; }
Spans spans_of(const std::vector<FileRef>& files);

// A file of the late log. It lies in no span of the tree, so its `from` and `to` are upside down.
//
// Or else an index over such files, with the sums of their figures; see late/late_index.h.
struct LateRef {
  FileRef file;
  TimeSpan logged;
  bool shown = false;        // Its entries are those that the view with late records shows.
  std::uint64_t weight = 0;  // About how many there are.
  std::uint64_t sieve = 0;   // Stands for the spans that were kept when its expired ones went.
  bool carried = false;      // Its entries have expired, but pictures at the horizon show them.
  std::uint64_t bytes_beneath = 0;

  bool is_index() const { return file.level > 0; }
  TimeSpan times() const { return file.rejected; }
};

// The late log beneath the base.
struct LateFiles {
  // Entries that were logged up to here are in these files, and any later ones are in the blocks.
  // It keeps up with the base once the group has revisions.
  Instant through = beginning_of_time;
  std::vector<LateRef> files;
  std::vector<Outline::Times> times;  // Of all that the view has ever shown from them.
  Spans incomplete;  // Their records are kept, but the view with late records may lack entries.

  std::vector<FileRef> refs() const;
  std::uint64_t bytes() const;
};

// For sensors with several counts: the greatest key of each that was saved by `horizon`.
struct ExpiredCounts {
  Instant horizon =
      beginning_of_time;      // They say nothing of a base with another `expired_through`.
  std::vector<Key> greatest;  // Sorted.
};

// These keys, and all between them.
struct KeySpan {
  Key least;
  Key greatest;
};

// Files that are in this tier with all that their base keeps beneath them.
struct TieredFiles {
  std::string url;
  std::vector<FileRef> files;
};

// Totals that outlive the records, in a tree of their own.
struct Rollups {
  std::vector<FileRef> roots;           // Oldest first.
  Spans covered;                        // They have the totals of every record of these.
  Instant through = beginning_of_time;  // The next are made from here on.
  Instant horizon = beginning_of_time;  // Files that end by this have expired, unless held.
  std::uint64_t bytes = 0;
  Spans held;  // Before the horizon.
  // Those before this may be of 0.7.0, which left out the good values of a partly bad record.
  Instant whole_from = end_of_time;
  // The entries of the late log with later base times are rolled up too, as they fall due.
  Instant late_from = end_of_time;

  Spans kept() const { return either(held, {{horizon, end_of_time}}); }
  Spans coarse() const { return common(covered, {{beginning_of_time, whole_from}}); }

  // Such an entry may be in any later file, so none of those may be missing.
  bool has_late_after(Instant from) const {
    return late_from <= from && without({{from, through}}, covered).empty();
  }
};

struct Base {
  CheckpointEntry checkpoint;
  SensorTails sensor_tails;  // Of every batch beneath the base, and maybe of more.
  std::vector<MovedSensor> moves;
  std::vector<StreamPrefix> streams;  // What is beneath the base.
  std::vector<FileRef> roots;         // Oldest first, so their levels never rise.
  Instant horizon = beginning_of_time;
  Spans kept{{beginning_of_time, end_of_time}};  // What can be read.
  std::uint64_t tree_bytes = 0;

  // These mean nothing to a peer.
  std::uint64_t first_ordinal = 0;   // The log before this entry is no longer needed.
  std::vector<StreamPrefix> clocks;  // What its skips came to.

  // By sensor: the greatest key whose rejection has expired, of those not in `lapsed_runs`. A
  // rejected record goes with its batch, whatever its own time, so the picture at the horizon
  // cannot tell. It stands for all lower keys, unless the sensor has `lapsed_spans`.
  std::vector<Key> lapsed;

  LateFiles late;
  std::optional<Ages> ages;
  KeyRuns lapsed_runs;  // Each sensor's greatest few such keys, exactly.
  ExpiredCounts expired_counts;
  std::vector<EarlyLapse> early_lapses;  // A few for each sensor, by sensor and then by time.
  std::vector<KeySpan> lapsed_spans;  // Rising. One for each count, but that old ones are joined.
  TieredFiles in_tier;  // Only in a base that is offered to a peer, which need not copy these.
  Rollups rollups;

  // This means nothing to a peer either. Any file that this base does not list is one of these, or
  // beneath one, or has a note (blocks/loose_notes.h). Empty if that is not known.
  std::optional<std::vector<FileRef>> loose;

  void add_lapsed(Key key);  // It stands for the lower keys of its count too.
  void add_lapsed(KeySpan span);
  void add_lapsed(const KeyRun& run);
  void add_lapsed(const EarlyLapse& lapse);
  void add_lapsed_of(const Base& other);

  // These leave out `lapsed_runs`.
  std::optional<KeySpan> lapsed_span_with(const Key& key) const;
  bool has_lapsed(const Key& key) const { return lapsed_span_with(key).has_value(); }

  // Cut to the keys of `has_lapsed`. Any other is in `lapsed_runs`, or is forgotten.
  std::vector<EarlyLapse> early_lapses_of(SensorId sensor) const;

  // The greatest saved key of this one's count that has expired. Null if it is not listed.
  const Key* greatest_expired(const Key& key) const;

  Instant at() const { return checkpoint.at; }
  bool keeps(Instant from, Instant to) const;

  Spans kept_with_late_view() const { return without(kept, late.incomplete); }

  // No later record has been deleted. It is the horizon, or the start of a hold that reaches that.
  Instant expired_through() const;

  // Any other file has been deleted, or soon will be.
  bool keeps(const FileRef& file) const;
  // The spans whose files are kept, in that file's tree.
  Spans kept_beside(const FileRef& file) const { return file.is_rollup() ? rollups.kept() : kept; }

  // Every file that no other lists: of the records, of the late log, and of the rollups.
  std::vector<FileRef> all_roots() const;

  // Whether an entry of the late log is within retention or a hold.
  bool keeps_entry(Instant logged, Instant base_time, bool shown) const {
    return logged > horizon || keeps(logged - 1ns, logged) ||
           ((shown || base_time <= logged + hidden_lead_max) && keeps(base_time, base_time));
  }
};

}  // namespace freezeframe::storage
